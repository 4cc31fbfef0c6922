#include "codec/chunk/chunk_reader.h"

#include "codec/entropy/site_column.h"
#include "codec/field/block_codec.h"
#include "codec/field/row_output.h"

namespace fidelis::codec {
namespace {

/// Removes and returns the leading `indexes` that are below the next multiple of `unit_size`.
std::span<const uint32_t> take_unit(std::span<const uint32_t>& indexes, uint32_t unit_size) {
  const uint32_t end = (indexes[0] / unit_size + 1) * unit_size;
  const auto candidates = indexes.first(std::min<size_t>(indexes.size(), unit_size));
  const auto taken = indexes.first(std::ranges::lower_bound(candidates, end) - candidates.begin());
  indexes = indexes.subspan(taken.size());
  return taken;
}

Status check_indexes(std::span<const uint32_t> indexes, uint32_t count, std::string_view name) {
  uint32_t descent_count = 0;
  for (size_t index = 1; index < indexes.size(); ++index)
    descent_count += indexes[index] <= indexes[index - 1];
  if (descent_count == 0 && (indexes.empty() || indexes.back() < count)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{0}_indexes must ascend and be below {0}_count={1}: last={2}", name, count,
                    indexes.back());
}

Error make_block_error(const ChunkField& field, uint32_t block) {
  return make_error(ErrorCode::kCorruption, "invalid tile record: field_id={} block={}", field.id,
                    block);
}

/// Sample groups that are decoded together, as the columns of one grid.
struct SampleBatch {
  std::vector<uint32_t> groups;
  uint32_t sample_count = 0;
  /// The selected samples, as columns.
  std::vector<uint32_t> columns;
};

std::vector<SampleBatch> batch_samples(const ChunkHeader& header,
                                       std::span<const uint32_t> samples) {
  // A grid costs as much as a full vector of samples, which is about 16 single ones.
  constexpr size_t kMinBatchSize = 16;
  std::vector<SampleBatch> batches;
  const bool is_batched = samples.size() >= kMinBatchSize;
  while (!samples.empty()) {
    if (batches.empty() || !is_batched || batches.back().sample_count >= Grid::kVectorLaneCount)
      batches.emplace_back();
    SampleBatch& batch = batches.back();
    const uint32_t group = samples[0] / header.unit_sample_count;
    const uint32_t first_sample = group * header.unit_sample_count;
    const auto group_samples = take_unit(samples, header.unit_sample_count);
    const size_t first_column = batch.columns.size();
    batch.columns.insert(batch.columns.end(), group_samples.begin(), group_samples.end());
    for (uint32_t& column : std::span(batch.columns).subspan(first_column))
      column += batch.sample_count - first_sample;
    batch.groups.push_back(group);
    batch.sample_count += std::min(header.unit_sample_count, header.sample_count - first_sample);
  }
  return batches;
}

}  // namespace

/// Decodes the fields of one block of sites for one batch of samples.
class ChunkReader::UnitDecoder {
 public:
  UnitDecoder(const ChunkReader& reader, const ChunkFragments& fragments, const BlockStart& start,
              const SiteOrder& order, const SampleBatch& batch)
      : reader_(reader),
        fragments_(fragments),
        start_(start),
        batch_(batch),
        grid_(batch.sample_count),
        codec_(grid_, order, reader.roles_) {}

  /// Writes the field to `destination`, unless that is null.
  Status decode_field(size_t field_index, const RowDestination* destination) {
    const ChunkHeader& header = reader_.get_header();
    const ChunkField& field = header.fields[field_index];
    BitReader site_reader = FIDELIS_TRY(reader_.open_site_stream(field_index, start_, fragments_));
    FieldStreams<BitReader> streams{&site_reader, {&site_reader, 1}};
    std::vector<BitReader> cell_readers;
    if (header.is_sample_major()) {
      cell_readers = FIDELIS_TRY(open_cell_streams(field_index));
      streams = {&site_reader, cell_readers, header.unit_sample_count};
    }
    PlaneDecoder decoder(grid_, field.model, streams);
    codec_.decode_shapes(field_index, field.max_cell_size, decoder);
    const FieldPlanes& planes = codec_.decode_cells(field_index, decoder);
    if (decoder.has_failed()) return make_block_error(field, start_.block);
    if (destination != nullptr && !store_rows(grid_, planes, *destination)) {
      return make_error(ErrorCode::kCorruption,
                        "stored shapes differ from the output's: field_id={} block={}", field.id,
                        start_.block);
    }
    codec_.release_field(field_index);
    return {};
  }

 private:
  /// Returns one stream per group. Fields that share an extent reuse its verified records.
  Result<std::vector<BitReader>> open_cell_streams(size_t field_index) {
    const ChunkHeader& header = reader_.get_header();
    if (const size_t extent = header.get_cell_extent(0, field_index); records_extent_ != extent) {
      records_extent_ = extent;
      records_.clear();
      for (const uint32_t group : batch_.groups) {
        records_.push_back(FIDELIS_TRY(reader_.index_.open_record(
            header.get_cell_extent(group, field_index), start_.block, fragments_)));
      }
    }
    std::vector<BitReader> readers;
    readers.reserve(records_.size());
    for (const ChunkIndex::Record& record : records_)
      readers.push_back(FIDELIS_TRY(record.open_stream(header.get_cell_stream(field_index))));
    return readers;
  }

  const ChunkReader& reader_;
  const ChunkFragments& fragments_;
  const BlockStart& start_;
  const SampleBatch& batch_;
  Grid grid_;
  BlockCodec codec_;
  /// One per group, from the extents that correspond to `records_extent_` of group 0.
  std::vector<ChunkIndex::Record> records_;
  std::optional<size_t> records_extent_;
};

ChunkReader::ChunkReader(ChunkIndex index)
    : index_(std::move(index)), roles_(get_header().get_roles()) {}

size_t ChunkReader::get_memory_size() const {
  size_t size_bytes = sizeof(*this) + index_.get_size();
  for (const ChunkField& field : get_header().fields)
    size_bytes += sizeof(field) + field.model.get_memory_size();
  return size_bytes;
}

Result<std::vector<ChunkReader::PlannedField>> ChunkReader::plan_fields(
    const TileSelection& selection) const {
  const ChunkHeader& header = get_header();
  FIDELIS_TRY(check_indexes(selection.site_indexes, header.site_count, "site"));
  FIDELIS_TRY(check_indexes(selection.sample_indexes, header.sample_count, "sample"));
  std::vector<PlannedField> planned;
  std::vector<bool> is_needed(roles_.size());
  for (size_t index = roles_.size(); index-- > 0;) {
    const auto id = std::ranges::find(selection.field_ids, header.fields[index].id);
    const bool is_selected = id != selection.field_ids.end();
    if (!is_selected && !is_needed[index]) continue;
    planned.push_back({index, is_selected ? std::optional<size_t>(id - selection.field_ids.begin())
                                          : std::nullopt});
    if (const auto source = find_source_field(roles_[index], roles_)) is_needed[*source] = true;
    if (roles_[0] == FieldRole::kGenotype) is_needed[0] = true;
  }
  std::ranges::reverse(planned);
  return planned;
}

Result<std::vector<ByteRange>> ChunkReader::plan_ranges(const TileSelection& selection) const {
  const ChunkHeader& header = get_header();
  const std::vector<PlannedField> fields = FIDELIS_TRY(plan_fields(selection));
  // As offset and size, in blocks.
  std::vector<ByteRange> block_runs;
  for (auto sites = selection.site_indexes; !sites.empty();) {
    block_runs.push_back({take_unit(sites, header.unit_site_count)[0] / header.unit_site_count, 1});
  }
  block_runs = coalesce_ranges(std::move(block_runs));
  std::vector<ByteRange> ranges;
  const auto add_extent = [&](size_t extent) {
    if (extent < header.index_extent_count) return;
    for (const ByteRange& run : block_runs)
      ranges.push_back(index_.locate_blocks(extent, run.offset, run.size));
  };
  add_extent(0);
  for (const PlannedField& field : fields) add_extent(field.index);
  for (auto samples = selection.sample_indexes; header.is_sample_major() && !samples.empty();) {
    const uint32_t group =
        take_unit(samples, header.unit_sample_count)[0] / header.unit_sample_count;
    for (const PlannedField& field : fields) add_extent(header.get_cell_extent(group, field.index));
  }
  return coalesce_ranges(std::move(ranges));
}

Result<ChunkReader::BlockStart> ChunkReader::start_block(uint32_t block,
                                                         const ChunkFragments& fragments) const {
  BitReader reader = FIDELIS_TRY(index_.open_stream(0, block, 0, fragments));
  const uint32_t site_count = get_header().get_block_site_count(block);
  const Plane<int32_t> counts(site_count);
  read_site_column(reader, {counts.data(), site_count});
  if (reader.has_failed())
    return make_error(ErrorCode::kCorruption, "invalid allele counts in tile: block={}", block);
  return BlockStart{block, {counts.data(), counts.data() + site_count}, reader};
}

Result<BitReader> ChunkReader::open_site_stream(size_t field_index, const BlockStart& start,
                                                const ChunkFragments& fragments) const {
  if (field_index == 0) return start.first_field_reader;
  return index_.open_stream(field_index, start.block, 0, fragments);
}

Status ChunkReader::decode_cells(const TileSelection& selection, const ChunkFragments& fragments,
                                 const CellBlock& output, uint32_t first_output_site,
                                 uint32_t first_output_sample) const {
  const ScratchScope scratch_scope;
  const std::vector<PlannedField> fields = FIDELIS_TRY(plan_fields(selection));
  FIDELIS_CHECK(output.columns.size() == selection.field_ids.size() &&
                first_output_site + selection.site_indexes.size() <= output.site_count &&
                first_output_sample + selection.sample_indexes.size() <= output.sample_count);
  for (size_t column = 0; column < output.columns.size() && !selection.sample_indexes.empty();
       ++column) {
    if (std::ranges::count(fields, column, &PlannedField::column) != 0) continue;
    const auto shapes = std::span(output.columns[column].shapes)
                            .subspan(first_output_site, selection.site_indexes.size());
    if (std::ranges::any_of(shapes, &FieldShape::get_cell_size)) {
      return make_error(ErrorCode::kCorruption,
                        "the chunk lacks a field that the output has: field_id={}",
                        selection.field_ids[column]);
    }
  }
  if (fields.empty()) return {};
  const std::vector<SampleBatch> batches = batch_samples(get_header(), selection.sample_indexes);
  const uint32_t unit_site_count = get_unit_site_count();
  size_t output_site = first_output_site;
  for (auto remaining_sites = selection.site_indexes; !remaining_sites.empty();) {
    const auto sites = take_unit(remaining_sites, unit_site_count);
    const uint32_t block = sites[0] / unit_site_count;
    const BlockStart start = FIDELIS_TRY(start_block(block, fragments));
    const SiteOrder order(start.allele_counts);
    const Plane<uint32_t> rows(sites.size());
    for (size_t index = 0; index < sites.size(); ++index)
      rows[index] = order.row_of_site[sites[index] - block * unit_site_count];
    RowDestination destination{.rows = {rows.data(), sites.size()},
                               .first_output_sample = first_output_sample};
    for (const SampleBatch& batch : batches) {
      UnitDecoder decoder(*this, fragments, start, order, batch);
      destination.samples = batch.columns;
      for (const PlannedField& field : fields) {
        if (field.column) {
          destination.output_rows = &output.columns[*field.column].rows[output_site];
          destination.output_shapes = &output.columns[*field.column].shapes[output_site];
        }
        FIDELIS_TRY(decoder.decode_field(field.index, field.column ? &destination : nullptr));
      }
      destination.first_output_sample += batch.columns.size();
    }
    output_site += sites.size();
  }
  return {};
}

Status ChunkReader::read_shapes(std::span<const uint32_t> sites,
                                std::span<const PlannedField> fields,
                                const ChunkFragments& fragments, size_t first_output_site,
                                CellBlock& output) const {
  const ChunkHeader& header = get_header();
  const uint32_t block = sites[0] / header.unit_site_count;
  const uint32_t first_site = block * header.unit_site_count;
  const BlockStart start = FIDELIS_TRY(start_block(block, fragments));
  for (const uint32_t site : sites)
    output.allele_counts.push_back(start.allele_counts[site - first_site]);
  const SiteOrder order(start.allele_counts);
  const Grid grid(1);
  BlockCodec codec(grid, order, roles_);
  for (const PlannedField& planned : fields) {
    if (!planned.column) continue;
    const ChunkField& field = header.fields[planned.index];
    BitReader reader = FIDELIS_TRY(open_site_stream(planned.index, start, fragments));
    PlaneDecoder decoder(grid, field.model, {&reader});
    const FieldPlanes& planes = codec.decode_shapes(planned.index, field.max_cell_size, decoder);
    if (decoder.has_failed()) return make_block_error(field, block);
    FieldShape* shape = &output.columns[*planned.column].shapes[first_output_site];
    for (const uint32_t site : sites)
      *shape++ = planes.get_shape(order.row_of_site[site - first_site]);
  }
  return {};
}

Result<CellBlock> ChunkReader::decode_block(const TileSelection& selection,
                                            const ChunkFragments& fragments) const {
  const ScratchScope scratch_scope;
  const std::vector<PlannedField> fields = FIDELIS_TRY(plan_fields(selection));
  CellBlock block;
  block.site_count = selection.site_indexes.size();
  block.sample_count = selection.sample_indexes.size();
  for (const FieldId field_id : selection.field_ids) {
    block.columns.push_back({field_id, std::vector<FieldShape>(block.site_count)});
  }
  for (auto sites = selection.site_indexes; !sites.empty();) {
    FIDELIS_TRY(read_shapes(take_unit(sites, get_unit_site_count()), fields, fragments,
                            block.allele_counts.size(), block));
  }
  block.allocate_rows();
  FIDELIS_TRY(decode_cells(selection, fragments, block, 0, 0));
  return block;
}

}  // namespace fidelis::codec

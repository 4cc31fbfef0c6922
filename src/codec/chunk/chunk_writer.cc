#include "codec/chunk/chunk_writer.h"

#include <numeric>

#include "codec/chunk/chunk_index.h"
#include "codec/entropy/site_column.h"
#include "codec/field/block_codec.h"

namespace fidelis::codec {
namespace {

const FieldColumn* find_column(const CellBlock& cells, FieldId field_id) {
  const auto column = std::ranges::lower_bound(cells.columns, field_id, {}, &FieldColumn::field_id);
  return column != cells.columns.end() && column->field_id == field_id ? &*column : nullptr;
}

}  // namespace

ChunkWriter::ChunkWriter(ChunkHeader header)
    : header_(std::move(header)),
      roles_(header_.get_roles()),
      extents_(header_.get_extent_count()),
      cell_writers_(header_.get_group_count()) {}

void ChunkWriter::add_cells(const CellBlock& cells) {
  for (uint32_t site = 0; site < cells.site_count; site += header_.unit_site_count) {
    add_block(cells, site, std::min(header_.unit_site_count, cells.site_count - site));
  }
}

void ChunkWriter::add_block(const CellBlock& cells, uint32_t first_site, uint32_t site_count) {
  const auto allele_counts = std::span(cells.allele_counts).subspan(first_site, site_count);
  const bool is_sample_major = header_.is_sample_major();
  BitWriter& site_writer = is_sample_major ? site_writer_ : cell_writers_[0];
  write_site_column(std::vector<int32_t>(allele_counts.begin(), allele_counts.end()), site_writer);

  const Grid grid(header_.sample_count);
  const SiteOrder order(allele_counts);
  BlockCodec codec(grid, order, roles_);
  for (size_t field = 0; field < header_.fields.size(); ++field) {
    PlaneEncoder encoder(
        grid, header_.needs_minimal_site_columns(), header_.fields[field].model,
        {&site_writer, cell_writers_, is_sample_major ? header_.unit_sample_count : 0});
    codec.encode_field(field, find_column(cells, header_.fields[field].id), first_site, encoder);
    if (is_sample_major) add_stream(field, site_writer_);
    for (uint32_t group = 0; group < cell_writers_.size(); ++group) {
      add_stream(header_.get_cell_extent(group, field), cell_writers_[group]);
    }
  }
}

void ChunkWriter::add_stream(size_t extent, BitWriter& writer) {
  append_bytes(extents_[extent].bytes, writer.get_bytes());
  extents_[extent].stream_sizes.push_back(writer.get_bytes().size());
  writer.clear_bits();
}

// Reads are in pages, so locating less than one or two would only enlarge the index.
void ChunkWriter::choose_record_sizes() {
  // A region scan of a sample-major chunk reads at least a record for each sample.
  const uint64_t record_size_bytes = header_.is_sample_major() ? 4096 : 8192;
  const auto choose_block_count = [&](uint64_t size_bytes, uint64_t extent_count) {
    const uint64_t block_count =
        record_size_bytes * extent_count * header_.get_block_count() / (size_bytes + 1);
    return static_cast<uint32_t>(std::clamp<uint64_t>(block_count, 1, kMaxRecordBlockCount));
  };
  for (size_t index = 0; index < header_.fields.size(); ++index) {
    uint64_t cell_size_bytes = 0;
    for (uint32_t group = 0; group < header_.get_group_count(); ++group) {
      cell_size_bytes += extents_[header_.get_cell_extent(group, index)].bytes.size();
    }
    header_.fields[index].site_record_block_count =
        choose_block_count(extents_[index].bytes.size(), 1);
    header_.fields[index].cell_record_block_count =
        choose_block_count(cell_size_bytes, header_.get_group_count());
  }
}

void ChunkWriter::frame_records(size_t extent, std::vector<uint64_t>& record_sizes) {
  const Extent input = std::exchange(extents_[extent], {});
  const size_t block_stream_count = header_.get_block_stream_count(extent);
  FIDELIS_CHECK(input.stream_sizes.size() == header_.get_block_count() * block_stream_count);
  Bytes& records = extents_[extent].bytes;
  records.reserve(input.bytes.size() + input.stream_sizes.size() * 8);
  ByteReader reader(input.bytes);
  std::vector<ByteSpan> streams;
  for (const size_t& size : input.stream_sizes) {
    streams.push_back(reader.read_bytes(size));
    if (streams.size() < header_.get_record_block_count(extent) * block_stream_count &&
        &size != &input.stream_sizes.back())
      continue;
    const size_t start = records.size();
    ChunkIndex::append_record(header_, record_sizes.size(), streams, records);
    record_sizes.push_back(records.size() - start);
    streams.clear();
  }
}

// Clients cache the index, and it saves a seek. Every read needs the first field's site columns;
// the others join them while they are short.
uint32_t ChunkWriter::choose_index_extent_count() const {
  if (!header_.is_sample_major()) return 0;
  uint64_t size_bytes = 0;
  uint32_t count = 1;
  for (; count < header_.fields.size(); ++count) {
    size_bytes += extents_[count].bytes.size();
    if (size_bytes > 4096 + header_.site_count / 32) break;
  }
  return count;
}

Result<EncodedChunk> ChunkWriter::finish_chunk() {
  choose_record_sizes();
  std::vector<uint64_t> record_sizes;
  for (size_t extent = 0; extent < extents_.size(); ++extent) frame_records(extent, record_sizes);
  header_.index_extent_count = choose_index_extent_count();
  const Bytes prefix = ChunkIndex::build_prefix(header_, record_sizes);
  uint64_t index_size = prefix.size();
  for (size_t extent = 0; extent < header_.index_extent_count; ++extent)
    index_size += extents_[extent].bytes.size();
  const uint64_t record_bytes = std::reduce(record_sizes.begin(), record_sizes.end());
  if (!record_sizes.empty() && std::ranges::max(record_sizes) > INT32_MAX) {
    return make_error(ErrorCode::kResourceExhausted,
                      "tile record is too large: size_bytes={} max={}",
                      std::ranges::max(record_sizes), INT32_MAX);
  }
  if (index_size > INT32_MAX) {
    return make_error(ErrorCode::kResourceExhausted,
                      "tile index is too large: index_size_bytes={} max={}", index_size, INT32_MAX);
  }
  const Buffer chunk = Buffer::allocate(prefix.size() + record_bytes);
  uint8_t* end = std::ranges::copy(prefix, chunk.data()).out;
  for (Extent& extent : extents_) {
    end = std::ranges::copy(extent.bytes, end).out;
    extent = {};
  }
  ChunkIndex::seal_index(chunk.get_span().first(index_size));
  return EncodedChunk{chunk, static_cast<uint32_t>(index_size)};
}

void ModelFitter::add_cells(const CellBlock& cells, uint32_t site_count) {
  const Grid grid(header_.sample_count);
  const SiteOrder order(std::span(cells.allele_counts).first(site_count));
  const std::vector<FieldRole> roles = header_.get_roles();
  BlockCodec codec(grid, order, roles);
  for (size_t field = 0; field < roles.size(); ++field) {
    PlaneCounter counter(grid, header_.needs_minimal_site_columns(), histograms_[field]);
    codec.encode_field(field, find_column(cells, header_.fields[field].id), 0, counter);
  }
}

void ModelFitter::fit_models(FitEffort effort) {
  for (size_t field = 0; field < histograms_.size(); ++field) {
    header_.fields[field].model = histograms_[field].fit_model(effort);
  }
}

}  // namespace fidelis::codec

#include "codec/sparse/genotype_page.h"

#include <algorithm>
#include <array>

#include "codec/chunk/chunk_index.h"
#include "codec/chunk/chunk_writer.h"
#include "codec/chunk/segment_encoder.h"
#include "codec/entropy/rice_code.h"
#include "codec/site_streams.h"

namespace fidelis {
namespace {

constexpr uint8_t kAllFailures = kQualityFailure | kDepthFailure;

Bytes encode_failures(ByteSpan failures) {
  std::array<std::vector<uint32_t>, kAllFailures> positions;
  for (uint32_t index = 0; index < failures.size(); ++index) {
    if (failures[index] != 0) [[unlikely]]
      positions[failures[index] - 1].push_back(index);
  }
  codec::BitWriter writer;
  for (std::vector<uint32_t>& list : positions) {
    const unsigned low_bit_count =
        list.empty() ? 0 : codec::choose_gap_parameter(failures.size(), list.size());
    writer.write_gamma(low_bit_count);
    writer.write_gamma(list.size());
    if (!list.empty()) codec::write_rice_positions(list, low_bit_count, writer);
  }
  return {writer.get_bytes().begin(), writer.get_bytes().end()};
}

/// Returns the index of `value` in the ascending `values`, or at least their number.
size_t find_index(std::span<const uint32_t> values, uint32_t value) {
  if (values.back() - values.front() + 1 == values.size()) return value - values.front();
  const auto found = std::ranges::lower_bound(values, value);
  return found != values.end() && *found == value ? found - values.begin() : values.size();
}

Error make_record_error(std::string_view part) {
  return make_error(ErrorCode::kCorruption, "invalid page of a GT section: {}", part);
}

}  // namespace

Result<Bytes> encode_genotype_record(const CellBlock& genotypes, ByteSpan failures,
                                     uint64_t max_failure_bytes) {
  const codec::ScratchScope scratch_scope;
  const codec::ChunkHeader header{
      .layout = Layout::kPositionMajor,
      .site_count = genotypes.site_count,
      .sample_count = genotypes.sample_count,
      .unit_site_count = kGenotypeUnitSiteCount,
      .unit_sample_count = genotypes.sample_count,
      .first_field_site_count = kGenotypeUnitSiteCount,
      .fields = {{genotypes.columns[0].field_id, codec::FieldRole::kGenotype}}};
  codec::ChunkWriter writer(header);
  FIDELIS_TRY(
      writer.add_segment(ByteSource(Buffer::copy_from(codec::encode_segment(header, genotypes)))));
  const EncodedChunk chunk = FIDELIS_TRY(std::move(writer).finish_chunk(store_in_memory));
  const Buffer chunk_bytes = FIDELIS_TRY(chunk.bytes.load_all());
  Bytes record;
  append_sized_bytes(record, chunk_bytes.get_span());
  const Bytes lists = failures.empty() ? Bytes() : encode_failures(failures);
  append_sized_bytes(record, lists.size() <= max_failure_bytes ? ByteSpan(lists) : ByteSpan());
  return record;
}

Result<std::vector<GenotypeRecord>> split_genotype_page(ByteSpan page, size_t tile_count) {
  ByteReader reader(page);
  std::vector<GenotypeRecord> records(tile_count);
  for (GenotypeRecord& record : records)
    record = {read_sized_bytes(reader), read_sized_bytes(reader)};
  if (reader.has_failed() || !reader.get_remaining().empty()) return make_record_error("size");
  return records;
}

Status TileGenotypes::open_record(Record& record) const {
  const Buffer chunk = Buffer::copy_from(record.bytes.genotypes);
  const ByteSource source(chunk);
  Buffer index = FIDELIS_TRY(source.load_range({0, codec::ChunkIndex::get_index_size(source)}));
  record.reader = FIDELIS_TRY(TileReader::open_index(std::move(index)));
  record.fragments = ChunkFragments(chunk);
  const bool has_geometry = record.reader->get_site_count() == record.page.site_count &&
                            record.page.site_count <= kGenotypePageSiteCount &&
                            record.reader->get_sample_count() == sample_count_;
  return has_geometry ? Status() : make_record_error("site count or sample count");
}

Status TileGenotypes::visit_records(const TileSelection& selection, const auto& visit) const {
  const std::span<const uint32_t> sites = selection.site_indexes;
  std::vector<uint32_t> page_sites;
  for (size_t first = 0; first < sites.size(); first += page_sites.size()) {
    const auto record = std::ranges::partition_point(records_, [&](const Record& candidate) {
      return candidate.page.get_end_site_index() <= sites[first];
    });
    if (record == records_.end() || record->page.first_site_index > sites[first])
      return make_record_error(fmt::format("no record has site_index={}", sites[first]));
    std::call_once(record->opening, [&] { record->status = open_record(*record); });
    if (!record->status) return record->status;
    const std::span remaining = sites.subspan(first);
    page_sites.assign(remaining.begin(),
                      std::ranges::lower_bound(remaining, record->page.get_end_site_index()));
    for (const uint32_t offset = record->page.first_site_index; uint32_t& site : page_sites)
      site -= offset;
    const TileSelection part{page_sites, selection.sample_indexes, selection.field_ids};
    FIDELIS_TRY(visit(*record, part, first));
  }
  return {};
}

Status TileGenotypes::decode_cells(const TileSelection& selection, const CellBlock& output,
                                   uint32_t first_output_sample) const {
  return visit_records(selection, [&](const Record& record, const TileSelection& part,
                                      size_t first) {
    return record.reader->decode_cells(part, record.fragments, output, first, first_output_sample);
  });
}

Status TileGenotypes::decode_alternate_counts(const TileSelection& selection, int8_t* output,
                                              size_t row_stride) const {
  return visit_records(selection,
                       [&](const Record& record, const TileSelection& part, size_t first) {
                         return record.reader->decode_alternate_counts(
                             part, record.fragments, output + (first * row_stride), row_stride);
                       });
}

Status TileGenotypes::decode_packed_genotypes(const TileSelection& selection, uint8_t failure_flags,
                                              const PackedDestination& destination) const {
  return visit_records(
      selection, [&](const Record& record, const TileSelection& part, size_t first) -> Status {
        PackedDestination rows = destination;
        rows.words += first * rows.row_stride;
        if (rows.allele_counts != nullptr) rows.allele_counts += first;
        const size_t code_count = rows.listed_codes->size();
        FIDELIS_TRY(record.reader->decode_packed_genotypes(part, record.fragments, rows));
        for (ListedCode& code : std::span(*rows.listed_codes).subspan(code_count))
          code.site_index += first;
        if (failure_flags == 0) return {};
        rows.mask_failures += first * rows.row_stride;
        return decode_failures(record, part, failure_flags, rows);
      });
}

Status TileGenotypes::decode_failures(const Record& record, const TileSelection& selection,
                                      uint8_t failure_flags,
                                      const PackedDestination& destination) const {
  const codec::ScratchScope scratch_scope;
  codec::BitReader reader(record.bytes.failures);
  for (uint8_t flags = 1; flags <= kAllFailures; ++flags) {
    const unsigned low_bit_count = std::min(reader.read_gamma(), 31U);
    const auto [positions, count] = codec::read_position_list(
        reader, low_bit_count, size_t{record.page.site_count} * sample_count_);
    for (size_t index = 0; (flags & failure_flags) != 0 && index < count; ++index) {
      const size_t row = find_index(selection.site_indexes, positions[index] / sample_count_);
      if (row >= selection.site_indexes.size()) continue;
      const size_t column = find_index(selection.sample_indexes, positions[index] % sample_count_);
      if (column < selection.sample_indexes.size()) destination.set_mask_failure(row, column);
    }
  }
  return reader.has_failed() ? make_record_error("mask failures") : Status();
}

}  // namespace fidelis

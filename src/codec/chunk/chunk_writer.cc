#include "codec/chunk/chunk_writer.h"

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
      extents_(header_.site_count == 0 ? 0
                                       : header_.get_record_count() / header_.get_block_count()),
      cell_writers_(header_.get_group_count()) {}

void ChunkWriter::add_cells(const CellBlock& cells) {
  for (uint32_t site = 0; site < cells.site_count; site += header_.unit_site_count) {
    add_block(cells, site, std::min(header_.unit_site_count, cells.site_count - site));
  }
}

void ChunkWriter::add_block(const CellBlock& cells, uint32_t first_site, uint32_t site_count) {
  const auto allele_counts = std::span(cells.allele_counts).subspan(first_site, site_count);
  write_site_column(std::vector<int32_t>(allele_counts.begin(), allele_counts.end()), site_writer_);
  add_record(0, site_writer_);

  const Grid grid(header_.sample_count);
  const SiteOrder order(allele_counts);
  BlockCodec codec(grid, order, roles_);
  const bool is_sample_major = header_.is_sample_major();
  for (size_t field = 0; field < header_.fields.size(); ++field) {
    PlaneEncoder encoder(grid, header_.fields[field].model,
                         {is_sample_major ? &site_writer_ : cell_writers_.data(), cell_writers_,
                          is_sample_major ? header_.unit_sample_count : 0});
    codec.encode_field(field, find_column(cells, header_.fields[field].id), first_site, encoder);
    if (is_sample_major) add_record(header_.get_site_record(field, 0), site_writer_);
    for (uint32_t group = 0; group < cell_writers_.size(); ++group) {
      add_record(header_.get_cell_record(group, field, 0), cell_writers_[group]);
    }
  }
}

void ChunkWriter::add_record(uint64_t first_record, BitWriter& writer) {
  Extent& extent = extents_[first_record / header_.get_block_count()];
  const size_t start = extent.bytes.size();
  append_bytes(extent.bytes, writer.get_bytes());
  if (header_.is_sample_major() && first_record >= header_.get_index_record_count()) {
    ChunkIndex::append_cell_checksum(first_record + extent.record_sizes.size(), writer.get_bytes(),
                                     extent.bytes);
  }
  FIDELIS_CHECK(extent.bytes.size() - start <= UINT32_MAX);
  extent.record_sizes.push_back(extent.bytes.size() - start);
  writer.clear_bits();
}

Result<EncodedChunk> ChunkWriter::finish_chunk() {
  std::vector<uint32_t> record_sizes;
  uint64_t record_bytes = 0;
  uint64_t index_record_bytes = 0;
  for (const Extent& extent : extents_) {
    record_sizes.insert(record_sizes.end(), extent.record_sizes.begin(), extent.record_sizes.end());
    record_bytes += extent.bytes.size();
    if (record_sizes.size() <= header_.get_index_record_count()) index_record_bytes = record_bytes;
  }
  FIDELIS_CHECK(record_sizes.size() == header_.get_record_count());
  const Bytes prefix = ChunkIndex::build_prefix(header_, record_sizes);
  const uint64_t index_size = prefix.size() + index_record_bytes;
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
    PlaneCounter counter(grid, histograms_[field]);
    codec.encode_field(field, find_column(cells, header_.fields[field].id), 0, counter);
  }
}

void ModelFitter::fit_models(FitEffort effort) {
  for (size_t field = 0; field < histograms_.size(); ++field) {
    header_.fields[field].model = histograms_[field].fit_model(effort);
  }
}

}  // namespace fidelis::codec

#include "codec/chunk/segment_encoder.h"

#include "base/byte_io.h"
#include "codec/chunk/block_encoder.h"
#include "codec/chunk/encoded_segment.h"

namespace fidelis::codec {
namespace {

uint32_t find_max_cell_size(const CellBlock& cells, FieldId field_id) {
  const FieldColumn* column = find_column(cells, field_id);
  if (column == nullptr) return 0;
  return std::ranges::max(column->shapes, {}, &FieldShape::get_cell_size).get_cell_size();
}

/// Returns the table without its digest and its streams.
SegmentTable describe_cells(const ChunkHeader& header, const CellBlock& cells) {
  SegmentTable table{cells.site_count};
  for (const ChunkField& field : header.fields)
    table.max_cell_sizes.push_back(find_max_cell_size(cells, field.id));
  return table;
}

}  // namespace

Bytes encode_segment(const ChunkHeader& header, const CellBlock& cells) {
  const ScratchScope scratch_scope;
  SegmentTable table = describe_cells(header, cells);
  // Few segments exceed a quarter of their cells' bytes, and the rest of the room is not touched.
  Bytes segment;
  segment.reserve(cells.sum_cell_sizes() * cells.sample_count / 4);
  const auto move_stream = [&](size_t extent, BitWriter& writer) {
    const ByteSpan stream = writer.get_bytes();
    append_bytes(segment, stream);
    table.streams.push_back({extent, stream.size(), compute_crc32c(stream)});
    writer.clear_bits();
  };
  SiteHashes hashes(cells);
  const bool is_sample_major = header.is_sample_major();
  BitWriter site_writer;
  std::vector<BitWriter> cell_writers(header.get_group_count());
  const FieldStreams<BitWriter> streams{is_sample_major ? &site_writer : cell_writers.data(),
                                        cell_writers,
                                        is_sample_major ? header.unit_sample_count : 0};
  visit_field_encoders(header, cells, &hashes, [&](size_t field, const auto& encode) {
    const FieldModel* const model = header.fields[field].model.load_model();
    FIDELIS_CHECK(model != nullptr);
    PlaneEncoder encoder(Grid(header.sample_count), header.needs_minimal_site_columns(), *model,
                         streams);
    encode(encoder);
    if (is_sample_major) move_stream(field, site_writer);
    for (uint32_t group = 0; group < cell_writers.size(); ++group)
      move_stream(header.get_cell_extent(group, field), cell_writers[group]);
  });
  CellDigest digest;
  digest.add_sites(hashes);
  table.cell_digest = digest.get_digest();
  table.append_table(segment);
  return segment;
}

void ModelFitter::add_cells(const CellBlock& cells) {
  visit_field_encoders(header_, cells, nullptr, [&](size_t field, const auto& encode) {
    PlaneCounter counter(Grid(header_.sample_count), header_.needs_minimal_site_columns(),
                         histograms_[field]);
    encode(counter);
  });
}

void ModelFitter::fit_models(FitEffort effort) {
  for (size_t field = 0; field < histograms_.size(); ++field) {
    header_.fields[field].model = StoredModel(histograms_[field].fit_model(effort));
  }
}

}  // namespace fidelis::codec

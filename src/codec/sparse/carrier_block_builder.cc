#include <algorithm>
#include <array>
#include <utility>

#include "codec/chunk/block_encoder.h"
#include "codec/entropy/rice_code.h"
#include "codec/entropy/site_column.h"
#include "codec/sparse/carrier_block.h"

namespace fidelis {
namespace {

constexpr uint64_t kBlockCellBytes = 256 << 10;
constexpr size_t kMaxClassCount = 64;

void append_stream(Bytes& output, ByteSpan stream) {
  append_varint(output, stream.size());
  append_bytes(output, stream);
}

}  // namespace

codec::ChunkHeader make_carrier_row_header(const CarrierSchema& schema) {
  return {.layout = Layout::kPositionMajor,
          .sample_count = kCarrierLaneCount,
          .unit_site_count = codec::kMaxUnitSiteCount,
          .unit_sample_count = kCarrierLaneCount,
          .first_field_site_count = codec::kMaxUnitSiteCount,
          .fields = schema.fields};
}

bool CarrierBlockBuilder::has_capacity(const SiteCarriers& carriers) const {
  const size_t carrier_count = carriers.sample_indexes.size();
  return is_empty() ||
         (site_indexes_.size() < kBlockCarrierCount && classes_.size() < kMaxClassCount &&
          sample_indexes_.size() + carrier_count <= kBlockCarrierCount &&
          cell_bytes_ + (carrier_count * carriers.cells.sum_cell_sizes()) <= kBlockCellBytes);
}

size_t CarrierBlockBuilder::find_class(const CellBlock& cells) const {
  const auto is_match = [&](const ShapeClass& shape_class) {
    return shape_class.allele_count == cells.allele_counts[0] &&
           std::ranges::equal(shape_class.shapes, cells.columns, {}, {},
                              [](const FieldColumn& column) { return column.shapes[0]; });
  };
  return std::ranges::find_if(classes_, is_match) - classes_.begin();
}

void CarrierBlockBuilder::add_site(uint32_t site_index, const SiteCarriers& carriers) {
  const auto& [sample_indexes, cells, omitted_alleles] = carriers;
  const size_t class_index = sample_indexes.empty() ? 0 : find_class(cells);
  site_indexes_.push_back(site_index);
  carrier_counts_.push_back(static_cast<int32_t>(sample_indexes.size()));
  class_indexes_.push_back(static_cast<int32_t>(class_index));
  omitted_alleles_.push_back(static_cast<int32_t>(omitted_alleles));
  if (sample_indexes.empty()) return;
  if (class_index == classes_.size()) {
    ShapeClass& added = classes_.emplace_back(cells.allele_counts[0]);
    added.cells.resize(cells.columns.size());
    field_ids_.clear();
    for (const FieldColumn& column : cells.columns) {
      field_ids_.push_back(column.field_id);
      added.shapes.push_back(column.shapes[0]);
    }
    cell_bytes_ += kCarrierLaneCount * cells.sum_cell_sizes();
  }
  ShapeClass& shape_class = classes_[class_index];
  for (size_t column = 0; column < cells.columns.size(); ++column) {
    const size_t size_bytes = sample_indexes.size() * shape_class.shapes[column].get_cell_size();
    append_bytes(shape_class.cells[column], {cells.columns[column].rows[0], size_bytes});
    cell_bytes_ += size_bytes;
  }
  shape_class.carrier_count += sample_indexes.size();
  sample_indexes_.insert(sample_indexes_.end(), sample_indexes.begin(), sample_indexes.end());
}

CellBlock CarrierBlockBuilder::pack_rows() {
  CellBlock rows{.sample_count = kCarrierLaneCount};
  for (const FieldId field_id : field_ids_) rows.columns.push_back({field_id});
  for (ShapeClass& shape_class : classes_) {
    const size_t row_count =
        (shape_class.carrier_count + kCarrierLaneCount - 1) / kCarrierLaneCount;
    rows.site_count += row_count;
    rows.allele_counts.resize(rows.site_count, shape_class.allele_count);
    for (size_t index = 0; index < rows.columns.size(); ++index) {
      FieldColumn& column = rows.columns[index];
      column.shapes.resize(rows.site_count, shape_class.shapes[index]);
      const size_t row_bytes = kCarrierLaneCount * shape_class.shapes[index].get_cell_size();
      Bytes& cells = shape_class.cells[index];
      cells.resize((row_count * row_bytes) + Buffer::kPaddingBytes);
      for (size_t row = 0; row < row_count; ++row) column.rows.push_back(&cells[row * row_bytes]);
    }
  }
  return rows;
}

Bytes CarrierBlockBuilder::encode_positions(uint32_t sample_count) const {
  std::vector<int32_t> site_gaps;
  for (uint32_t next_index = site_indexes_[0]; const uint32_t site_index : site_indexes_)
    site_gaps.push_back(
        static_cast<int32_t>(site_index - std::exchange(next_index, site_index + 1)));
  codec::BitWriter writer;
  writer.write_gamma(site_indexes_.size());
  codec::write_site_column(site_gaps, writer);
  codec::write_site_column(carrier_counts_, writer);
  codec::write_site_column(class_indexes_, writer);
  // By Rice parameter, so that the many sites with a few carriers share long arrays.
  std::array<std::vector<uint32_t>, 32> sample_gaps;
  const uint32_t* sample_index = sample_indexes_.data();
  for (const int32_t carrier_count : carrier_counts_) {
    if (carrier_count == 0) continue;
    auto& gaps = sample_gaps[codec::choose_gap_parameter(sample_count, carrier_count)];
    uint32_t next_index = 0;
    for (int32_t carrier = 0; carrier < carrier_count; ++carrier, ++sample_index)
      gaps.push_back(*sample_index - std::exchange(next_index, *sample_index + 1));
  }
  for (unsigned parameter = 0; parameter < sample_gaps.size(); ++parameter) {
    if (!sample_gaps[parameter].empty())
      codec::write_rice_array(sample_gaps[parameter], parameter, writer);
  }
  codec::write_site_column(omitted_alleles_, writer);
  return {writer.get_bytes().begin(), writer.get_bytes().end()};
}

Result<Bytes> CarrierBlockBuilder::encode_block(const CarrierSchema& schema) {
  const codec::ScratchScope scratch_scope;
  Bytes block;
  append_stream(block, encode_positions(schema.sample_count));
  codec::BitWriter writer;
  codec::visit_field_encoders(
      make_carrier_row_header(schema), pack_rows(), nullptr, [&](size_t field, const auto& encode) {
        codec::PlaneEncoder encoder(codec::Grid(kCarrierLaneCount), false,
                                    *schema.fields[field].model.load_model(),
                                    {&writer, {&writer, 1}});
        encode(encoder);
        append_stream(block, writer.get_bytes());
        writer.clear_bits();
      });
  if (matches_block(schema, Buffer::copy_from(block).get_span())) return block;
  return make_error(ErrorCode::kInternal,
                    "carrier block does not decode to its input: first_site_index={}",
                    get_first_site_index());
}

bool CarrierBlockBuilder::matches_block(const CarrierSchema& schema, ByteSpan block) const {
  const auto decoded = CarrierBlock::decode_block(schema, block, site_indexes_[0], field_ids_);
  if (!decoded || !std::ranges::equal(decoded->get_site_indexes(), site_indexes_)) return false;
  std::vector<size_t> cell_indexes(classes_.size());
  std::span<const uint32_t> remaining_samples = sample_indexes_;
  SiteCarriers carriers;
  for (size_t rank = 0; rank < site_indexes_.size(); ++rank) {
    decoded->view_site(rank, carriers);
    const size_t carrier_count = carrier_counts_[rank];
    if (!std::ranges::equal(carriers.sample_indexes, remaining_samples.first(carrier_count)) ||
        static_cast<int32_t>(carriers.omitted_alleles) != omitted_alleles_[rank]) {
      return false;
    }
    if (carrier_count == 0) continue;
    remaining_samples = remaining_samples.subspan(carrier_count);
    const ShapeClass& shape_class = classes_[class_indexes_[rank]];
    if (carriers.cells.allele_counts[0] != shape_class.allele_count) return false;
    size_t& cell_index = cell_indexes[class_indexes_[rank]];
    for (size_t index = 0; index < field_ids_.size(); ++index) {
      const FieldColumn& column = carriers.cells.columns[index];
      const size_t cell_size = shape_class.shapes[index].get_cell_size();
      const ByteSpan expected = ByteSpan(shape_class.cells[index])
                                    .subspan(cell_index * cell_size, carrier_count * cell_size);
      if (column.shapes[0] != shape_class.shapes[index] ||
          !std::ranges::equal(expected, ByteSpan(column.rows[0], expected.size()))) {
        return false;
      }
    }
    cell_index += carrier_count;
  }
  return true;
}

}  // namespace fidelis

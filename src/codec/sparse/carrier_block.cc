#include "codec/sparse/carrier_block.h"

#include <algorithm>
#include <array>
#include <utility>

#include "codec/entropy/rice_code.h"
#include "codec/entropy/site_column.h"
#include "codec/field/block_codec.h"
#include "codec/field/genotype_output.h"

namespace fidelis {
namespace {

using namespace codec;

constexpr size_t kRiceParameterCount = 32;
constexpr uint64_t kMaxBlockBytes = 2 * kMaxCarrierSiteBytes;

/// Decodes the fields of a block's rows.
class RowDecoder {
 public:
  explicit RowDecoder(std::span<const uint32_t> first_rows) : first_rows_(first_rows) {}

  const Grid& get_grid() const { return grid_; }

  /// Returns null if the stream is invalid.
  const FieldPlanes* decode_field(const ChunkField& field, size_t field_index, BitReader reader,
                                  BlockCodec& codec) {
    const FieldModel* const model = field.model.load_model();
    if (model == nullptr) return nullptr;
    PlaneDecoder decoder(grid_, *model, {&reader, {&reader, 1}});
    const FieldPlanes& planes =
        codec.decode_shapes(field_index, kMaxCarrierSiteBytes / kCarrierLaneCount, decoder);
    if (decoder.has_failed()) return nullptr;
    field_bytes_ = 0;
    for (uint32_t row = 0; row < first_rows_.back(); ++row)
      field_bytes_ += planes.get_shape(row).get_cell_size() * kCarrierLaneCount;
    block_bytes_ += field_bytes_;
    if (block_bytes_ > kMaxBlockBytes) return nullptr;
    codec.decode_cells(field_index, decoder);
    return decoder.has_failed() ? nullptr : &planes;
  }

  /// Writes the latest field to `storage`, and gives `column` one element per class. Returns false
  /// if the rows of a class differ in shape.
  bool store_field(const FieldPlanes& planes, const SiteOrder& order, FieldColumn& column,
                   Buffer& storage) const {
    storage = Buffer::allocate(field_bytes_);
    const Plane<uint8_t*> rows(order.row_count);
    const Plane<FieldShape> shapes(order.row_count);
    uint8_t* next_row = storage.data();
    for (size_t index = 0; index + 1 < first_rows_.size(); ++index) {
      const FieldShape shape = planes.get_shape(order.row_of_site[first_rows_[index]]);
      column.shapes[index] = shape;
      column.rows[index] = next_row;
      for (uint32_t row = first_rows_[index]; row < first_rows_[index + 1]; ++row) {
        if (planes.get_shape(order.row_of_site[row]) != shape) return false;
        shapes[row] = shape;
        rows[row] = std::exchange(next_row, next_row + (shape.get_cell_size() * kCarrierLaneCount));
      }
    }
    const auto store = planes.has_genotype_bits() ? store_genotypes : store_rows;
    return store(
        grid_, planes,
        {{order.row_of_site.data(), order.row_count}, rows.data(), shapes.data(), kLanes, 0});
  }

 private:
  static constexpr std::array<uint32_t, kCarrierLaneCount> kLanes = [] {
    std::array<uint32_t, kCarrierLaneCount> lanes{};
    for (uint32_t lane = 0; lane < lanes.size(); ++lane) lanes[lane] = lane;
    return lanes;
  }();

  const Grid grid_{kCarrierLaneCount};
  std::span<const uint32_t> first_rows_;
  uint64_t field_bytes_ = 0;
  uint64_t block_bytes_ = 0;
};

/// Returns whether each field has one of `columns`, or predicts one that does.
std::vector<bool> flag_decoded_fields(std::span<const FieldRole> roles,
                                      std::span<FieldColumn* const> columns) {
  std::vector<bool> flags(roles.size());
  flags[0] = true;
  for (size_t index = roles.size(); index-- > 0;) {
    if (columns[index] == nullptr && !flags[index]) continue;
    flags[index] = true;
    if (const auto source = find_source_field(roles[index], roles)) flags[*source] = true;
  }
  return flags;
}

}  // namespace

Result<CarrierBlock> CarrierBlock::decode_block(const CarrierSchema& schema, ByteSpan bytes,
                                                uint32_t first_site_index,
                                                std::span<const FieldId> field_ids) {
  const ScratchScope scratch_scope;
  ByteReader reader(bytes);
  CarrierBlock block;
  const ByteSpan positions = reader.read_bytes(reader.read_varint());
  bool is_valid = !reader.has_failed() &&
                  block.decode_positions(positions, first_site_index, schema.sample_count);
  if (is_valid && block.first_rows_.size() > 1) {
    const size_t class_count = block.first_rows_.size() - 1;
    for (const FieldId field_id : field_ids) {
      block.classes_.columns.push_back(
          {field_id, std::vector<FieldShape>(class_count), std::vector<uint8_t*>(class_count)});
    }
    std::vector<ByteSpan> streams(schema.fields.size());
    for (ByteSpan& stream : streams) stream = reader.read_bytes(reader.read_varint());
    is_valid = !reader.has_failed() && block.decode_cells(schema, streams);
  }
  if (is_valid && reader.get_remaining().empty()) return block;
  return make_error(ErrorCode::kCorruption, "invalid carrier block: first_site_index={}",
                    first_site_index);
}

bool CarrierBlock::decode_positions(ByteSpan stream, uint32_t first_site_index,
                                    uint32_t sample_count) {
  BitReader reader(stream);
  const uint32_t site_count = reader.read_gamma();
  if (site_count == 0 || site_count > kBlockCarrierCount) return false;
  const auto read_column = [&] {
    Plane<int32_t> values(site_count);
    read_site_column(reader, {values.data(), site_count});
    return values;
  };
  const Plane<int32_t> site_gaps = read_column();
  const Plane<int32_t> carrier_counts = read_column();
  const Plane<int32_t> class_indexes = read_column();
  const Plane<uint8_t> parameters(site_count, 0);
  std::array<uint32_t, kRiceParameterCount> gap_counts{};
  std::vector<uint32_t> class_sizes;
  site_indexes_.resize(site_count);
  sites_.resize(site_count);
  uint64_t next_site_index = first_site_index;
  uint32_t total_count = 0;
  for (size_t rank = 0; rank < site_count; ++rank) {
    next_site_index += static_cast<uint32_t>(site_gaps[rank]);
    site_indexes_[rank] = next_site_index++;
    const auto carrier_count = static_cast<uint32_t>(carrier_counts[rank]);
    const auto class_index = static_cast<uint32_t>(class_indexes[rank]);
    if (carrier_count == 0) continue;
    if (carrier_count > sample_count || class_index > class_sizes.size()) return false;
    if (class_index == class_sizes.size()) class_sizes.push_back(0);
    sites_[rank] = {total_count, class_sizes[class_index], carrier_count, class_index};
    total_count += carrier_count;
    class_sizes[class_index] += carrier_count;
    parameters[rank] = choose_gap_parameter(sample_count, carrier_count);
    gap_counts[parameters[rank]] += carrier_count;
  }
  first_rows_ = {0};
  for (const uint32_t size : class_sizes)
    first_rows_.push_back(first_rows_.back() +
                          ((size + kCarrierLaneCount - 1) / kCarrierLaneCount));
  if (next_site_index > INT32_MAX || total_count > std::max(kBlockCarrierCount, sample_count) ||
      first_rows_.back() > kMaxUnitSiteCount) {
    return false;
  }

  const Plane<uint32_t> gaps(total_count);
  std::array<const uint32_t*, kRiceParameterCount> next_gaps{};
  for (uint32_t parameter = 0, offset = 0; parameter < kRiceParameterCount; ++parameter) {
    next_gaps[parameter] = &gaps[offset];
    if (gap_counts[parameter] != 0)
      read_rice_array(reader, parameter, {&gaps[offset], gap_counts[parameter]});
    offset += gap_counts[parameter];
  }
  const Plane<int32_t> omitted_alleles = read_column();
  if (reader.has_failed()) return false;
  sample_indexes_ = Buffer::allocate(total_count * sizeof(uint32_t));
  auto* output = reinterpret_cast<uint32_t*>(sample_indexes_.data());
  for (size_t rank = 0; rank < site_count; ++rank) {
    sites_[rank].omitted_alleles = omitted_alleles[rank];
    const std::span site_sample_gaps(next_gaps[parameters[rank]], sites_[rank].carrier_count);
    next_gaps[parameters[rank]] += site_sample_gaps.size();
    uint64_t end_index = 0;
    for (const uint32_t gap : site_sample_gaps) {
      end_index += uint64_t{gap} + 1;
      *output++ = end_index - 1;
    }
    if (end_index > sample_count) return false;
  }
  return true;
}

bool CarrierBlock::decode_cells(const CarrierSchema& schema, std::span<const ByteSpan> streams) {
  const uint32_t row_count = first_rows_.back();
  BitReader first_reader(streams[0]);
  const Plane<int32_t> allele_count_plane(row_count);
  const std::span allele_counts(allele_count_plane.data(), row_count);
  read_site_column(first_reader, allele_counts);
  if (first_reader.has_failed()) return false;
  for (int32_t& allele_count : allele_counts) allele_count &= UINT16_MAX;
  for (size_t index = 0; index + 1 < first_rows_.size(); ++index)
    classes_.allele_counts.push_back(allele_counts[first_rows_[index]]);

  std::vector<FieldRole> roles;
  std::vector<FieldColumn*> columns;
  for (const ChunkField& field : schema.fields) {
    roles.push_back(field.role);
    const auto column = std::ranges::find(classes_.columns, field.id, &FieldColumn::field_id);
    columns.push_back(column != classes_.columns.end() ? &*column : nullptr);
  }
  const std::vector<bool> is_decoded = flag_decoded_fields(roles, columns);
  RowDecoder decoder(first_rows_);
  const auto decode_field = [&](size_t index, const BitReader& reader, const SiteOrder& order,
                                BlockCodec& codec) {
    const FieldPlanes* const planes =
        decoder.decode_field(schema.fields[index], index, reader, codec);
    return planes != nullptr &&
           (columns[index] == nullptr ||
            decoder.store_field(*planes, order, *columns[index], cell_storage_.emplace_back()));
  };
  const SiteOrder first_order = SiteOrder::order_sites(allele_counts, roles[0]);
  BlockCodec first_codec(decoder.get_grid(), first_order, roles);
  if (!decode_field(0, first_reader, first_order, first_codec)) return false;
  if (roles.size() == 1) return true;
  const SiteOrder order = SiteOrder::order_sites(allele_counts, roles[1]);
  BlockCodec codec(decoder.get_grid(), order, roles, &first_codec);
  for (size_t index = 1; index < roles.size(); ++index) {
    if (!is_decoded[index]) continue;
    if (!decode_field(index, BitReader(streams[index]), order, codec)) return false;
    codec.release_field(index);
  }
  return true;
}

void CarrierBlock::view_site(size_t rank, SiteCarriers& carriers) const {
  const Site& site = sites_[rank];
  carriers.sample_indexes = {
      reinterpret_cast<const uint32_t*>(sample_indexes_.data()) + site.first_carrier_index,
      site.carrier_count};
  carriers.omitted_alleles = site.omitted_alleles;
  CellBlock& cells = carriers.cells;
  cells.sample_count = site.carrier_count;
  if (site.carrier_count == 0) return;
  if (cells.site_count != 1 || cells.columns.size() != classes_.columns.size()) {
    cells.site_count = 1;
    cells.allele_counts.resize(1);
    cells.columns.assign(classes_.columns.size(), {0, {FieldShape()}, {nullptr}});
  }
  cells.allele_counts[0] = classes_.allele_counts[site.class_index];
  for (size_t index = 0; index < cells.columns.size(); ++index) {
    const FieldColumn& source = classes_.columns[index];
    FieldColumn& column = cells.columns[index];
    column.field_id = source.field_id;
    column.shapes[0] = source.shapes[site.class_index];
    column.rows[0] =
        source.rows[site.class_index] + (site.first_cell_index * column.shapes[0].get_cell_size());
  }
}

}  // namespace fidelis

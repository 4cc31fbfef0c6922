#include "codec/sparse/carrier_writer.h"

#include "base/byte_io.h"
#include "codec/chunk/segment_encoder.h"
#include "codec/simd/scratch_memory.h"
#include "codec/typed_value.h"

namespace fidelis {
namespace {

/// Returns cells without integers if the record has only LGT.
TypedValue find_genotypes(const CarrierSchema& schema, const SiteCarriers& carriers) {
  if (carriers.sample_indexes.empty() || schema.fields[0].role != codec::FieldRole::kGenotype)
    return {};
  const FieldColumn& column =
      *std::ranges::find(carriers.cells.columns, schema.fields[0].id, &FieldColumn::field_id);
  const size_t size_bytes = carriers.sample_indexes.size() * column.shapes[0].get_cell_size();
  return size_bytes == 0 ? TypedValue()
                         : TypedValue{column.shapes[0], {column.rows[0], size_bytes}};
}

AlleleMask read_cell_alleles(const TypedValue& genotypes, size_t cell_index) {
  AlleleMask alleles = 0;
  const size_t value_count = genotypes.shape.value_count;
  for (size_t index = cell_index * value_count; index < (cell_index + 1) * value_count; ++index) {
    const int32_t allele_index = (genotypes.get_integer(index) >> 1) - 1;
    if (allele_index > 0) alleles |= make_allele_mask(allele_index);
  }
  return alleles;
}

}  // namespace

AlleleMask CarrierWriter::find_common_alleles(const SiteCarriers& carriers) const {
  // So that chance makes few alleles common among few samples.
  constexpr uint32_t kExtraRareCount = 4;
  const uint32_t max_rare_count =
      kExtraRareCount + (header_.schema.sample_count / options_.common_allele_divisor);
  AlleleMask common_alleles = carriers.omitted_alleles;
  if (carriers.sample_indexes.size() <= max_rare_count) return common_alleles;
  if (carriers.cells.allele_counts[0] == 2) return make_allele_mask(1);
  const TypedValue genotypes = find_genotypes(header_.schema, carriers);
  if (!genotypes.is_integer()) return kAllAlleles;
  std::array<uint32_t, 32> carrier_counts{};
  for (size_t index = 0; index < carriers.sample_indexes.size(); ++index) {
    for (AlleleMask alleles = read_cell_alleles(genotypes, index); alleles != 0;
         alleles &= alleles - 1) {
      const int bit = std::countr_zero(alleles);
      if (++carrier_counts[bit] > max_rare_count) common_alleles |= 1U << bit;
    }
  }
  return common_alleles;
}

Status CarrierWriter::add_rare_carriers(uint32_t site_index, const SiteCarriers& carriers,
                                        AlleleMask common_alleles) {
  const TypedValue genotypes = find_genotypes(header_.schema, carriers);
  if (!genotypes.is_integer() && !carriers.sample_indexes.empty()) common_alleles = kAllAlleles;
  if (!genotypes.is_integer() || carriers.cells.allele_counts[0] == 2)
    return add_to_extent(kRareCarrierExtent, site_index, {.omitted_alleles = common_alleles});
  CellBlock cells = carriers.cells;
  std::vector<uint32_t> sample_indexes;
  std::vector<Bytes> storage(cells.columns.size());
  for (size_t rank = 0; rank < carriers.sample_indexes.size(); ++rank) {
    if ((read_cell_alleles(genotypes, rank) & ~common_alleles) == 0) continue;
    sample_indexes.push_back(carriers.sample_indexes[rank]);
    for (size_t index = 0; index < storage.size(); ++index) {
      const FieldColumn& source = carriers.cells.columns[index];
      const size_t cell_size = source.shapes[0].get_cell_size();
      append_bytes(storage[index], {source.rows[0] + (rank * cell_size), cell_size});
      cells.columns[index].rows[0] = storage[index].data();
    }
  }
  return add_to_extent(kRareCarrierExtent, site_index,
                       {sample_indexes, std::move(cells), common_alleles});
}

Status CarrierWriter::add_site(uint32_t site_index, const SiteCarriers& carriers) {
  if (const AlleleMask common_alleles = find_common_alleles(carriers); common_alleles == 0) {
    FIDELIS_TRY(add_to_extent(kRareCarrierExtent, site_index, carriers));
  } else {
    FIDELIS_TRY(add_rare_carriers(site_index, carriers, common_alleles));
    if (header_.has_common_carriers)
      FIDELIS_TRY(add_to_extent(kCommonCarrierExtent, site_index, carriers));
  }
  if (is_too_large()) omit_common_carriers();
  return {};
}

void CarrierWriter::omit_common_carriers() {
  header_.has_common_carriers = false;
  extents_[kCommonCarrierExtent] = {};
  std::erase_if(closed_blocks_,
                [](const auto& entry) { return entry.first == kCommonCarrierExtent; });
  section_.clear_extent(kCommonCarrierExtent);
}

Status CarrierWriter::add_to_extent(size_t extent_index, uint32_t site_index,
                                    const SiteCarriers& carriers) {
  constexpr size_t kFittedBlockCount = 16;
  CarrierBlockBuilder& block = extents_[extent_index].block;
  if (!block.has_capacity(carriers)) {
    close_block(extent_index);
    if (has_models_ || closed_blocks_.size() == kFittedBlockCount)
      FIDELIS_TRY(encode_closed_blocks());
  }
  block.add_site(site_index, carriers);
  return {};
}

void CarrierWriter::close_block(size_t extent_index) {
  CarrierBlockBuilder& block = extents_[extent_index].block;
  if (!block.is_empty()) closed_blocks_.emplace_back(extent_index, std::exchange(block, {}));
}

Status CarrierWriter::encode_closed_blocks() {
  if (!std::exchange(has_models_, true)) {
    const codec::ScratchScope scratch_scope;
    codec::ChunkHeader row_header = make_carrier_row_header(header_.schema);
    codec::ModelFitter fitter(row_header);
    for (auto& [extent_index, block] : closed_blocks_) fitter.add_cells(block.pack_rows());
    fitter.fit_models(options_.fit_effort);
    header_.schema.fields = row_header.fields;
  }
  for (auto& [extent_index, block] : std::exchange(closed_blocks_, {})) {
    const Bytes bytes = FIDELIS_TRY(block.encode_block(header_.schema));
    OpenExtent& extent = extents_[extent_index];
    if (extent.page.empty())
      extent.first_site_index = extent.end_site_index = block.get_first_site_index();
    append_varint(extent.page, block.get_first_site_index() - extent.end_site_index);
    append_varint(extent.page, block.get_end_site_index() - block.get_first_site_index() - 1);
    append_varint(extent.page, bytes.size());
    append_bytes(extent.page, bytes);
    extent.end_site_index = block.get_end_site_index();
    if (++extent.page_block_count == kCarrierPageBlockCounts[extent_index])
      FIDELIS_TRY(close_page(extent_index));
  }
  return {};
}

Status CarrierWriter::close_page(size_t extent_index) {
  OpenExtent& extent = extents_[extent_index];
  if (std::exchange(extent.page_block_count, 0) == 0) return {};
  return section_.add_page(extent_index, extent.first_site_index,
                           extent.end_site_index - extent.first_site_index,
                           std::exchange(extent.page, {}));
}

Result<std::optional<SparseSectionWriter>> CarrierWriter::finish_section() && {
  for (size_t index = 0; index < kCarrierExtentCount; ++index) close_block(index);
  FIDELIS_TRY(encode_closed_blocks());
  for (size_t index = 0; index < kCarrierExtentCount; ++index) FIDELIS_TRY(close_page(index));
  section_.set_header(header_.serialize_header());
  if (is_too_large()) {
    omit_common_carriers();
    section_.set_header(header_.serialize_header());
  }
  return is_too_large() ? std::nullopt : std::optional(std::move(section_));
}

}  // namespace fidelis

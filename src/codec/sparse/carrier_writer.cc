#include "codec/sparse/carrier_writer.h"

#include "base/byte_io.h"
#include "codec/chunk/segment_encoder.h"
#include "codec/simd/scratch_memory.h"

namespace fidelis {

Status CarrierWriter::add_site(uint32_t site_index, const SiteCarriers& carriers) {
  // So that chance makes few sites common among few samples.
  constexpr uint32_t kExtraRareCount = 4;
  const size_t carrier_count = carriers.sample_indexes.size();
  if (carrier_count > 0 && carrier_count <= kExtraRareCount + (header_.schema.sample_count /
                                                               options_.common_site_divisor)) {
    FIDELIS_TRY(add_to_extent(kRareCarrierExtent, site_index, carriers));
  } else {
    FIDELIS_TRY(add_to_extent(kRareCarrierExtent, site_index, {}));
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

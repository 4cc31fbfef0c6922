#pragma once

#include <array>
#include <utility>
#include <vector>

#include "codec/entropy/symbol_histogram.h"
#include "codec/sparse/carrier_section.h"
#include "codec/sparse/sparse_writer.h"

namespace fidelis {

/// Encodes a carrier section. The bytes depend only on the arguments' values. Not thread-safe.
/// Errors: those of CarrierBlockBuilder::encode_block() and of `storage`.
class CarrierWriter {
 public:
  struct Options {
    codec::FitEffort fit_effort = codec::FitEffort::kThorough;
    uint32_t common_allele_divisor = kCommonAlleleDivisor;
    /// Above this size the section omits its common carriers, and then is omitted itself.
    uint64_t max_size_bytes = UINT64_MAX;
  };

  /// The models of `header` are replaced by ones that fit the first blocks.
  CarrierWriter(CarrierHeader header, const Options& options, ByteStorage storage)
      : header_(std::move(header)),
        options_(options),
        section_(SparseSectionKind::kCarriers, kCarrierSectionVersion, kCarrierExtentCount,
                 std::move(storage)) {}

  /// Whether a site with these cells is within kMaxCarrierSiteBytes.
  static bool admits_site(uint64_t carrier_count, uint64_t cell_size_bytes) {
    return (carrier_count + kCarrierLaneCount) * cell_size_bytes <= kMaxCarrierSiteBytes;
  }

  /// Takes the sites that have a carrier, in ascending order and with all fields of the schema.
  /// Only without CarrierHeader::has_common_carriers may they omit alleles, which count as common.
  Status add_site(uint32_t site_index, const SiteCarriers& carriers);
  /// Whether finish_section() will return nothing, whichever sites follow.
  bool is_too_large() const { return section_.count_bytes() > options_.max_size_bytes; }
  Result<std::optional<SparseSectionWriter>> finish_section() &&;

 private:
  struct OpenExtent {
    CarrierBlockBuilder block;
    Bytes page;
    uint32_t page_block_count = 0;
    uint32_t first_site_index = 0;
    uint32_t end_site_index = 0;
  };

  AlleleMask find_common_alleles(const SiteCarriers& carriers) const;
  Status add_rare_carriers(uint32_t site_index, const SiteCarriers& carriers,
                           AlleleMask common_alleles);
  void omit_common_carriers();
  Status add_to_extent(size_t extent_index, uint32_t site_index, const SiteCarriers& carriers);
  void close_block(size_t extent_index);
  Status encode_closed_blocks();
  Status close_page(size_t extent_index);

  CarrierHeader header_;
  Options options_;
  bool has_models_ = false;
  std::array<OpenExtent, kCarrierExtentCount> extents_;
  /// With their extents. They wait here until the models are fitted.
  std::vector<std::pair<size_t, CarrierBlockBuilder>> closed_blocks_;
  SparseSectionWriter section_;
};

}  // namespace fidelis

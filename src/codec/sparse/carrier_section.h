#pragma once

#include <array>
#include <functional>
#include <optional>

#include "codec/sparse/carrier_block.h"
#include "codec/sparse/sparse_index.h"

/// The carrier section of a sparse chunk: all fields of each cell that has an ALT allele. The rare
/// extent lists each site that has one, with the carriers of its rare alleles. The common extent
/// has all carriers of each site with a common allele. So a query of rare alleles reads only the
/// first.
namespace fidelis {

inline constexpr uint32_t kCarrierSectionVersion = 1;
inline constexpr size_t kRareCarrierExtent = 0;
inline constexpr size_t kCommonCarrierExtent = 1;
inline constexpr size_t kCarrierExtentCount = 2;
/// The most blocks in a page, by extent. Longer pages shorten the index, which every query reads.
inline constexpr std::array<uint32_t, kCarrierExtentCount> kCarrierPageBlockCounts = {1, 4};

/// An allele is common if more than one in this many samples are carriers, which is twice the share
/// at an allele frequency of 1%.
inline constexpr uint32_t kCommonAlleleDivisor = 25;

/// The section's header.
struct CarrierHeader {
  /// Errors: kCorruption.
  static Result<CarrierHeader> parse_header(const SparseSection& section,
                                            const SparseGeometry& geometry);
  Bytes serialize_header() const;

  /// Of the sample-major chunks of the section's tiles.
  uint64_t tile_size_bytes = 0;
  CarrierSchema schema;
  /// Otherwise the common extent is empty, because it would be too large.
  bool has_common_carriers = true;
};

/// Finds the carriers of sites in one extent. It keeps the latest page and block, so ascending
/// sites decode each block once. Not thread-safe.
class CarrierCursor {
 public:
  /// Returns the verified payload, which stays valid until the next call.
  using PageLoader = std::function<Result<ByteSpan>(const SparsePage&)>;

  /// The first three arguments must outlive the cursor. `field_ids` ascend.
  CarrierCursor(const CarrierSchema& schema, const SparseExtent& extent,
                std::span<const FieldId> field_ids, PageLoader load_page)
      : schema_(&schema),
        extent_(&extent),
        field_ids_(field_ids),
        load_page_(std::move(load_page)) {}

  /// Returns null if the extent does not list the site. The result is valid until the next call.
  /// Errors: kCorruption; the loader's, after which the call may be repeated.
  Result<const SiteCarriers*> find_site(uint32_t site_index);
  /// Frees the decoded block.
  void release_block() { block_.reset(); }

 private:
  struct StoredBlock {
    uint32_t first_site_index;
    uint32_t end_site_index;
    ByteSpan bytes;
  };

  /// Sets `block_` to the block whose range has the site, if there is one.
  Status seek_block(uint32_t site_index);
  Status list_blocks(const SparsePage& page);

  const CarrierSchema* schema_;
  const SparseExtent* extent_;
  std::span<const FieldId> field_ids_;
  PageLoader load_page_;
  const SparsePage* page_ = nullptr;
  std::vector<StoredBlock> page_blocks_;
  std::optional<CarrierBlock> block_;
  /// Of the first site in `block_` that is not before the latest argument of find_site().
  size_t rank_ = 0;
  SiteCarriers carriers_;
};

/// As CarrierCursor, for both extents.
class CarrierReader {
 public:
  /// `section` is that of `header`. Each extent gets its own copy of `load_page`.
  CarrierReader(const CarrierHeader& header, const SparseSection& section,
                std::span<const FieldId> field_ids, const CarrierCursor::PageLoader& load_page)
      : has_common_carriers_(header.has_common_carriers),
        rare_(header.schema, section.extents[kRareCarrierExtent], field_ids, load_page),
        common_(header.schema, section.extents[kCommonCarrierExtent], field_ids, load_page) {}

  /// Returns at least the carriers of `alleles`, or null if the site has none. It loads a common
  /// page only for a common allele. Without CarrierHeader::has_common_carriers, such an allele is
  /// among the result's `omitted_alleles`.
  Result<const SiteCarriers*> find_carriers(uint32_t site_index, AlleleMask alleles = kAllAlleles);
  void release_blocks() {
    rare_.release_block();
    common_.release_block();
  }

 private:
  bool has_common_carriers_;
  CarrierCursor rare_;
  CarrierCursor common_;
};

}  // namespace fidelis

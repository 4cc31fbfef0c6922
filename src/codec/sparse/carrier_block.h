#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "codec/chunk/chunk_header.h"

/// A carrier block holds some samples' cells at a few sites, and decodes by itself. Sites with
/// equal allele counts and shapes form a class. The cells of a class are concatenated and cut into
/// rows of kCarrierLaneCount, which the tile codec encodes as one position-major unit.
namespace fidelis {

inline constexpr uint32_t kCarrierLaneCount = 64;
inline constexpr uint32_t kMaxCarrierSampleCount = 1U << 17;
/// A block has at most this many sites, and more carriers only if they are of one site.
inline constexpr uint32_t kBlockCarrierCount = 4096;
/// The most that the cells of one site may take, as whole rows.
inline constexpr uint64_t kMaxCarrierSiteBytes = 64 << 20;

/// What all blocks of a section share.
struct CarrierSchema {
  uint32_t sample_count = 0;
  /// As in a tile's header, and not empty. Only the IDs, roles and models are used.
  std::vector<codec::ChunkField> fields;
};

/// A set of ALT alleles of a record. Those from 32 on share a bit.
using AlleleMask = uint32_t;
inline constexpr AlleleMask kAllAlleles = UINT32_MAX;
constexpr AlleleMask make_allele_mask(uint32_t allele_index) {
  return 1U << (std::min(allele_index, 32U) - 1);
}

/// The carriers of one site. It does not own them.
struct SiteCarriers {
  /// Ascending.
  std::span<const uint32_t> sample_indexes;
  /// One site, with one sample per carrier. Meaningless without a carrier.
  CellBlock cells;
  /// A sample that has only these alleles is left out.
  AlleleMask omitted_alleles = 0;
};

/// Collects the sites of one block. Not thread-safe.
class CarrierBlockBuilder {
 public:
  bool is_empty() const { return site_indexes_.empty(); }
  uint32_t get_first_site_index() const { return site_indexes_.front(); }
  uint32_t get_end_site_index() const { return site_indexes_.back() + 1; }

  bool has_capacity(const SiteCarriers& carriers) const;
  /// Copies `carriers`. Sites ascend, and all with a carrier have the same columns.
  void add_site(uint32_t site_index, const SiteCarriers& carriers);
  /// Pads the classes, after which no site may be added, and returns a view of their rows.
  CellBlock pack_rows();
  /// Encodes the block, and verifies that it decodes. Errors: kInternal.
  Result<Bytes> encode_block(const CarrierSchema& schema);

 private:
  struct ShapeClass {
    uint16_t allele_count = 0;
    /// These two are by column.
    std::vector<FieldShape> shapes;
    std::vector<Bytes> cells;
    uint32_t carrier_count = 0;
  };

  size_t find_class(const CellBlock& cells) const;
  Bytes encode_positions(uint32_t sample_count) const;
  bool matches_block(const CarrierSchema& schema, ByteSpan block) const;

  std::vector<FieldId> field_ids_;
  std::vector<ShapeClass> classes_;
  /// These four are by site.
  std::vector<uint32_t> site_indexes_;
  std::vector<int32_t> carrier_counts_;
  std::vector<int32_t> class_indexes_;
  std::vector<int32_t> omitted_alleles_;
  std::vector<uint32_t> sample_indexes_;
  /// With a row of padding per class.
  uint64_t cell_bytes_ = 0;
};

/// Returns the header with which the tile codec codes the rows of a block.
codec::ChunkHeader make_carrier_row_header(const CarrierSchema& schema);

/// A decoded block. Immutable.
class CarrierBlock {
 public:
  /// Decodes the ascending `field_ids` of a block whose first site is `first_site_index`. A field
  /// that the schema lacks has no bytes. Buffer::kPaddingBytes after `bytes` must be readable.
  /// Errors: kCorruption.
  static Result<CarrierBlock> decode_block(const CarrierSchema& schema, ByteSpan bytes,
                                           uint32_t first_site_index,
                                           std::span<const FieldId> field_ids);

  /// Ascending and not empty.
  std::span<const uint32_t> get_site_indexes() const { return site_indexes_; }
  /// Points `carriers` at those of get_site_indexes()[rank], reusing its vectors.
  void view_site(size_t rank, SiteCarriers& carriers) const;

 private:
  struct Site {
    /// Into `sample_indexes_`, and into the cells of the class.
    uint32_t first_carrier_index;
    uint32_t first_cell_index;
    uint32_t carrier_count;
    uint32_t class_index;
    AlleleMask omitted_alleles;
  };

  /// These two return whether the streams are valid.
  bool decode_positions(ByteSpan stream, uint32_t first_site_index, uint32_t sample_count);
  bool decode_cells(const CarrierSchema& schema, std::span<const ByteSpan> streams);

  std::vector<uint32_t> site_indexes_;
  std::vector<Site> sites_;
  Buffer sample_indexes_;
  /// By class, and then the row count.
  std::vector<uint32_t> first_rows_;
  /// Has a site per class, whose row has all cells of the class.
  CellBlock classes_;
  std::vector<Buffer> cell_storage_;
};

}  // namespace fidelis

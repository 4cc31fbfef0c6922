#pragma once

#include <deque>
#include <mutex>

#include "codec/packed_genotypes.h"
#include "codec/sparse/sparse_index.h"
#include "codec/tile_reader.h"

/// A page of the GT section has one record per tile: its GT, and the calls that fail the usual
/// masks (docs/internals/format/genotype-page.md).
namespace fidelis {

inline constexpr uint32_t kGenotypeSectionVersion = 1;
inline constexpr uint32_t kGenotypePageSiteCount = 1024;
/// The least that is decoded.
inline constexpr uint32_t kGenotypeUnitSiteCount = 256;

/// The minimums whose failures a record lists, and their flags.
inline constexpr uint32_t kListedMinQuality = 20;
inline constexpr uint32_t kListedMinDepth = 10;
inline constexpr uint8_t kQualityFailure = 1;
inline constexpr uint8_t kDepthFailure = 2;

/// Returns the record of `genotypes`, whose only column is GT. `failures` has the flags of each
/// cell, by site and then by sample. They are omitted if empty or larger than `max_failure_bytes`.
Result<Bytes> encode_genotype_record(const CellBlock& genotypes, ByteSpan failures,
                                     uint64_t max_failure_bytes);

struct GenotypeRecord {
  ByteSpan genotypes;
  /// Empty if omitted.
  ByteSpan failures;
};

/// Errors: kCorruption.
Result<std::vector<GenotypeRecord>> split_genotype_page(ByteSpan page, size_t tile_count);

/// Some records of one tile. The const methods are thread-safe, take a selection of only GT within
/// those records, and are as in TileReader. Errors: kCorruption.
class TileGenotypes {
 public:
  explicit TileGenotypes(uint32_t sample_count) : sample_count_(sample_count) {}

  /// `page` follows the earlier ones. The bytes of `record`, and Buffer::kPaddingBytes after them,
  /// must outlive this.
  void add_record(const SparsePage& page, GenotypeRecord record) {
    records_.emplace_back(page, record);
  }

  Status decode_cells(const TileSelection& selection, const CellBlock& output,
                      uint32_t first_output_sample) const;
  Status decode_alternate_counts(const TileSelection& selection, int8_t* output,
                                 size_t row_stride) const;
  /// Sets the bit in `destination.mask_failures` of each call with one of `failure_flags`.
  Status decode_packed_genotypes(const TileSelection& selection, uint8_t failure_flags,
                                 const PackedDestination& destination) const;

 private:
  struct Record {
    SparsePage page;
    GenotypeRecord bytes;
    /// The first decoding sets the other members.
    std::once_flag opening;
    Status status;
    std::shared_ptr<const TileReader> reader;
    ChunkFragments fragments;
  };

  Status open_record(Record& record) const;
  /// Calls `visit(record, its part of the selection, the index of that part's first site)`.
  Status visit_records(const TileSelection& selection, const auto& visit) const;
  Status decode_failures(const Record& record, const TileSelection& selection,
                         uint8_t failure_flags, const PackedDestination& destination) const;

  const uint32_t sample_count_;
  mutable std::deque<Record> records_;
};

}  // namespace fidelis

#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "codec/cell_block.h"

namespace fidelis {

struct PackedDestination;
struct SiteCells;

/// As in PLINK 2.
constexpr int8_t kMissingAlternateCount = -9;

/// Whether a sample's call has an ALT allele of its site.
enum class CarrierState : uint8_t { kOther, kCarrier, kUndecided };

/// Cells of one tile. Each list is strictly ascending; indexes are relative to the tile.
struct TileSelection {
  std::span<const uint32_t> site_indexes;
  std::span<const uint32_t> sample_indexes;
  /// A field that no record of the tile has is allowed, and has no bytes.
  std::span<const FieldId> field_ids;
};

/// Locates and decodes cells in a chunk of either layout. Immutable and thread-safe. Invalid
/// bytes give kCorruption, never a crash or an unbounded allocation.
class TileReader {
 public:
  /// `index` is the first `index_size_bytes` of the chunk.
  /// Errors: kCorruption; kUnsupported for a later format version.
  static Result<std::shared_ptr<const TileReader>> open_index(Buffer index);
  virtual ~TileReader() = default;

  virtual Layout get_layout() const = 0;
  virtual uint32_t get_site_count() const = 0;
  virtual uint32_t get_sample_count() const = 0;
  /// Sites per unit, the least that is read and decoded of a field other than GT.
  virtual uint32_t get_unit_site_count() const = 0;
  /// The same for GT, which every other field needs: a multiple of the unit, and a power of two.
  /// Selections aligned to it waste no decoding.
  virtual uint32_t get_aligned_site_count() const = 0;
  virtual size_t get_memory_size() const = 0;

  /// Returns the sorted, disjoint, non-adjacent ranges of the chunk that decode_cells() reads for
  /// `selection`, those of predictor fields included. They cover the ranges of any subset of it.
  /// Errors: kInvalidArgument for an index out of range.
  virtual Result<std::vector<ByteRange>> plan_ranges(const TileSelection& selection) const = 0;

  /// Checks the checksums of the records that lie within `range` and one of `fragments`. Only a
  /// sample-major chunk has them. Errors: kCorruption.
  virtual Status verify_range(ByteRange range, const ChunkFragments& fragments) const = 0;

  /// Writes the cell of site_indexes[i] and sample_indexes[j] to site `first_output_site + i` and
  /// sample `first_output_sample + j` of `output`, and touches no other byte, so tiles may decode
  /// into one block concurrently. `output` has allocated rows, with one column per element of
  /// `field_ids`; a shape that differs from the stored one is kCorruption. Each range of
  /// plan_ranges(selection) lies inside one of `fragments`.
  virtual Status decode_cells(const TileSelection& selection, const ChunkFragments& fragments,
                              const CellBlock& output, uint32_t first_output_site,
                              uint32_t first_output_sample) const = 0;

  /// Whether each sample has units of its own, which decode_sample() needs.
  virtual bool has_sample_units() const = 0;
  /// As decode_cells(), for one sample and into all sites of `output`. It may write the whole
  /// slots.
  virtual Status decode_sample(const TileSelection& selection, const ChunkFragments& fragments,
                               const SiteCells& output) const = 0;

  /// As decode_sample() for GT, which is the only field of `selection`, with one state per site.
  /// Calls other than plain haploid and diploid ones are kUndecided.
  virtual Status decode_carrier_states(const TileSelection& selection,
                                       const ChunkFragments& fragments,
                                       std::span<CarrierState> states) const = 0;

  /// As decode_cells(), for callers without the site chunk: returns a new block of exactly the
  /// selection, with the stored shapes and allele counts.
  virtual Result<CellBlock> decode_block(const TileSelection& selection,
                                         const ChunkFragments& fragments) const = 0;

  /// Makes the cells of `sample_indexes` missing, which index the samples of `cells`, a result of
  /// decode_block().
  virtual void erase_cells(const CellBlock& cells,
                           std::span<const uint32_t> sample_indexes) const = 0;

  /// As decode_cells() for GT, which is the only field of `selection`. Writes the number of non-REF
  /// alleles of site_indexes[i] and sample_indexes[j] to `output[i * row_stride + j]`, or
  /// kMissingAlternateCount if an allele is missing or the record has no GT.
  /// Errors: kInvalidArgument for another field; kCorruption.
  virtual Status decode_alternate_counts(const TileSelection& selection,
                                         const ChunkFragments& fragments, int8_t* output,
                                         size_t row_stride) const = 0;

  /// As decode_alternate_counts(), in the form of pack_genotypes().
  virtual Status decode_packed_genotypes(const TileSelection& selection,
                                         const ChunkFragments& fragments,
                                         const PackedDestination& destination) const = 0;
};

}  // namespace fidelis

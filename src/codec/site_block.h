#pragma once

#include <cstdint>
#include <vector>

#include "codec/byte_column.h"
#include "codec/cell_block.h"
#include "codec/info_column.h"

namespace fidelis {

/// The RecordField::carrier_mark of a record that had no carrier in the input.
inline constexpr uint32_t kNoInputCarrier = UINT32_MAX;

struct RecordField {
  FieldId field_id = 0;
  FieldShape shape;
  /// The batch's number of withdrawn samples when an erasure found that no remaining sample has a
  /// value, or 0. Scans then omit the field; the tiles still store it with `shape`.
  uint32_t omission_withdrawal_count = 0;
  /// Only in a record's first field: kNoInputCarrier, the batch's number of withdrawn samples when
  /// an erasure found the record private (matrix/private_records.h), or 0.
  uint32_t carrier_mark = 0;

  bool operator==(const RecordField&) const = default;
};

/// The FORMAT keys of a record, in the record's order. No field_id occurs twice.
using RecordFormat = std::vector<RecordField>;

/// Returns an absent shape if `format` lacks the field.
inline FieldShape find_field_shape(const RecordFormat& format, FieldId field_id) {
  for (const RecordField& field : format) {
    if (field.field_id == field_id) return field.shape;
  }
  return {};
}

/// Consecutive sites of one batch on one contig, ascending by position. Each column has one element
/// per site, or none when it was not requested (SiteColumn in site_chunk.h). "Typed" is BCF's typed
/// value encoding (typed_value.h). FILTER and INFO hold the dictionary indexes of the batch's
/// header. The shared part of a BCF record is its 24 fixed bytes followed by ids, alleles, filters
/// and info.
struct SiteBlock {
  /// Index into Manifest.contigs, which is also the header's contig dictionary.
  uint32_t contig_index = 0;

  /// Zero-based; -1 for POS 0.
  std::vector<int64_t> positions;
  /// BCF's rlen: the exclusive end, which is INFO/END where that is valid, minus the position.
  std::vector<uint32_t> reference_lengths;
  /// REF included.
  std::vector<uint16_t> allele_counts;
  /// Indexes into `formats`.
  std::vector<uint32_t> format_indexes;
  std::vector<RecordFormat> formats;

  /// allele_counts[site] typed strings in the shortest encoding, so equal alleles have equal bytes
  /// in every batch.
  ByteColumn alleles;
  /// One typed string.
  ByteColumn ids;
  /// The bits of a float.
  std::vector<uint32_t> quality_bits;
  /// One typed integer vector.
  ByteColumn filters;

  /// For the row key: equal SVLEN values have equal bytes in every batch. Empty without SVLEN.
  ByteColumn sv_lengths;
  /// The END, SVLEN and SVTYPE pairs of `info`, in the same order.
  InfoColumn structural_info;
  /// All of INFO.
  InfoColumn info;

  uint32_t get_site_count() const { return static_cast<uint32_t>(positions.size()); }
  /// Exclusive, and greater than the position, so that every record overlaps its own position.
  int64_t get_end(size_t site_index) const {
    const uint32_t length = reference_lengths[site_index];
    return positions[site_index] + (length == 0 ? 1 : length);
  }
  const RecordFormat& get_format(size_t site_index) const {
    return formats[format_indexes[site_index]];
  }
  size_t get_memory_size() const;

  /// Returns the index of `format` in `formats`, and adds it if it is new.
  uint32_t add_format(const RecordFormat& format);
  /// Appends sites [first_site, first_site + site_count) of `source`, which has the same columns.
  /// Without `keeps_info_keys`, INFO becomes by site.
  void append_sites(const SiteBlock& source, uint32_t first_site, uint32_t site_count,
                    bool keeps_info_keys = true);
  /// Returns the sites at `site_indexes`.
  SiteBlock gather_sites(std::span<const uint32_t> site_indexes) const;

  bool operator==(const SiteBlock&) const = default;
};

}  // namespace fidelis

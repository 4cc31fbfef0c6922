#pragma once

#include <span>
#include <vector>

#include "base/digest.h"
#include "codec/site_block.h"
#include "formats/vcf/input/batch_header.h"
#include "formats/vcf/input/input_file.h"
#include "model/record_span.h"

namespace fidelis {

/// The largest one-based POS that BCF can hold.
constexpr uint32_t kMaxPosition = INT32_MAX;
/// Of the site columns, CHROM to INFO, of one record in BCF encoding.
constexpr size_t kMaxSiteSizeBytes = size_t{32} << 20;

/// The start of a BCF record, after its two lengths.
struct BcfSiteHeader {
  int32_t contig_index;
  int32_t position;
  int32_t reference_length;
  uint32_t quality_bits;
  uint16_t info_count;
  uint16_t allele_count;
  uint32_t sample_count : 24;
  uint32_t field_count : 8;
};
static_assert(sizeof(BcfSiteHeader) == 24);

/// Consecutive records of one file and one contig, with the batch's indexes and sample order.
struct RecordBlock {
  SiteBlock sites;
  /// Without `block_length`.
  SpanKeys span_keys;
  /// The dictionary indexes of those of kLocusKeyNames that a record with ALT=. has.
  std::vector<int32_t> locus_key_indexes;
  /// Has a column for each field that a record of the block has. `storage` owns the rows.
  CellBlock cells;
  /// Per record: its RawRecord::number, and a digest of all of its values.
  std::vector<uint64_t> record_numbers;
  std::vector<Digest> record_digests;
  /// The same, with bit 0 of each call's first allele cleared.
  std::vector<Digest> unprefixed_record_digests;
  uint32_t file_index = 0;
  /// The size of the records as uncompressed BCF.
  size_t record_size_bytes = 0;
  /// The block's share of the input files, before decompression.
  double input_size_bytes = 0;
  /// Whether bit 0 of a call's first allele is set in the input, and in `cells`.
  bool has_input_phase_bits = false;
  bool has_stored_phase_bits = false;
};

struct RecordSource {
  DictionaryMap dictionary;
  uint32_t sample_count = 0;
  /// Per sample of the batch, its column in the file. Empty when the orders agree.
  std::vector<uint32_t> sample_columns;
  /// What RawRecord::number counts: "line" or "record".
  std::string_view number_unit;
  /// Whether the file is BCF of a version with phase prefixes; see genotype_phase.h.
  bool has_absolute_phases = false;
};

/// Returns the column of `field_id`; a new one is empty and keeps the columns in ascending order.
FieldColumn& find_or_add_column(CellBlock& cells, FieldId field_id);

/// Validates BCF records and converts them, one block per run of a contig. Cells are not copied
/// unless samples are reordered. `storage` owns the records, whose GT may be rewritten.
/// Errors: kInvalidArgument, with the record's number.
Result<std::vector<RecordBlock>> decode_records(std::span<const RawRecord> records,
                                                const Buffer& storage, const RecordSource& source);

}  // namespace fidelis

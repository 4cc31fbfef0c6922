#pragma once

#include <array>
#include <limits>

#include "base/result.h"
#include "formats/vcf/output_header.h"
#include "formats/vcf/output_record.h"
#include "formats/vcf/typed_output.h"

namespace fidelis {

/// The two lengths and the six fixed words of a record's shared part.
inline constexpr size_t kBcfFixedSizeBytes = 32;

/// htslib reads no larger record, although the lengths have 32 bits.
inline constexpr size_t kMaxBcfRecordBytes = std::numeric_limits<int32_t>::max();

/// The sizes and counts of a record that an OutputSite does not hold.
struct BcfRecordSizes {
  /// Of the fixed words, ID, the alleles, FILTER and INFO.
  size_t site_size_bytes = 0;
  size_t fields_size_bytes = 0;
  size_t field_count = 0;
  size_t sample_count = 0;
};

inline bool fits_bcf_limits(const OutputSite& site, const BcfRecordSizes& sizes) {
  return site.position < std::numeric_limits<int32_t>::max() && sizes.sample_count < 1 << 24 &&
         sizes.site_size_bytes + sizes.fields_size_bytes <= kMaxBcfRecordBytes &&
         sizes.field_count <= 0xff && site.allele_count <= 0xffff && site.info_pair_count <= 0xffff;
}

/// Returns the kUnsupported error of a record that does not fit those limits.
Error make_bcf_limit_error(const OutputHeader& header, OutputSite site, BcfRecordSizes sizes);

/// Writes the first kBcfFixedSizeBytes of a record. It does not read the spans of `site`.
inline void write_bcf_fixed_words(uint8_t* output, const OutputSite& site,
                                  const BcfRecordSizes& sizes) {
  const auto write_word = [&](size_t word) {
    store_unaligned(output, static_cast<uint32_t>(word));
    output += sizeof(uint32_t);
  };
  write_word(sizes.site_size_bytes - (2 * sizeof(uint32_t)));
  write_word(sizes.fields_size_bytes);
  write_word(site.contig_index);
  write_word(site.position);
  write_word(site.reference_length);
  write_word(site.quality_bits);
  write_word((site.allele_count << 16) | site.info_pair_count);
  write_word((sizes.field_count << 24) | sizes.sample_count);
}

/// Writes what precedes a field's cells: at most kMaxKeyPrefixBytes. Returns the end.
inline uint8_t* write_bcf_field_prefix(uint8_t* output, const OutputField& field) {
  return write_type_descriptor(write_typed_index(output, field.key_index), field.shape);
}

/// Appends `record` as uncompressed BCF. `output` may refer to the runs that are not temporary.
/// Errors: kUnsupported when a position, count or size exceeds its BCF field.
Status append_bcf_record(const OutputHeader& header, const OutputRecord& record,
                         OutputBuffer& output);

/// Whether `field` is a GT of one value per call. Its stored cells are not valid output.
bool is_haploid_genotype_field(const OutputHeader& header, const OutputField& field);

}  // namespace fidelis

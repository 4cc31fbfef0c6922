#pragma once

#include "base/result.h"
#include "formats/vcf/info_text.h"
#include "formats/vcf/output_header.h"
#include "formats/vcf/output_record.h"
#include "formats/vcf/sample_text.h"

namespace fidelis {

/// Writes records as VCF lines, byte for byte as htslib does. Not thread-safe.
class VcfFormatter {
 public:
  /// Both arguments must outlive the formatter.
  VcfFormatter(const OutputHeader& header, OutputBuffer& output);

  /// Errors: kCorruption for invalid typed values or an index that the header lacks.
  /// With `has_info_text`, the record's INFO is the text of an InfoTextWriter.
  Status append_record(const OutputRecord& record, bool has_info_text = false);

 private:
  /// Bounds the text of the first eight columns but CHROM, and what writing it may overwrite.
  size_t get_max_site_text_size(const OutputSite& site, bool has_info_text) const;
  /// These return the end of their text, or nullptr for invalid bytes.
  uint8_t* write_id_and_alleles(uint8_t* text, const OutputSite& site) const;
  uint8_t* write_filters(uint8_t* text, const OutputSite& site) const;
  uint8_t* write_info(uint8_t* text, ByteSpan info, bool is_text) const;
  uint8_t* write_value(uint8_t* text, char separator, const TypedValue& value) const;

  void update_format(std::span<const OutputField> fields);
  void append_samples(const OutputRecord& record);
  /// Appends the runs from `first_run_index` on whose samples are all equal. Returns their number.
  size_t append_repeated_samples(const OutputRecord& record, size_t first_run_index);
  /// Writes the one sample at `cursors_`, with the phase prefix of its call if it has one.
  uint8_t* write_prefixed_sample(uint8_t* text);

  const OutputHeader& header_;
  OutputBuffer& output_;
  const ValueTextWriter value_writer_;
  SampleTextWriter sample_writer_;
  const InfoTextWriter info_writer_{header_};

  /// The FORMAT of the latest record, which the next one usually shares.
  std::vector<OutputField> fields_;
  std::string format_text_;
  std::vector<FieldCursor> cursors_;
  size_t max_sample_text_size_ = 0;
  Bytes sample_text_;
};

}  // namespace fidelis

#pragma once

#include "base/result.h"
#include "vcf/output_header.h"
#include "vcf/output_record.h"
#include "vcf/sample_text.h"

namespace fidelis {

/// Writes records as VCF lines, byte for byte as htslib does. Not thread-safe.
class VcfFormatter {
 public:
  /// Both arguments must outlive the formatter.
  VcfFormatter(const OutputHeader& header, OutputBuffer& output)
      : header_(header), output_(output) {}

  /// Errors: kCorruption for invalid typed values or an index that the header lacks.
  Status append_record(const OutputRecord& record);

 private:
  /// These return false for invalid bytes.
  bool append_filters(const OutputSite& site);
  bool append_info(const OutputSite& site);
  bool append_key(char separator, int32_t key_index);

  void append_id_and_alleles(const OutputSite& site);
  void append_value(char separator, const TypedValue& value);
  void append_samples(const OutputRecord& record);

  const OutputHeader& header_;
  OutputBuffer& output_;
  const ValueTextWriter value_writer_;
  SampleTextWriter sample_writer_;
  std::vector<FieldCursor> cursors_;
};

}  // namespace fidelis

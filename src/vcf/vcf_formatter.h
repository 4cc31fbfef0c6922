#pragma once

#include "base/result.h"
#include "vcf/output_header.h"
#include "vcf/output_record.h"
#include "vcf/value_text.h"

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
  struct FieldCursor {
    FieldShape shape;
    bool is_genotype;
    size_t cell_size;
    const uint8_t* cell;
  };

  /// These return false for invalid bytes.
  bool append_id_and_alleles(const OutputSite& site);
  bool append_filters(const OutputSite& site);
  bool append_info(const OutputSite& site);
  bool append_key(char separator, int32_t key_index);

  void append_value(char separator, const TypedValue& value);
  void append_samples(const OutputRecord& record);
  void append_segment(size_t sample_count, size_t max_sample_text_size);

  const OutputHeader& header_;
  OutputBuffer& output_;
  const ValueTextWriter value_writer_;
  std::vector<FieldCursor> cursors_;
};

}  // namespace fidelis

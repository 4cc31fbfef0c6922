#pragma once

#include <span>
#include <vector>

#include "formats/vcf/value_text.h"

namespace fidelis {

/// One FORMAT field of consecutive samples.
struct FieldCursor {
  FieldShape shape;
  bool is_genotype = false;
  const uint8_t* cells = nullptr;
};

/// Writes the sample columns of VCF lines. Not thread-safe.
class SampleTextWriter {
 public:
  /// Writes a tab and the fields of each sample. `output` has get_max_text_size() bytes per field
  /// and sample, and kMaxNumberTextBytes more. Returns the end of the text.
  uint8_t* write_samples(uint8_t* output, std::span<const FieldCursor> fields, size_t sample_count);

 private:
  /// Returns nullptr unless the text of every value fits in a word.
  uint8_t* write_words(uint8_t* output, std::span<const FieldCursor> fields, size_t sample_count);
  uint8_t* write_cells(uint8_t* output, std::span<const FieldCursor> fields,
                       size_t sample_count) const;

  const ValueTextWriter value_writer_;
  /// In output order.
  std::vector<TextWord> words_;
};

}  // namespace fidelis

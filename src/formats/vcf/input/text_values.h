#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

/// Checks of VCF text for what htslib would change without an error.
namespace fidelis {

/// In ascending order of severity.
enum class NumberStatus : uint8_t {
  kValid,
  /// A Float that is rounded to 0.
  kUnderflow,
  /// Not a number of the type, or too large for 32 bits.
  kInvalid,
};

/// Returns the most severe status among the comma-separated `values`, which may be missing.
NumberStatus check_numbers(std::string_view values, bool is_float);

struct SampleColumnSummary {
  size_t sample_count = 0;
  /// Bounds the size in BCF, which pads every sample's value to the longest one of its field.
  size_t max_decoded_size_bytes = 0;
  /// False if no value is empty or has a phase prefix, and htslib converts or refuses each number
  /// correctly.
  bool has_unusual_values = false;
};

/// `text` is the tab-separated sample columns of one line.
SampleColumnSummary summarize_sample_columns(std::string_view text);

}  // namespace fidelis

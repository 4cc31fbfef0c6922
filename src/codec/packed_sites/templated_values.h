#pragma once

#include <vector>

#include "codec/packed_sites/packed_numbers.h"

namespace fidelis::packed_sites {

/// Shorter streams are not compressed, because a zstd frame takes microseconds to set up.
constexpr size_t kMinCompressedBytes = 256;

/// What the encoder expects a byte string to be. One that is not is stored as text.
enum class ValueSyntax : uint8_t { kOpaque, kTypedValue, kInfoPair };

enum class ElementType : uint8_t { kText, kInt8, kInt16, kDigits, kInt32 };

/// The digits of one value fit a word.
constexpr uint32_t kMaxDigitCount = 8;

/// A constant prefix, such as a key and a type descriptor, which elements of one type follow.
struct ValueTemplate {
  /// Into the prefixes of its list.
  uint32_t prefix_offset = 0;
  uint32_t prefix_size_bytes = 0;
  ElementType type = ElementType::kText;
  uint32_t element_count = 0;

  /// All digits of a value are one number.
  uint32_t get_number_count() const {
    if (type == ElementType::kDigits) return 1;
    return type == ElementType::kText ? 0 : element_count;
  }
  uint32_t get_text_size() const { return type == ElementType::kText ? element_count : 0; }
  uint32_t get_element_size() const {
    return type == ElementType::kText || type == ElementType::kDigits ? 1
                                                                      : static_cast<uint32_t>(type);
  }
  uint64_t get_value_size() const {
    return prefix_size_bytes + (uint64_t{element_count} * get_element_size());
  }
};

/// Byte strings, each as a template and its elements. The numbers of all values are one list, and
/// so are their characters.
class TemplatedValues {
 public:
  /// unpack_values() may overwrite this many bytes after the last value.
  static constexpr size_t kSlackBytes = 16;

  TemplatedValues() = default;
  TemplatedValues(std::span<const ByteSpan> values, ValueSyntax syntax);
  /// `count` is positive, and `indexes` is as in read_packed_integers().
  static Result<TemplatedValues> read_values(ByteReader& reader, size_t count,
                                             size_t max_size_bytes, IndexSpan indexes = {});
  /// Returns the size of the largest of at most `count` values, and reads only the templates for
  /// it.
  static Result<size_t> read_max_value_size(ByteReader& reader, size_t count,
                                            size_t max_size_bytes);
  /// Returns the size of each value, and reads only the templates and their indexes for it.
  static Result<Integers> read_value_sizes(ByteReader& reader, size_t count, size_t max_size_bytes);

  void append_values(Bytes& output) const;
  /// `indexes` is not empty, and may have any order.
  TemplatedValues select_values(IndexSpan indexes) const;
  /// Writes the values back to back, and the get_count() + 1 offsets that bound them.
  void unpack_values(uint8_t* bytes, uint32_t* offsets) &&;

  size_t get_count() const { return count_; }
  /// Of all values together.
  size_t get_size_bytes() const { return size_bytes_; }
  size_t get_max_value_size() const;
  size_t get_template_count() const { return templates_.size(); }
  bool has_text() const { return text_.size() != 0; }

 private:
  struct ElementCounts {
    uint64_t number_count = 0;
    uint64_t text_size_bytes = 0;
  };

  void add_template(ByteSpan prefix, ElementType type, uint32_t element_count);
  ByteSpan get_prefix(const ValueTemplate& value_template) const {
    return ByteSpan(prefixes_).subspan(value_template.prefix_offset,
                                       value_template.prefix_size_bytes);
  }
  bool has_one_number_each() const {
    return templates_.size() == 1 && templates_[0].get_number_count() == 1;
  }
  Status read_templates(ByteReader& reader, size_t max_size_bytes);
  Status read_template_indexes(ByteReader& reader);
  /// Also sets `size_bytes_`.
  ElementCounts count_elements();
  /// Keeps the templates of `source` that `template_indexes_` refers to, and renumbers them.
  void copy_used_templates(const TemplatedValues& source);

  size_t count_ = 0;
  size_t size_bytes_ = 0;
  Bytes prefixes_;
  std::vector<ValueTemplate> templates_;
  /// Empty when there is one template.
  Integers template_indexes_;
  Numbers numbers_;
  ScratchArray<uint8_t> text_;
};

}  // namespace fidelis::packed_sites

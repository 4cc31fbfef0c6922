#include "formats/vcf/bcf_sections.h"

#include <algorithm>
#include <array>

#include "formats/vcf/bcf_encoder.h"

namespace fidelis {
namespace {

class SpanCursor {
 public:
  explicit SpanCursor(std::span<const ByteSpan> spans) : spans_(spans) {}

  bool is_at_end() const { return spans_.empty(); }

  /// Returns the next bytes, and zeros after the end.
  std::array<uint8_t, kBcfFixedSizeBytes> peek_bytes() const {
    std::array<uint8_t, kBcfFixedSizeBytes> bytes{};
    for (size_t index = 0, count = 0; index < spans_.size() && count < bytes.size(); ++index) {
      const ByteSpan span = spans_[index].subspan(index == 0 ? offset_ : 0);
      const size_t size_bytes = std::min(span.size(), bytes.size() - count);
      std::copy_n(span.data(), size_bytes, bytes.data() + count);
      count += size_bytes;
    }
    return bytes;
  }

  void skip_bytes(size_t size_bytes) {
    offset_ += size_bytes;
    while (!spans_.empty() && offset_ >= spans_[0].size()) {
      offset_ -= spans_[0].size();
      spans_ = spans_.subspan(1);
    }
  }

 private:
  std::span<const ByteSpan> spans_;
  size_t offset_ = 0;
};

}  // namespace

std::vector<cell_deflate::Section> list_bcf_sections(std::span<const ByteSpan> spans,
                                                     size_t min_sample_count) {
  std::vector<cell_deflate::Section> sections;
  for (SpanCursor cursor(spans); !cursor.is_at_end();) {
    const auto words = cursor.peek_bytes();
    const auto counts = load_unaligned<uint32_t>(&words[kBcfFixedSizeBytes - sizeof(uint32_t)]);
    const size_t sample_count = counts & 0xffffff;
    if (sample_count < min_sample_count) return {};
    sections.push_back({(2 * sizeof(uint32_t)) + load_unaligned<uint32_t>(words.data())});
    cursor.skip_bytes(sections.back().size_bytes);
    for (uint32_t field_index = 0; field_index < counts >> 24; ++field_index) {
      const auto prefix = cursor.peek_bytes();
      ByteReader reader(prefix);
      read_typed_integer(reader);
      const std::optional<FieldShape> shape = read_type_descriptor(reader);
      FIDELIS_CHECK(shape.has_value());
      const size_t prefix_size = prefix.size() - reader.get_remaining().size();
      const size_t cell_size = shape->get_cell_size();
      sections.push_back({prefix_size + (sample_count * cell_size), prefix_size, cell_size});
      cursor.skip_bytes(sections.back().size_bytes);
    }
  }
  return sections;
}

}  // namespace fidelis

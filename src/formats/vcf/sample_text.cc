#include "formats/vcf/sample_text.h"

#include <algorithm>

#include "formats/vcf/byte_vector.h"

namespace fidelis {
namespace {

/// Whether each cell is three characters, such as "0/1".
bool has_short_genotypes(const FieldCursor& field, size_t sample_count) {
  if (!field.is_genotype || field.shape != kDiploidShape) return false;
  uint8_t max_code = 0;
  for (const uint8_t code : ByteSpan(field.cells, 2 * sample_count))
    max_code = std::max(max_code, code);
  return max_code <= kMaxOneDigitCode;
}

uint8_t* write_short_genotypes(uint8_t* output, const uint8_t* codes, size_t sample_count) {
  constexpr size_t kStepSampleCount = sizeof(ByteVector) / 2;
  constexpr ByteVector kIsSecond = {0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1};
  size_t index = 0;
  for (; index + kStepSampleCount <= sample_count; index += kStepSampleCount) {
    const auto values = load_unaligned<ByteVector>(codes + (2 * index));
    const ByteVector digits = values < 2 ? ByteVector{} + '.' : (values >> 1) + '/';
    const ByteVector phases = (values & 1) != 0 ? ByteVector{} + '|' : ByteVector{} + '/';
    const ByteVector separators = kIsSecond != 0 ? phases : ByteVector{} + '\t';
    store_unaligned(output + (4 * index),
                    __builtin_shufflevector(separators, digits, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20,
                                            5, 21, 6, 22, 7, 23));
    store_unaligned(output + (4 * index) + sizeof(ByteVector),
                    __builtin_shufflevector(separators, digits, 8, 24, 9, 25, 10, 26, 11, 27, 12,
                                            28, 13, 29, 14, 30, 15, 31));
  }
  for (; index < sample_count; ++index) {
    store_unaligned(output + (4 * index),
                    get_diploid_text(codes[2 * index], codes[(2 * index) + 1]));
  }
  return output + (4 * sample_count);
}

/// Stores the words of one integer field, `stride` words apart from sample to sample.
template <typename T>
void look_up_words(const FieldCursor& field, size_t sample_count, uint8_t separator, size_t stride,
                   TextWord* __restrict words) {
  const TextWord* const table = get_integer_words<T>();
  const size_t cell_size = field.shape.get_cell_size();
  const uint8_t* values = field.cells;
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const TextWord word = table[load_unaligned<T>(values + (sample * cell_size))];
    words[sample * stride] = word == 0 ? make_text_word(separator, 1) : word ^ ',' ^ separator;
  }
  for (size_t index = 1; index < field.shape.value_count; ++index) {
    values += sizeof(T);
    for (size_t sample = 0; sample < sample_count; ++sample) {
      const TextWord word = table[load_unaligned<T>(values + (sample * cell_size))];
      // After the end of a vector, the previous word is empty or a lone separator.
      const bool has_ended = get_text_size(words[(sample * stride) + index - 1]) <= 1;
      words[(sample * stride) + index] = has_ended ? 0 : word;
    }
  }
}

}  // namespace

uint8_t* SampleTextWriter::write_samples(uint8_t* output, std::span<const FieldCursor> fields,
                                         size_t sample_count) {
  constexpr size_t kMinColumnSampleCount = 8;
  if (sample_count >= kMinColumnSampleCount) {
    if (fields.size() == 1 && has_short_genotypes(fields[0], sample_count)) {
      return write_short_genotypes(output, fields[0].cells, sample_count);
    }
    if (uint8_t* const end = write_words(output, fields, sample_count)) return end;
  }
  return write_cells(output, fields, sample_count);
}

uint8_t* SampleTextWriter::write_words(uint8_t* output, std::span<const FieldCursor> fields,
                                       size_t sample_count) {
  size_t stride = 0;
  for (const FieldCursor& field : fields) {
    const bool fits_words = field.is_genotype
                                ? stride == 0 && has_short_genotypes(field, sample_count)
                                : has_integer_words(field.shape);
    if (!fits_words) return nullptr;
    stride += field.is_genotype ? 1 : field.shape.value_count;
  }
  // The lookups go field by field, so that neither they nor the copies below have a branch.
  words_.resize(std::max(words_.size(), stride * sample_count));
  TextWord* words = words_.data();
  for (const FieldCursor& field : fields) {
    const uint8_t separator = words == words_.data() ? '\t' : ':';
    if (field.is_genotype) {
      write_short_genotypes(output, field.cells, sample_count);
      for (size_t sample = 0; sample < sample_count; ++sample) {
        words[sample * stride] = make_text_word(load_unaligned<uint32_t>(output + (4 * sample)), 4);
      }
    } else if (field.shape.type == ValueType::kInt8) {
      look_up_words<uint8_t>(field, sample_count, separator, stride, words);
    } else {
      look_up_words<uint16_t>(field, sample_count, separator, stride, words);
    }
    words += field.is_genotype ? 1 : field.shape.value_count;
  }
  for (const TextWord word : std::span(words_).first(stride * sample_count)) {
    store_unaligned(output, word);
    output += get_text_size(word);
  }
  return output;
}

uint8_t* SampleTextWriter::write_cells(uint8_t* output, std::span<const FieldCursor> fields,
                                       size_t sample_count) const {
  // A local copy stays in registers, although the byte stores may alias the member.
  const ValueTextWriter writer = value_writer_;
  for (size_t sample = 0; sample < sample_count; ++sample) {
    uint8_t separator = '\t';
    for (const FieldCursor& field : fields) {
      const uint8_t* const cell = field.cells + (sample * field.shape.get_cell_size());
      output = field.is_genotype ? write_genotype(output, separator, field.shape, cell)
                                 : writer.write_vector(output, separator, field.shape, cell);
      separator = ':';
    }
  }
  return output;
}

}  // namespace fidelis

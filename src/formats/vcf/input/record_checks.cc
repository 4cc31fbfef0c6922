#include "formats/vcf/input/record_checks.h"

#include <fmt/format.h>

#include <algorithm>

namespace fidelis {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

/// Has no early exit, so that it vectorizes.
bool has_delimiter(std::string_view text, char separator) {
  uint8_t is_found = 0;
  for (const char character : text) {
    is_found |=
        character == '\t' || character == '\n' || character == '\r' || character == separator;
  }
  return is_found != 0;
}

Error make_delimiter_error(std::string_view name, std::string_view text, char separator) {
  const char character = text[text.find_first_of(std::string{'\t', '\n', '\r', separator})];
  return make_error(ErrorCode::kInvalidArgument,
                    "{} contains the delimiter {:?}, which VCF writes as %{:02X}", name, character,
                    static_cast<int>(character));
}

}  // namespace

Status check_identifier(std::string_view text) {
  if (has_delimiter(text, '\t')) return make_delimiter_error("ID", text, '\t');
  if (!text.starts_with('"') || !text.ends_with('"')) return {};
  return make_error(ErrorCode::kInvalidArgument, "ID {:.60} is quoted; VCF columns have no quotes",
                    text);
}

Status check_allele(std::string_view text, size_t allele_index) {
  const std::string_view name = allele_index == 0 ? "REF" : "ALT";
  if (text.empty()) return make_error(ErrorCode::kInvalidArgument, "{} has an empty allele", name);
  if (has_delimiter(text, ',')) return make_delimiter_error(name, text, ',');
  const bool is_symbolic = text.starts_with('<') && text.ends_with('>');
  if (is_symbolic || (text.find('"') == kNotFound && text.find(' ') == kNotFound)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the {} allele '{:.60}' contains a quote or a space", name, text);
}

Status check_key_values(NameKind kind, const HeaderKey& key, const TypedValue& values) {
  const bool is_info = kind == NameKind::kInfo;
  const auto format_name = [&] { return (is_info ? "INFO/" : "FORMAT/") + key.name; };
  const bool is_text = values.shape.type == ValueType::kChar;
  const char separator = is_info ? ';' : ':';
  if (is_text && has_delimiter(view_as_text(values.data), separator)) {
    return make_delimiter_error(format_name(), view_as_text(values.data), separator);
  }
  const std::string_view type = is_text ? "String" : values.is_integer() ? "Integer" : "Float";
  // Writers differ in the value that they store for a Flag.
  if (values.data.empty() || key.type == type || key.type == "Flag" ||
      (is_text && key.type == "Character"))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} holds {} values, but the header declares Type={}", format_name(), type,
                    key.type);
}

Status check_genotypes(FieldShape shape, ByteSpan calls, uint32_t allele_count) {
  const TypedValue codes{shape, calls};
  if (calls.empty()) return {};
  if (!codes.is_integer()) {
    return make_error(ErrorCode::kInvalidArgument, "FORMAT/GT does not hold genotypes");
  }
  // The specification's own test files call allele 1 where ALT is ".".
  const auto max_code = static_cast<int32_t>((2 * std::max(allele_count, 2U)) + 1);
  if (shape.type == ValueType::kInt8) {
    uint8_t max_byte = 0;
    for (const uint8_t byte : calls)
      max_byte = std::max<uint8_t>(max_byte, (byte & 0xfe) == 0x80 ? 0 : byte);
    if (max_byte <= std::min(max_code, INT8_MAX)) return {};
  }
  for (size_t sample = 0; sample < calls.size() / shape.get_cell_size(); ++sample) {
    for (size_t index = 0; index < shape.value_count; ++index) {
      const int32_t code = codes.get_integer((sample * shape.value_count) + index);
      if (code == kEndOfVectorInt32) break;
      if (code == kMissingInt32 || (code >= 0 && code <= max_code)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the GT of sample {} calls allele {}, but ALT lists only {}", sample + 1,
                        (code >> 1) - 1, allele_count - 1);
    }
  }
  return {};
}

}  // namespace fidelis

#include "matrix/value_list.h"

#include <charconv>
#include <cstring>

#include "base/text.h"

namespace fidelis {
namespace {

/// The end of a vector is the next bit pattern.
uint32_t get_missing_word(ValueType type) {
  return type == ValueType::kFloat ? 0x7f800001 : static_cast<uint32_t>(kMissingInt32);
}

std::string format_word(uint32_t word) {
  return {reinterpret_cast<const char*>(&word), sizeof(word)};
}

std::string join_elements(const ValueList& list, ValueType type) {
  const bool is_text = type == ValueType::kChar;
  const std::string missing = is_text ? "." : format_word(get_missing_word(type));
  std::string bytes = list.empty() ? missing : "";
  for (const std::string& element : list) {
    if (is_text && !bytes.empty()) bytes += ',';
    bytes += element.empty() ? missing : element;
  }
  return bytes;
}

}  // namespace

ValueList read_value_list(const TypedValue& value) {
  ValueList list;
  const ValueType type = value.shape.type;
  if (type == ValueType::kChar) {
    const std::string_view text = view_as_text(value.data);
    for (const std::string_view part : split_text(text.substr(0, text.find('\0')), ',')) {
      list.emplace_back(part == "." ? "" : part);
    }
  } else if (type != ValueType::kAbsent) {
    for (size_t index = 0; index < value.shape.value_count; ++index) {
      const uint32_t word = type == ValueType::kFloat
                                ? load_unaligned<uint32_t>(&value.data[index * sizeof(float)])
                                : static_cast<uint32_t>(value.get_integer(index));
      if (word == get_missing_word(type) + 1) break;
      list.push_back(word == get_missing_word(type) ? "" : format_word(word));
    }
  }
  if (list.size() == 1 && list[0].empty()) list.clear();
  return list;
}

FieldCells write_value_lists(std::span<const ValueList> lists, ValueType type,
                             ScratchArena& arena) {
  type = std::max(type, ValueType::kInt32);
  std::vector<std::string> cells;
  size_t cell_size = 0;
  for (const ValueList& list : lists) {
    cell_size = std::max(cell_size, cells.emplace_back(join_elements(list, type)).size());
  }
  const std::string padding =
      type == ValueType::kChar ? std::string(1, '\0') : format_word(get_missing_word(type) + 1);
  uint8_t* const output = arena.allocate_bytes(cells.size() * cell_size);
  for (size_t index = 0; index < cells.size(); ++index) {
    while (cells[index].size() < cell_size) cells[index] += padding;
    std::ranges::copy(cells[index], output + (index * cell_size));
  }
  return {{type, static_cast<uint32_t>(cell_size / padding.size())}, output};
}

std::optional<uint32_t> parse_index(std::string_view element, ValueType type) {
  int32_t index = -1;
  if (type == ValueType::kChar) {
    if (std::from_chars(element.begin(), element.end(), index).ptr != element.end()) index = -1;
  } else if (type != ValueType::kFloat && element.size() == sizeof(index)) {
    std::memcpy(&index, element.data(), element.size());
  }
  if (index < 0) return std::nullopt;
  return index;
}

std::string format_index(uint32_t index, ValueType type) {
  return type == ValueType::kChar ? std::to_string(index) : format_word(index);
}

}  // namespace fidelis

#include "codec/field/dictionary_coder.h"

namespace fidelis::codec {
namespace {

/// An entry's code is its size, or -1 - n if it equals entry n of the preceding dictionary.
struct DictionaryColumns {
  std::vector<int32_t> entry_counts;
  std::vector<int32_t> entry_codes;
  std::vector<int32_t> entry_bytes;
};

DictionaryColumns list_entries(std::span<const Dictionary> dictionaries) {
  DictionaryColumns columns;
  std::span<const ByteSpan> previous;
  for (const Dictionary& dictionary : dictionaries) {
    columns.entry_counts.push_back(static_cast<int32_t>(dictionary.size()));
    for (const ByteSpan entry : dictionary) {
      // Equal entries are views of the same cell.
      const auto known = std::ranges::find(previous, entry.data(), &ByteSpan::data);
      if (known != previous.end()) {
        columns.entry_codes.push_back(static_cast<int32_t>(-1 - (known - previous.begin())));
      } else {
        columns.entry_codes.push_back(static_cast<int32_t>(entry.size()));
        columns.entry_bytes.insert(columns.entry_bytes.end(), entry.begin(), entry.end());
      }
    }
    previous = dictionary;
  }
  return columns;
}

/// Returns false if a code is invalid.
bool resolve_entries(const int32_t* code, ByteSpan storage, std::span<Dictionary> dictionaries) {
  ByteReader reader(storage);
  std::span<const ByteSpan> previous;
  for (Dictionary& dictionary : dictionaries) {
    for (ByteSpan& entry : dictionary) {
      const size_t previous_index = -1 - *code;
      if (*code < 0 && previous_index >= previous.size()) return false;
      entry = *code < 0 ? previous[previous_index] : reader.read_bytes(*code);
      ++code;
    }
    previous = dictionary;
  }
  return true;
}

}  // namespace

void code_dictionaries(PlaneCoder& coder, size_t row_count, std::vector<Dictionary>& dictionaries,
                       Bytes& storage) {
  DictionaryColumns columns = list_entries(dictionaries);
  const auto code_column = [&](std::vector<int32_t>& column, size_t count) {
    column.resize(count);
    coder.code_site_column(column.data(), count);
  };
  int32_t is_shared = dictionaries.size() == 1;
  coder.code_parameter(is_shared);
  dictionaries.resize(is_shared != 0 ? 1 : row_count);
  code_column(columns.entry_counts, dictionaries.size());
  size_t entry_count = 0;
  for (size_t index = 0; index < dictionaries.size(); ++index) {
    dictionaries[index].resize(columns.entry_counts[index] &
                               (is_shared != 0 ? kMaxSharedEntryCount : kMaxRowEntryCount));
    entry_count += dictionaries[index].size();
  }
  code_column(columns.entry_codes, entry_count);
  size_t byte_count = 0;
  for (const int32_t code : columns.entry_codes) byte_count += std::max(code, 0);
  if (byte_count > kMaxEntryByteCount) return coder.set_failed();
  code_column(columns.entry_bytes, byte_count);
  if (coder.is_encoding()) return;
  storage.assign(columns.entry_bytes.begin(), columns.entry_bytes.end());
  if (!resolve_entries(columns.entry_codes.data(), storage, dictionaries)) coder.set_failed();
}

}  // namespace fidelis::codec

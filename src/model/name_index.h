#pragma once

#include <iterator>
#include <string_view>
#include <unordered_map>
#include <unordered_set>

/// Hashed lookups in the lists of a header, which can have millions of entries. Each result refers
/// to its argument.
namespace fidelis {

using NameSet = std::unordered_set<std::string_view>;

inline NameSet make_name_set(const auto& names) { return {names.begin(), names.end()}; }

/// Maps each name() to the first of `entries` that has it.
inline auto index_by_name(const auto& entries) {
  std::unordered_map<std::string_view, decltype(&*entries.begin())> index(std::size(entries));
  for (const auto& entry : entries) index.emplace(entry.name(), &entry);
  return index;
}

}  // namespace fidelis

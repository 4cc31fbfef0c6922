#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace fidelis {

/// Finds the first candidate with the least edit distance to a mistyped name, among those within 2
/// edits. Case and a "chr" prefix do not count as differences. A candidate costs time linear in its
/// length and no allocation. The name and the candidates must outlive the finder.
class NearMatchFinder {
 public:
  explicit NearMatchFinder(std::string_view name);

  void add_candidate(std::string_view candidate);

  /// Returns `; did you mean "X"?`, or "" when no candidate is near.
  std::string format_suggestion() const;

 private:
  std::string_view name_;
  /// A better candidate is within this many edits.
  int max_edit_count_;
  std::optional<std::string_view> best_candidate_;
};

}  // namespace fidelis

#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

namespace fidelis {

using MachineSet = std::set<std::string>;

/// Which machines can fail together. A machine without a label is a rack of its own.
class Topology {
 public:
  /// Replaces the label of `machine`. An empty `rack` removes it. Another spelling of a present
  /// label (normalize_rack_label()) is taken for that label.
  void set_rack(const std::string& machine, std::string rack);

  /// Returns the label of `machine`, or an empty view. It is valid until the next set_rack().
  std::string_view get_rack(std::string_view machine) const;
  /// The machines with a label, by label.
  const std::map<std::string, MachineSet>& get_racks() const { return machines_by_rack_; }
  /// True for one machine, and for two with the same label.
  bool is_same_rack(std::string_view first_machine, std::string_view second_machine) const;

  bool operator==(const Topology&) const = default;

 private:
  std::map<std::string, std::string, std::less<>> racks_by_machine_;
  std::map<std::string, MachineSet> machines_by_rack_;
  /// The keys of `machines_by_rack_`, by their normal form.
  std::map<std::string, std::string> spellings_;
};

}  // namespace fidelis

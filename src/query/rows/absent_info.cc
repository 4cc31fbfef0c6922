#include "query/rows/absent_info.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "query/plan/scan_client.h"

namespace fidelis {
namespace {

/// Returns those of kComputedInfoKeyNames that the options include and the output does not define.
std::vector<std::string_view> list_omitted_computed_keys(const ViewPlan& plan) {
  std::vector<std::string_view> names;
  std::ranges::copy_if(kComputedInfoKeyNames, std::back_inserter(names),
                       [&](std::string_view name) { return plan.options.includes_info_key(name); });
  for (const HeaderLine& line : plan.header.lines) {
    if (names.empty()) break;
    if (line.get_kind() == "INFO") std::erase(names, line.find_attribute("ID"));
  }
  return names;
}

}  // namespace

Status check_view_info_keys(const ScanSnapshot& snapshot, const ViewOptions& options) {
  std::vector<std::string> names = options.info_key_names.value_or(std::vector<std::string>());
  std::erase_if(names, [](const std::string& name) {
    return std::ranges::count(kRequiredInfoKeyNames, name) > 0 ||
           std::ranges::count(kComputedInfoKeyNames, name) > 0;
  });
  return check_info_key_names(snapshot, names);
}

Result<bool> lacks_named_computed_key(const ScanSnapshot& snapshot, const ViewPlan& plan) {
  if (!plan.options.info_key_names || snapshot.batches.empty()) return false;
  const std::vector<std::string_view> names = list_omitted_computed_keys(plan);
  if (names.empty()) return false;
  const auto has_genotypes = [](const BatchRules& batch) {
    return batch.schema.fields.has_genotypes();
  };
  if (std::ranges::any_of(plan.matrix->batches, has_genotypes)) return true;
  return make_error(ErrorCode::kInvalidArgument,
                    "INFO key \"{}\" is computed from GT, which no selected batch defines; do not "
                    "name the key, or select all samples of one batch that stores it",
                    names[0]);
}

std::vector<std::string> describe_omitted_info_keys(const ScanSnapshot& snapshot,
                                                    const ViewPlan& plan) {
  if (!plan.options.includes_info || plan.options.info_key_names) return {};
  const std::vector<std::string_view> computed_names = list_omitted_computed_keys(plan);
  std::set<std::string_view> hidden_names;
  std::set<std::string_view> count_names;
  std::vector<std::string_view> batch_names;
  for (const ScanBatch& batch : snapshot.batches) {
    const auto& hidden_keys = batch.manifest->hidden_info_keys();
    hidden_names.insert(hidden_keys.begin(), hidden_keys.end());
    if (!hidden_keys.empty()) batch_names.push_back(batch.manifest->batch_name());
    for (const proto::KeyDefinition& key : batch.manifest->info_keys()) {
      if (std::ranges::count(computed_names, key.name()) > 0) count_names.insert(key.name());
    }
  }
  std::vector<std::string> warnings;
  if (!hidden_names.empty()) {
    warnings.push_back(fmt::format(
        "a withdrawal has hidden the INFO keys {} of batch \"{}\"{}", fmt::join(hidden_names, ","),
        batch_names[0],
        batch_names.size() > 1 ? fmt::format(" and {} more", batch_names.size() - 1) : ""));
  }
  if (!count_names.empty()) {
    warnings.push_back(fmt::format(
        "the INFO keys {} are omitted, because the stored values do not describe this selection; "
        "name them in --info to compute them from GT",
        fmt::join(count_names, ",")));
  }
  return warnings;
}

}  // namespace fidelis

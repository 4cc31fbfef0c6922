#include "query/selection/sample_file.h"

#include <algorithm>
#include <unordered_set>

#include "executor/catalog_queries.h"

namespace fidelis {
namespace {

/// Returns the first of `names` that a sample has.
Result<std::optional<std::string>> find_stored_name(Session& session,
                                                    std::span<const std::string> names,
                                                    const std::string& freeze_name = "") {
  if (names.empty()) return std::nullopt;
  const std::vector<size_t> unknown_indexes =
      FIDELIS_TRY(find_unknown_samples(session, names, {}, freeze_name));
  size_t index = 0;
  while (index < unknown_indexes.size() && unknown_indexes[index] == index) ++index;
  if (index == names.size()) return std::nullopt;
  return std::optional(names[index]);
}

/// Takes the samples from the IID column if the other reading names no sample, and this one does.
Status resolve_plink_identifiers(Session& session, SampleList& table) {
  if (table.plink_identifiers.empty() || FIDELIS_TRY(find_stored_name(session, table.names)))
    return {};
  // A list of withdrawn samples may have their relatives in its second column.
  const Status former_status = check_excluded_samples(session, std::span(table.names).first(1));
  if (!former_status.has_code(ErrorCode::kNotFound)) return former_status;
  std::vector<std::string> names;
  names.reserve(table.names.size());
  for (const PlinkIdentifier& row : table.plink_identifiers) names.push_back(row.individual_id);
  if (!FIDELIS_TRY(find_stored_name(session, names))) return {};
  table.names = std::move(names);
  table.ignored_names.clear();
  std::unordered_set<std::string_view> seen_names(table.names.begin(), table.names.end());
  for (const PlinkIdentifier& row : table.plink_identifiers) {
    table.pedigrees.push_back({row.family_id, row.sex});
    if (seen_names.insert(row.family_id).second) table.ignored_names.push_back(row.family_id);
  }
  return {};
}

Status resolve_names(Session& session, const std::filesystem::path& path,
                     const std::string& freeze_name, SampleList& table) {
  if (table.names.empty())
    return make_error(ErrorCode::kInvalidArgument, "the sample list is empty");
  FIDELIS_TRY(resolve_plink_identifiers(session, table));
  const auto name = FIDELIS_TRY(find_stored_name(session, table.ignored_names, freeze_name));
  if (!name) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} is ambiguous: \"{}\" is a sample, but reads as a header, a title or another column; "
      "start the file with a header row that names every column, and calls that of the samples "
      "\"sample_id\"",
      path.string(), *name);
}

/// A family may have the name of one member, whom a row with a withdrawn relative must not erase.
Status check_no_withdrawn_individual(Session& session, const std::filesystem::path& path,
                                     std::span<const std::string> other_names) {
  for (const std::string& name : other_names) {
    const Status status = check_excluded_samples(session, std::span(&name, 1));
    if (status.has_code(ErrorCode::kNotFound)) continue;
    FIDELIS_TRY(status);
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is ambiguous: \"{}\" in another column is a withdrawn sample; start the "
                      "file with a header row such as \"FID IID\" or \"sample_id relative\"",
                      path.string(), name);
  }
  return {};
}

}  // namespace

Result<SampleList> load_sample_table(Session& session, const std::filesystem::path& path,
                                     SampleColumns columns, const std::string& freeze_name,
                                     const std::string& group_column) {
  SampleList table = FIDELIS_TRY(read_sample_table(path, columns, group_column));
  FIDELIS_TRY(resolve_names(session, path, freeze_name, table));
  return table;
}

Result<std::vector<std::string>> load_withdrawal_list(Session& session,
                                                      const std::filesystem::path& path) {
  SampleList table = FIDELIS_TRY(read_sample_table(path, SampleColumns::kName));
  // Another FID may be the name of a person who is not in the store, beside a relative who is.
  const auto has_family = [](const PlinkIdentifier& row) {
    return row.family_id != "0" && row.family_id != row.individual_id;
  };
  const bool may_have_families = std::ranges::any_of(table.plink_identifiers, has_family);
  if (may_have_families) table.plink_identifiers.clear();
  FIDELIS_TRY(resolve_names(session, path, /*freeze_name=*/"", table));
  if (may_have_families)
    FIDELIS_TRY(check_no_withdrawn_individual(session, path, table.ignored_names));
  if (table.has_unterminated_row) {
    // Only a coordinator knows the names of withdrawn samples.
    proto::WithdrawRequest request;
    request.set_is_dry_run(true);
    request.set_allows_reused_names(true);
    request.add_sample_names(table.names.back());
    request.set_unterminated_name(table.names.back());
    FIDELIS_TRY(session.call_coordinator<proto::WithdrawResponse>(request));
  }
  return std::move(table.names);
}

}  // namespace fidelis

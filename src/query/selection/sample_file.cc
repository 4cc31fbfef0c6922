#include "query/selection/sample_file.h"

#include "base/stream_path.h"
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

Status check_names(Session& session, const std::filesystem::path& path,
                   const std::string& freeze_name, const SampleList& table) {
  if (table.names.empty())
    return make_error(ErrorCode::kInvalidArgument, "the sample list is empty");
  if (const auto name = FIDELIS_TRY(find_stored_name(session, table.ignored_names, freeze_name))) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is ambiguous: \"{}\" is a sample, but reads as a header, a title or another column; "
        "start the file with a header row that names every column, and calls that of the samples "
        "\"sample_id\" or \"IID\"",
        path.string(), *name);
  }
  if (const auto name = FIDELIS_TRY(find_stored_name(session, table.second_words, freeze_name));
      name && !FIDELIS_TRY(find_stored_name(session, table.names, freeze_name))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is ambiguous: each line reads as one name, but its second word, such as "
                      "\"{}\", may be the sample; start the file with the header row \"FID IID\"",
                      path.string(), *name);
  }
  return {};
}

}  // namespace

Result<SampleList> load_sample_table(Session& session, const std::filesystem::path& path,
                                     SampleColumns columns, const std::string& freeze_name,
                                     const std::string& group_column) {
  SampleList table = FIDELIS_TRY(read_sample_table(path, columns, group_column));
  FIDELIS_TRY(check_names(session, path, freeze_name, table));
  return table;
}

Result<std::vector<std::string>> load_withdrawal_list(Session& session,
                                                      const std::filesystem::path& path,
                                                      bool is_unattended) {
  if (is_unattended && is_stream_path(path)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is a pipe or another stream, whose end does not show whether its producer "
        "failed; nothing was withdrawn. With --yes, write the list to a file first",
        path == "-" ? "stdin" : path.string());
  }
  SampleList table = FIDELIS_TRY(read_sample_table(path, SampleColumns::kCertainName));
  if (is_unattended && table.has_unterminated_row) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} may be truncated: its last line, with the sample \"{}\", has no "
                      "terminator; nothing was withdrawn. Add one if the line is complete",
                      path.string(), table.names.back());
  }
  FIDELIS_TRY(check_names(session, path, /*freeze_name=*/"", table));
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

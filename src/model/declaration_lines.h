#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "model/header_line.h"
#include "model/region_set.h"
#include "proto/manifest.pb.h"

/// The header lines in which an export records its batch's --unlisted and --callable
/// (docs/data-management.md).
namespace fidelis {

struct RecordedDeclaration {
  /// Has only the unlisted policy and the callable ranges.
  proto::Manifest manifest;
  /// Of the exported batch.
  uint64_t site_count = 0;
  /// The batch has callable ranges, which the header does not list.
  bool omits_ranges = false;
};

/// Returns "missing" or "reference", and "" for an undeclared batch.
std::string_view get_policy_name(proto::UnlistedPolicy policy);

void add_callable_ranges(const RegionSet& regions, proto::Manifest& manifest);
size_t count_callable_ranges(const proto::Manifest& manifest);

/// Returns no line for an undeclared batch. Unless `is_whole_batch`, the lines only show what an
/// ingest must not widen, and omit the ranges.
std::vector<HeaderLine> format_declaration_lines(const proto::Manifest& manifest,
                                                 bool is_whole_batch);

/// Removes those lines from `header_text`, each of whose lines ends with '\n', and returns them.
std::string extract_declaration_lines(std::string& header_text);

/// Parses the result of extract_declaration_lines(). Errors: kInvalidArgument.
Result<RecordedDeclaration> parse_declaration_lines(std::string_view text);

}  // namespace fidelis

#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "model/header_line.h"
#include "model/region_set.h"
#include "proto/manifest.pb.h"

/// The header lines in which an export records its batch's --unlisted and --callable
/// (docs/reference/data-management.md).
namespace fidelis {

struct RecordedDeclaration {
  /// Has only the unlisted policy and the callable ranges.
  proto::Manifest manifest;
  /// Of the exported batch.
  uint64_t site_count = 0;
  /// compute_callable_digest() of each exported batch whose ranges the header does not list.
  std::vector<std::string> omitted_range_digests;
};

/// Returns "missing" or "reference", and "" for an undeclared batch.
std::string_view get_policy_name(proto::UnlistedPolicy policy);

void add_callable_ranges(const RegionSet& regions, proto::Manifest& manifest);
size_t count_callable_ranges(const proto::Manifest& manifest);
/// Returns hexadecimal digits that do not depend on the order of the contigs.
std::string compute_callable_digest(const proto::Manifest& manifest);

/// Returns no line for an undeclared batch. Unless `is_whole_batch`, the lines only show what an
/// ingest must not widen, and have a digest instead of the ranges.
std::vector<HeaderLine> format_declaration_lines(const proto::Manifest& manifest,
                                                 bool is_whole_batch);
/// Returns the lines that show what an ingest must not widen in an export of several batches. They
/// declare a policy only if all have --unlisted missing, since a digest line leaves it undeclared.
std::vector<HeaderLine> format_joint_declaration_lines(
    std::span<const proto::Manifest* const> manifests);

/// Removes those lines from `header_text`, each of whose lines ends with '\n', and returns them.
std::string extract_declaration_lines(std::string& header_text);

/// Parses the result of extract_declaration_lines(). Errors: kInvalidArgument.
Result<RecordedDeclaration> parse_declaration_lines(std::string_view text);

}  // namespace fidelis

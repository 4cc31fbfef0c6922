#include "ingest/batch_declaration.h"

#include <algorithm>

#include "executor/catalog_queries.h"
#include "formats/tables/region_table.h"
#include "model/declaration_lines.h"
#include "query/selection/store_assembly.h"

namespace fidelis {
namespace {

/// Every client loads the ranges with the manifest.
constexpr size_t kMaxCallableRangeCount = 1'000'000;

/// Returns the first callable range of `declaration` that `recorded` does not contain, or "".
std::string find_added_range(const proto::Manifest& declaration, const proto::Manifest& recorded) {
  for (const proto::ContigRanges& ranges : declaration.callable_ranges()) {
    const auto found = std::ranges::find(recorded.callable_ranges(), ranges.contig(),
                                         &proto::ContigRanges::contig);
    std::span<const int64_t> bounds;
    if (found != recorded.callable_ranges().end())
      bounds = {found->bounds().data(), static_cast<size_t>(found->bounds_size())};
    for (int index = 0; index < ranges.bounds_size(); index += 2) {
      const size_t end_index =
          std::ranges::upper_bound(bounds, ranges.bounds(index)) - bounds.begin();
      if (end_index % 2 == 1 && ranges.bounds(index + 1) <= bounds[end_index]) continue;
      return fmt::format("{}:{}-{}", ranges.contig(), ranges.bounds(index) + 1,
                         ranges.bounds(index + 1));
    }
  }
  return "";
}

Status check_not_widened(const proto::Manifest& declaration, const RecordedDeclaration& header) {
  const proto::Manifest& recorded = header.manifest;
  if (declaration.unlisted_policy() != proto::UNLISTED_POLICY_REFERENCE) return {};
  const bool was_missing = recorded.unlisted_policy() == proto::UNLISTED_POLICY_MISSING;
  const bool omits_ranges = !header.omitted_range_digests.empty();
  if (!was_missing && !omits_ranges && recorded.callable_ranges().empty()) return {};
  const std::string_view remedy = omits_ranges && !was_missing ? "Pass that batch's --callable"
                                                               : "Omit --unlisted and --callable";
  std::string difference;
  if (was_missing) {
    difference = "--unlisted missing, which --unlisted reference would widen";
  } else if (declaration.callable_ranges().empty()) {
    difference = "--callable, which --unlisted reference alone would widen to every position";
  } else if (omits_ranges) {
    // A digest cannot show that other ranges are a subset.
    const auto& digests = header.omitted_range_digests;
    if (std::ranges::count(digests, compute_callable_digest(declaration)) == std::ssize(digests)) {
      return {};
    }
    difference = "other --callable regions, which any added position would widen";
  } else if (const std::string range = find_added_range(declaration, recorded); !range.empty()) {
    difference = fmt::format("--callable regions that {} would widen", range);
  } else {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the input was exported from a batch with {}. {} "
                    "to keep that declaration, or remove the header's ##fidelis_unlisted and "
                    "##fidelis_callable* lines with `bcftools reheader` to replace it",
                    difference, remedy);
}

}  // namespace

Result<BatchDeclaration> BatchDeclaration::read_options(const IngestOptions& options) {
  BatchDeclaration declaration;
  if (options.unlisted) {
    declaration.manifest_.set_unlisted_policy(options.unlisted == Unlisted::kReference
                                                  ? proto::UNLISTED_POLICY_REFERENCE
                                                  : proto::UNLISTED_POLICY_MISSING);
  }
  if (!options.callable_path) return declaration;
  if (options.unlisted != Unlisted::kReference) {
    return make_error(ErrorCode::kInvalidArgument, "--callable needs --unlisted reference");
  }
  FIDELIS_TRY(declaration.read_callable_ranges(*options.callable_path));
  return declaration;
}

Status BatchDeclaration::read_callable_ranges(const std::string& path) {
  RegionSet::RangesByContig ranges_by_contig;
  const auto add_interval = [&](const proto::Interval& interval) {
    ranges_by_contig[interval.contig()].push_back(
        {static_cast<int64_t>(interval.start()), static_cast<int64_t>(interval.end())});
  };
  callable_assembly_ =
      FIDELIS_TRY(visit_regions_file(path, RegionsFormat::kUsuallyBed, add_interval));
  add_callable_ranges(RegionSet(std::move(ranges_by_contig)), manifest_);
  const size_t range_count = count_callable_ranges(manifest_);
  if (range_count <= kMaxCallableRangeCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the callable regions have range_count={}, and the limit is {}", range_count,
                    kMaxCallableRangeCount);
}

Status BatchDeclaration::check_callable_assembly(const BatchHeader& header,
                                                 Session& session) const {
  if (callable_assembly_.is_empty()) return {};
  std::vector<proto::Contig> contigs;
  for (const HeaderContig& contig : header.get_contigs()) {
    contigs.emplace_back().set_name(contig.name);
    contigs.back().set_length(contig.length);
  }
  const Status status =
      check_store_assembly(session, callable_assembly_, std::move(contigs), header.format_text());
  if (status) return {};
  return status.get_error().add_context("the --callable file");
}

Status BatchDeclaration::apply_headers(const BatchReader& reader, Session& session) {
  FIDELIS_TRY(check_callable_assembly(reader.get_header(), session));
  const bool has_options = manifest_.unlisted_policy() != proto::UNLISTED_POLICY_UNDECLARED;
  if (!has_options && reader.get_declaration_texts().size() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the files differ in their ##fidelis_unlisted or ##fidelis_callable header "
                      "lines; pass --unlisted");
  }
  for (const std::string& text : reader.get_declaration_texts()) {
    RecordedDeclaration recorded = FIDELIS_TRY(parse_declaration_lines(text));
    if (has_options) {
      FIDELIS_TRY(check_not_widened(manifest_, recorded));
      continue;
    }
    // Without its ranges, the batch stays undeclared.
    if (!recorded.omitted_range_digests.empty()) continue;
    manifest_ = std::move(recorded.manifest);
    if (manifest_.unlisted_policy() == proto::UNLISTED_POLICY_REFERENCE)
      expected_site_count_ = recorded.site_count;
  }
  return {};
}

Status BatchDeclaration::check_site_count(uint64_t site_count) const {
  if (!expected_site_count_ || expected_site_count_ == site_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the header records --unlisted reference for site_count={}, but the input has "
                    "site_count={}, and a removed site would read as reference; pass --unlisted "
                    "missing, or --unlisted reference and any --callable if no carrier was removed",
                    *expected_site_count_, site_count);
}

}  // namespace fidelis

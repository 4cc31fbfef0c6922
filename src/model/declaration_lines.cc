#include "model/declaration_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "base/digest.h"
#include "base/text.h"

namespace fidelis {
namespace {

constexpr std::string_view kUnlistedPrefix = "##fidelis_unlisted=";
constexpr std::string_view kSiteCountPrefix = "##fidelis_site_count=";
constexpr std::string_view kCallablePrefix = "##fidelis_callable=";
constexpr std::string_view kCallableDigestPrefix = "##fidelis_callable_digest=";
/// plink2 2.00a3.5 cannot import a BCF file with several header lines of 20,000 ranges.
constexpr int kMaxBoundsPerLine = 2 * 1000;

template <typename Number>
bool parse_number(std::string_view text, Number& number) {
  return std::from_chars(text.begin(), text.end(), number) ==
         std::from_chars_result{text.end(), std::errc()};
}

/// `text` is such as "chr1:101-200,301-400".
bool parse_ranges(std::string_view text, RegionSet::RangesByContig& ranges_by_contig) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return false;
  std::vector<PositionRange>& ranges = ranges_by_contig[std::string(text.substr(0, colon))];
  for (const std::string_view range_text : split_text(text.substr(colon + 1), ',')) {
    const std::vector<std::string_view> positions = split_text(range_text, '-');
    PositionRange range;
    if (positions.size() != 2 || !parse_number(positions[0], range.start) ||
        !parse_number(positions[1], range.end) || range.end < range.start) {
      return false;
    }
    ranges.push_back({range.start - 1, range.end});
  }
  return true;
}

/// The merged header of two exports has the ranges of each.
Status check_disjoint_ranges(RegionSet::RangesByContig& ranges_by_contig) {
  for (auto& [contig, ranges] : ranges_by_contig) {
    std::ranges::sort(ranges, {}, &PositionRange::start);
    for (size_t index = 1; index < ranges.size(); ++index) {
      if (ranges[index].start >= ranges[index - 1].end) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the header's ##fidelis_callable ranges overlap at {}:{}, so they are not "
                        "those of one batch",
                        contig, ranges[index].start + 1);
    }
  }
  return {};
}

bool parse_policy(std::string_view text, proto::Manifest& manifest) {
  for (const auto policy : {proto::UNLISTED_POLICY_MISSING, proto::UNLISTED_POLICY_REFERENCE}) {
    if (manifest.unlisted_policy() == proto::UNLISTED_POLICY_UNDECLARED &&
        text == get_policy_name(policy)) {
      manifest.set_unlisted_policy(policy);
    }
  }
  return text == get_policy_name(manifest.unlisted_policy());
}

HeaderLine format_callable_digest_line(const proto::Manifest& manifest) {
  return {fmt::format("{}{}", kCallableDigestPrefix, compute_callable_digest(manifest))};
}

HeaderLine format_policy_line(proto::UnlistedPolicy policy) {
  return {fmt::format("{}{}", kUnlistedPrefix, get_policy_name(policy))};
}

}  // namespace

std::string_view get_policy_name(proto::UnlistedPolicy policy) {
  if (policy == proto::UNLISTED_POLICY_REFERENCE) return "reference";
  return policy == proto::UNLISTED_POLICY_MISSING ? "missing" : "";
}

void add_callable_ranges(const RegionSet& regions, proto::Manifest& manifest) {
  for (const auto& [contig, ranges] : regions.get_contigs()) {
    proto::ContigRanges& added = *manifest.add_callable_ranges();
    added.set_contig(contig);
    for (const PositionRange& range : ranges) {
      added.add_bounds(range.start);
      added.add_bounds(range.end);
    }
  }
}

size_t count_callable_ranges(const proto::Manifest& manifest) {
  size_t range_count = 0;
  for (const auto& ranges : manifest.callable_ranges()) range_count += ranges.bounds_size() / 2;
  return range_count;
}

std::string compute_callable_digest(const proto::Manifest& manifest) {
  std::map<std::string_view, Digest> digests_by_contig;
  for (const proto::ContigRanges& ranges : manifest.callable_ranges()) {
    digests_by_contig[ranges.contig()] =
        compute_digest({reinterpret_cast<const uint8_t*>(ranges.bounds().data()),
                        ranges.bounds_size() * sizeof(int64_t)});
  }
  std::string text;
  for (const auto& [contig, digest] : digests_by_contig) {
    fmt::format_to(std::back_inserter(text), "{}\t{}\n", contig, digest.format_hex());
  }
  return compute_digest(view_as_bytes(text)).format_hex();
}

std::vector<HeaderLine> format_declaration_lines(const proto::Manifest& manifest,
                                                 bool is_whole_batch) {
  if (manifest.unlisted_policy() == proto::UNLISTED_POLICY_UNDECLARED) return {};
  const HeaderLine policy_line = format_policy_line(manifest.unlisted_policy());
  if (!is_whole_batch) {
    if (manifest.unlisted_policy() == proto::UNLISTED_POLICY_MISSING) return {policy_line};
    if (manifest.callable_ranges().empty()) return {};
    return {policy_line, format_callable_digest_line(manifest)};
  }
  uint64_t site_count = 0;
  for (const proto::SiteGroup& group : manifest.site_groups()) site_count += group.site_count();
  std::vector<HeaderLine> lines = {policy_line,
                                   {fmt::format("{}{}", kSiteCountPrefix, site_count)}};
  for (const proto::ContigRanges& ranges : manifest.callable_ranges()) {
    for (int index = 0; index + 1 < ranges.bounds_size(); index += 2) {
      const bool starts_line = index % kMaxBoundsPerLine == 0;
      if (starts_line) lines.push_back({fmt::format("{}{}", kCallablePrefix, ranges.contig())});
      fmt::format_to(std::back_inserter(lines.back().text), "{}{}-{}", starts_line ? ':' : ',',
                     std::max<int64_t>(ranges.bounds(index), 0) + 1, ranges.bounds(index + 1));
    }
  }
  return lines;
}

std::vector<HeaderLine> format_joint_declaration_lines(
    std::span<const proto::Manifest* const> manifests) {
  const auto has_fixed_sites = [](const proto::Manifest* manifest) {
    return manifest->unlisted_policy() == proto::UNLISTED_POLICY_MISSING;
  };
  const bool records_policy = std::ranges::any_of(manifests, has_fixed_sites);
  std::vector<HeaderLine> lines;
  if (records_policy) lines.push_back(format_policy_line(proto::UNLISTED_POLICY_MISSING));
  for (const proto::Manifest* manifest : manifests) {
    if (has_fixed_sites(manifest) || (manifest->callable_ranges().empty() && !records_policy)) {
      continue;
    }
    HeaderLine line = format_callable_digest_line(*manifest);
    if (std::ranges::count(lines, line.text, &HeaderLine::text) == 0) {
      lines.push_back(std::move(line));
    }
  }
  return lines;
}

std::string extract_declaration_lines(std::string& header_text) {
  std::string extracted_text;
  std::string remaining_text;
  for (const std::string_view line : split_text(header_text, '\n')) {
    const bool is_extracted =
        line.starts_with(kUnlistedPrefix) || line.starts_with(kSiteCountPrefix) ||
        line.starts_with(kCallablePrefix) || line.starts_with(kCallableDigestPrefix);
    if (!line.empty()) (is_extracted ? extracted_text : remaining_text).append(line) += '\n';
  }
  header_text = std::move(remaining_text);
  return extracted_text;
}

Result<RecordedDeclaration> parse_declaration_lines(std::string_view text) {
  RecordedDeclaration declaration;
  RegionSet::RangesByContig ranges;
  for (const std::string_view line : split_text(text, '\n')) {
    const std::string_view value = line.substr(line.find('=') + 1);
    if (line.starts_with(kCallableDigestPrefix)) {
      declaration.omitted_range_digests.emplace_back(value);
      continue;
    }
    if (line.empty() ||
        (line.starts_with(kUnlistedPrefix) && parse_policy(value, declaration.manifest)) ||
        (line.starts_with(kSiteCountPrefix) && parse_number(value, declaration.site_count)) ||
        (line.starts_with(kCallablePrefix) && parse_ranges(value, ranges))) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "the header line \"{:.60}\" is invalid, or contradicts an earlier one", line);
  }
  FIDELIS_TRY(check_disjoint_ranges(ranges));
  if (declaration.manifest.unlisted_policy() == proto::UNLISTED_POLICY_REFERENCE)
    add_callable_ranges(RegionSet(std::move(ranges)), declaration.manifest);
  return declaration;
}

}  // namespace fidelis

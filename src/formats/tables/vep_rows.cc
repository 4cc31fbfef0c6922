#include "formats/tables/vep_rows.h"

#include "formats/tables/region_text.h"

namespace fidelis {
namespace {

constexpr size_t kNotFound = std::string_view::npos;
/// Bounds the pattern of a deletion for which VEP gives only the span.
constexpr uint64_t kMaxSpanLength = 1'000'000;

/// Returns VEP's spelling of REF, or "" if the row lacks it.
std::string_view find_reference(const TableRow& row, const VariantColumns& columns) {
  std::string_view reference = row.get_cell(columns.reference);
  // A record without an ID is named as in "1_100_A/G".
  const std::string_view name = row.get_cell(columns.uploaded);
  if (const size_t end = name.find('/'); reference.empty() && end != kNotFound)
    reference = name.substr(0, end).substr(name.rfind('_', end) + 1);
  return reference == "-" || is_base_sequence(reference) ? reference : "";
}

/// --most_severe and --summary write "-" for the allele and the feature of every row.
bool states_allele(const TableRow& row, const VariantColumns& columns) {
  return row.get_cell(columns.allele) != "-" ||
         (columns.feature != kNoColumn && row.get_cell(columns.feature) != "-");
}

}  // namespace

// VEP omits the padding base of an indel, and gives an insertion the two adjacent bases as its
// location. It has a row per transcript.
Result<std::vector<VariantPattern>> VepRows::parse_row(const TableRow& row,
                                                       const VariantColumns& columns) {
  const std::string_view allele = row.get_cell(columns.allele);
  const std::string_view location = row.get_cell(columns.location);
  const std::string_view name = row.get_cell(columns.uploaded);
  const std::string_view reference = find_reference(row, columns);
  has_stated_allele_ = has_stated_allele_ || states_allele(row, columns);
  is_all_deletions_ = is_all_deletions_ && name.ends_with("/-");
  std::string key = fmt::format("{} {} {} {}", name, location, reference, allele);
  if (key == last_key_) return std::vector<VariantPattern>();
  last_key_ = std::move(key);
  const proto::Interval span = FIDELIS_TRY(parse_region(location));
  const uint64_t length = span.end() - span.start();
  if (length > kMaxSpanLength || span.end() > kMaxVariantPosition ||
      (allele != "-" && allele != "*" && !is_base_sequence(allele))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Location=\"{:.60}\" and Allele=\"{:.60}\" identify no allele in bases; "
                      "for structural variants, use VEP's --vcf",
                      location, allele);
  }
  const auto start = static_cast<int64_t>(span.start());
  const bool knows_reference = reference.size() == length;
  contig_ = span.contig();
  padded_allele_ = kUnknownBase + std::string(allele == "-" ? "" : allele);
  padded_reference_ =
      kUnknownBase + (knows_reference ? std::string(reference) : std::string(length, kUnknownBase));
  VariantPattern insertion{{}, contig_, start, "?", padded_allele_};
  if (reference == "-") return std::vector{insertion};
  VariantPattern replacement{
      {}, contig_, start, std::string_view(padded_reference_).substr(1), allele};
  if (allele == "-" || (knows_reference && allele != "*"))
    replacement = {{}, contig_, start - 1, padded_reference_, padded_allele_};
  if (knows_reference && is_base_sequence(allele) && allele.size() != length &&
      reference[0] == allele[0]) {
    // The indel keeps its first base if another allele of its record has a different one.
    return std::vector{
        replacement,
        VariantPattern{{}, contig_, start, reference, allele, 0, {.is_fallback = true}}};
  }
  if (knows_reference || allele == "-") return std::vector{replacement};
  std::vector patterns = {replacement};
  if (length == 2) patterns.insert(patterns.begin(), insertion);
  // Of a multiallelic record, VEP removes only the first base.
  if (allele != "*" && (allele.size() > 1 || length > 1))
    patterns.push_back({{},
                        contig_,
                        start - 1,
                        padded_reference_,
                        padded_allele_,
                        0,
                        {.has_record_spelling = true}});
  // It removes none unless the record is an indel whose alleles all share that base.
  if (allele != "*" && allele.size() > 1 && length > 1)
    patterns.emplace_back(replacement).flags.has_record_spelling = true;
  if (patterns.size() == 1) return patterns;
  // Only the ID tells an insertion from the replacement of both adjacent bases.
  for (VariantPattern& pattern : patterns) {
    if (length == 2) pattern.id = name;
    pattern.flags.is_unordered = pattern.flags.requires_one_row = true;
  }
  return patterns;
}

Status VepRows::check_stated_alleles() const {
  if (has_stated_allele_ || is_all_deletions_) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "every row has Allele=\"-\" and no feature, as with VEP's --most_severe and "
                    "--summary, so the alleles are unknown; use --pick or --vcf");
}

}  // namespace fidelis

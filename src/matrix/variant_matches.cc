#include "matrix/variant_matches.h"

#include <algorithm>

#include "base/byte_io.h"

namespace fidelis {

VariantMatches::VariantMatches(MatchesByContig matches) : matches_(std::move(matches)) {
  for (auto& [contig, rows] : matches_) {
    std::ranges::sort(rows);
    rows.erase(std::ranges::unique(rows).begin(), rows.end());
    rows.shrink_to_fit();
  }
}

std::span<const VariantMatch> VariantMatches::find_matches(std::string_view contig,
                                                           const NormalizedAllele& allele) const {
  const auto rows = matches_.find(contig);
  if (rows == matches_.end()) return {};
  const auto position_rows =
      std::ranges::equal_range(rows->second, allele.position, {}, &VariantMatch::position);
  if (position_rows.empty()) return {};
  return std::ranges::equal_range(position_rows, allele.compute_hash(), {},
                                  &VariantMatch::allele_hash);
}

RegionSet VariantMatches::list_positions() const {
  RegionSet::RangesByContig ranges;
  for (const auto& [contig, rows] : matches_) {
    std::vector<PositionRange>& contig_ranges = ranges[contig];
    contig_ranges.reserve(rows.size());
    for (const VariantMatch& row : rows) contig_ranges.push_back({row.position, row.position + 1});
  }
  return RegionSet(std::move(ranges));
}

std::string VariantMatches::serialize_bytes() const {
  Bytes bytes;
  for (const auto& [contig, rows] : matches_) {
    append_varint(bytes, contig.size());
    append_bytes(bytes, view_as_bytes(contig));
    append_varint(bytes, rows.size());
    for (const VariantMatch& row : rows) {
      append_fixed(bytes, row.position);
      append_fixed(bytes, row.allele_hash);
      append_varint(bytes, (uint64_t{row.entry_index} << 1) | (row.is_swapped ? 1 : 0));
    }
  }
  return std::string(view_as_text(bytes));
}

Result<VariantMatches> VariantMatches::parse_bytes(std::string_view bytes) {
  ByteReader reader(view_as_bytes(bytes));
  MatchesByContig matches;
  while (!reader.get_remaining().empty()) {
    const ByteSpan contig = reader.read_bytes(reader.read_varint());
    std::vector<VariantMatch>& rows = matches[std::string(view_as_text(contig))];
    for (uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
      const auto position = reader.read_fixed<int64_t>();
      const auto allele_hash = reader.read_fixed<uint64_t>();
      const uint64_t entry = reader.read_varint();
      rows.push_back({position, allele_hash, static_cast<uint32_t>(entry >> 1), (entry & 1) != 0});
    }
  }
  if (reader.has_failed()) return make_error(ErrorCode::kCorruption, "truncated variant matches");
  return VariantMatches(std::move(matches));
}

}  // namespace fidelis

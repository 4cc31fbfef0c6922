#include "formats/vcf/input/order_checker.h"

#include <algorithm>
#include <numeric>

namespace fidelis {

void OrderChecker::start_file(std::string name, std::string_view number_unit) {
  files_.push_back({.name = std::move(name)});
  number_unit_ = number_unit;
}

Status OrderChecker::check_block(const RecordBlock& block,
                                 const std::vector<HeaderContig>& contigs) {
  FIDELIS_TRY(check_sorted(block, contigs));
  const SiteBlock& sites = block.sites;
  std::vector<Extent>& extents = extents_[sites.contig_index];
  if (extents.empty() || extents.back().file_index + 1 != files_.size()) {
    extents.push_back({.first_position = sites.positions.front(), .file_index = files_.size() - 1});
    files_.back().contig_indexes.push_back(sites.contig_index);
  }
  extents.back().last_position = sites.positions.back();
  return check_disjoint(extents, contigs[sites.contig_index].name);
}

Status OrderChecker::check_sorted(const RecordBlock& block,
                                  const std::vector<HeaderContig>& contigs) const {
  const SiteBlock& sites = block.sites;
  const auto make_order_error = [&](size_t site, uint32_t previous_contig, int64_t previous) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} {}: the record at {}:{} follows {}:{}, so the input is not sorted{}; "
                      "sort it with `bcftools sort`",
                      number_unit_, block.record_numbers[site], contigs[sites.contig_index].name,
                      sites.positions[site] + 1, contigs[previous_contig].name, previous + 1,
                      previous_contig == sites.contig_index ? "" : " (its contigs interleave)");
  };
  const auto found = extents_.find(sites.contig_index);
  if (found != extents_.end() && found->second.back().file_index + 1 == files_.size()) {
    const uint32_t previous_contig = files_.back().contig_indexes.back();
    const int64_t previous = extents_.at(previous_contig).back().last_position;
    if (previous_contig != sites.contig_index || sites.positions.front() < previous) {
      return make_order_error(0, previous_contig, previous);
    }
  }
  const size_t site = std::ranges::is_sorted_until(sites.positions) - sites.positions.begin();
  if (site == sites.get_site_count()) return {};
  return make_order_error(site, sites.contig_index, sites.positions[site - 1]);
}

Status OrderChecker::check_disjoint(const std::vector<Extent>& extents,
                                    const std::string& contig_name) const {
  const Extent& extent = extents.back();
  for (const Extent& earlier : std::span(extents).first(extents.size() - 1)) {
    if (earlier.last_position < extent.first_position) continue;
    if (extent.last_position < earlier.first_position) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the records in {0}:{1}-{2} overlap {0}:{3}-{4} of {5}; the files of a batch "
                      "must cover disjoint regions",
                      contig_name, extent.first_position + 1, extent.last_position + 1,
                      earlier.first_position + 1, earlier.last_position + 1,
                      files_[earlier.file_index].name);
  }
  return {};
}

std::vector<uint32_t> OrderChecker::get_contig_order(size_t contig_count) const {
  std::vector<uint32_t> ranks(contig_count);
  std::iota(ranks.begin(), ranks.end(), 0);
  for (const FileState& file : files_) {
    std::vector<uint32_t> file_ranks;
    file_ranks.reserve(file.contig_indexes.size());
    for (const uint32_t contig : file.contig_indexes) file_ranks.push_back(ranks[contig]);
    std::ranges::sort(file_ranks);
    for (size_t index = 0; index < file_ranks.size(); ++index) {
      ranks[file.contig_indexes[index]] = file_ranks[index];
    }
  }
  std::vector<uint32_t> order(contig_count);
  for (uint32_t contig = 0; contig < contig_count; ++contig) order[ranks[contig]] = contig;
  return order;
}

std::vector<proto::SiteSpan> OrderChecker::list_file_spans() const {
  std::vector<proto::SiteSpan> spans;
  for (const auto& [contig_index, extents] : extents_) {
    for (const Extent& extent : extents) {
      proto::SiteSpan& span = spans.emplace_back();
      span.set_contig_index(contig_index);
      span.set_first_position(extent.first_position);
      span.set_last_position(extent.last_position);
    }
  }
  return spans;
}

}  // namespace fidelis

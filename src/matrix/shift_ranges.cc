#include "matrix/shift_ranges.h"

#include <algorithm>

#include "matrix/allele_relation.h"

namespace fidelis {
namespace {

using ContigRangeList = google::protobuf::RepeatedPtrField<proto::ContigRanges>;

/// If so many records do not end a repeat, its range starts with the contig.
constexpr size_t kMaxRecentRecordCount = 512;
/// Per batch and list, so that both lists fit in one value of the catalog.
constexpr size_t kMaxGapCount = 16'384;

/// The result is ascending by contig.
void write_ranges(RegionSet::RangesByContig ranges, ContigRangeList& list) {
  list.Clear();
  for (const proto::Interval& interval :
       RegionSet(std::move(ranges)).make_coarse_intervals(kMaxGapCount)) {
    if (list.empty() || list.rbegin()->contig() != interval.contig())
      list.Add()->set_contig(interval.contig());
    list.rbegin()->add_bounds(interval.start());
    list.rbegin()->add_bounds(interval.end());
  }
}

void normalize_ranges(ContigRangeList& list) {
  RegionSet::RangesByContig ranges;
  for (const proto::ContigRanges& contig : list) {
    for (int index = 0; index + 1 < contig.bounds_size(); index += 2)
      ranges[contig.contig()].push_back({contig.bounds(index), contig.bounds(index + 1)});
  }
  write_ranges(std::move(ranges), list);
}

}  // namespace

void ShiftRangeTracker::add_record(const std::string& contig, const Record& record) {
  const int64_t position = record.get_position();
  if (contig != contig_ ||
      (!recent_records_.empty() && position < recent_records_.back().position)) {
    contig_ = contig;
    recent_records_.clear();
    snps_.clear();
    pending_deletions_.clear();
  }
  while (recent_records_.size() >= kMaxRecentRecordCount) {
    const RecentRecord& first = recent_records_.front();
    if (!first.indels.empty() && first.indels.back().end > position) break;
    recent_records_.pop_front();
  }
  std::erase_if(snps_, [&](const NormalizedAllele& snp) { return snp.position < position; });
  std::erase_if(pending_deletions_,
                [&](const PendingDeletion& deletion) { return deletion.snp.position < position; });
  RecentRecord& added = recent_records_.emplace_back(position, std::string(record.get_reference()));
  record.normalize_sequences(alleles_);
  for (NormalizedAllele& allele : alleles_) {
    if (allele.kind != AlleleKind::kSequence) continue;
    if (allele.reference.size() != allele.alternate.size()) {
      added.indels.push_back(std::move(allele));
    } else if (allele.reference.size() == 1) {
      snps_.push_back(std::move(allele));
    }
  }
  std::ranges::sort(added.indels, {}, &NormalizedAllele::end);
  for (const NormalizedAllele& indel : added.indels) add_indel(indel);
  std::erase_if(pending_deletions_, [&](const PendingDeletion& deletion) {
    const bool has_snp = std::ranges::count(snps_, deletion.snp) > 0;
    if (has_snp) target_ranges_[contig_].push_back(deletion.range);
    return has_snp;
  });
}

void ShiftRangeTracker::add_indel(const NormalizedAllele& allele) {
  const bool needs_snp = allele.may_be_left_aligned() && !is_complex_allele(allele);
  if (needs_snp && (allele.alternate.size() > 1 || !find_completing_snp(allele))) return;
  const std::optional<int64_t> start = find_repeat_start(allele);
  const PositionRange range{start.value_or(0), allele.position + 1};
  if (allele.position - range.start >= kPrecedingContextLength) {
    if (needs_snp) {
      pending_deletions_.push_back({make_padding_snp(allele), range});
    } else {
      target_ranges_[contig_].push_back(range);
    }
  }
  if (allele.may_be_left_aligned()) return;
  const auto is_other_spelling = [&](const NormalizedAllele& indel) {
    return indel.position >= range.start && may_be_same_indel(indel, allele, kAnyShiftLength);
  };
  const auto has_other_spelling = [&](const RecentRecord& record) {
    return std::ranges::any_of(record.indels, is_other_spelling);
  };
  // Without a start, another part or file may have that spelling.
  if (!start || std::ranges::any_of(recent_records_, has_other_spelling))
    respelled_ranges_[contig_].push_back(range);
}

std::optional<int64_t> ShiftRangeTracker::find_repeat_start(const NormalizedAllele& allele) const {
  std::vector<Indel> repeats = list_preceding_repeats(allele);
  for (auto record = recent_records_.rbegin(); record != recent_records_.rend(); ++record) {
    std::erase_if(repeats, [&](const Indel& repeat) {
      return repeat.find_mismatch(record->position, record->reference) < allele.position;
    });
    if (repeats.empty()) return record->position;
  }
  return std::nullopt;
}

proto::ShiftRanges ShiftRangeTracker::make_ranges() const {
  proto::ShiftRanges ranges;
  write_ranges(target_ranges_, *ranges.mutable_target_ranges());
  write_ranges(respelled_ranges_, *ranges.mutable_respelled_ranges());
  return ranges;
}

void normalize_shift_ranges(proto::ShiftRanges& ranges) {
  normalize_ranges(*ranges.mutable_target_ranges());
  normalize_ranges(*ranges.mutable_respelled_ranges());
}

std::optional<int64_t> find_shift_range_end(const ContigRangeList& ranges, std::string_view contig,
                                            int64_t position) {
  const auto found = std::ranges::partition_point(
      ranges, [&](const proto::ContigRanges& other) { return other.contig() < contig; });
  if (found == ranges.end() || found->contig() != contig) return std::nullopt;
  const auto& bounds = found->bounds();
  const auto end = std::ranges::upper_bound(bounds, position);
  if (end == bounds.end() || (end - bounds.begin()) % 2 == 0) return std::nullopt;
  return *end;
}

}  // namespace fidelis

#include "query/output/count/frequency_probe.h"

#include <algorithm>
#include <utility>

#include "query/output/count/count.h"

namespace fidelis {
namespace {

/// With fewer samples or cells, reading the sites twice costs more than the cells do.
constexpr uint32_t kMinSampleCount = 256;
constexpr uint64_t kMinCellCount = 1 << 16;
/// The probe ends when more than one in this many positions has passed, among at least so many.
constexpr uint64_t kMinPrunedFactor = 4;
constexpr uint64_t kMinDecidingPositionCount = 200;
/// GT is read with tasks if at most one in so many positions and minor allele copies has passed.
constexpr uint64_t kMinTaskFactor = 8;
/// A candidate takes about 100 bytes here and in the scan, which get 1/16 of the memory limit.
constexpr uint64_t kLimitBytesPerCandidate = 1600;

bool is_probe_useful(const Scan& scan, const MatrixPlan& plan) {
  const FrequencyFilter& filter = plan.frequency_filter;
  if (!filter.is_active() || plan.sample_count < kMinSampleCount) return false;
  // The sum of a row's ALT alleles gives no lower bound of its least frequent allele.
  for (const auto& maximum : {filter.max_frequency, filter.max_count}) {
    if (maximum && maximum->is_minor && plan.row_form != RowForm::kSplit) return false;
  }
  uint64_t cell_count = 0;
  for (size_t index = 0; index < plan.batches.size(); ++index)
    cell_count += scan.estimate_site_count(index) * plan.batches[index].sample_count;
  return cell_count >= kMinCellCount;
}

RegionSet intersect_regions(const RegionSet& left, const RegionSet& right) {
  RegionSet::RangesByContig common;
  for (const auto& [contig, ranges] : left.get_contigs()) {
    for (const PositionRange range : ranges) {
      for (const auto [start, end] : find_overlapping_ranges(right.get_ranges(contig), range))
        common[contig].push_back({std::max(start, range.start), std::min(end, range.end)});
    }
  }
  return RegionSet(std::move(common));
}

/// Collects the positions at which a row may pass, with the context of all their rows.
class CandidateCollector {
 public:
  CandidateCollector(const MatrixPlan& plan, uint64_t memory_limit_bytes)
      : plan_(plan), max_candidate_count_(memory_limit_bytes / kLimitBytesPerCandidate) {}

  /// Errors: kCancelled once counting further rows is not worthwhile.
  Status add_rows(std::span<const AlleleCount> rows) {
    for (const AlleleCount& row : rows) {
      if (position_count_ == 0 || row.allele.position != position_ || row.contig != contig_) {
        close_position();
        contig_ = row.contig;
        position_ = row.allele.position;
        context_ = row.context;
        ++position_count_;
      }
      context_ = {std::min(context_.start, row.context.start),
                  std::max(context_.end, row.context.end)};
      const uint32_t copy_count = row.tally.copy_count;
      position_copy_count_ += std::min(copy_count, row.called_allele_count - copy_count);
      // A RegionSet does not tell the positions -1 and 0 apart.
      is_candidate_ = is_candidate_ || position_ <= 0 || may_pass_filter(row);
      if (candidate_count_ > max_candidate_count_ ||
          (position_count_ >= kMinDecidingPositionCount && !is_selective()))
        return make_error(ErrorCode::kCancelled, "the probe is complete");
    }
    return {};
  }

  bool is_selective() const { return candidate_count_ * kMinPrunedFactor <= position_count_; }
  bool has_few_genotype_bytes() const {
    return candidate_count_ * kMinTaskFactor <= position_count_ &&
           candidate_copy_count_ * kMinTaskFactor <= copy_count_;
  }
  bool has_rows() const { return position_count_ > 0; }

  void close_position() {
    const uint64_t copy_count = std::exchange(position_copy_count_, 0);
    copy_count_ += copy_count;
    if (!std::exchange(is_candidate_, false)) return;
    ++candidate_count_;
    candidate_copy_count_ += copy_count;
    add_candidates(contig_, {position_, position_ + 1}, context_);
  }

  /// Makes the latest position and all later ones candidates. Requires has_rows().
  void add_remaining_positions() {
    constexpr int64_t kEnd = PositionRange().end;
    auto contig = std::ranges::find(plan_.contigs, contig_, &proto::Contig::name);
    add_candidates(contig_, {position_, kEnd}, {position_ - kPrecedingContextLength, kEnd});
    while (++contig != plan_.contigs.end()) add_candidates(contig->name(), {0, kEnd}, {0, kEnd});
  }

  RegionSet take_positions() { return RegionSet(std::move(positions_)); }
  RegionSet take_contexts() { return RegionSet(std::move(contexts_)); }

 private:
  /// The scan itself reports a row whose AF is undefined.
  bool may_pass_filter(const AlleleCount& row) const {
    if (row.has_inexact_counts) return true;
    const Result<bool> passes = passes_frequency_filter(plan_, row.get_row_frequency());
    return !passes || *passes;
  }

  void add_candidates(std::string_view contig, PositionRange positions, PositionRange context) {
    positions_[std::string(contig)].push_back(positions);
    contexts_[std::string(contig)].push_back(context);
  }

  const MatrixPlan& plan_;
  const uint64_t max_candidate_count_;
  uint64_t position_count_ = 0;
  uint64_t candidate_count_ = 0;
  /// Of the minor alleles.
  uint64_t copy_count_ = 0;
  uint64_t candidate_copy_count_ = 0;
  /// These five are of the latest position.
  uint64_t position_copy_count_ = 0;
  std::string_view contig_;
  int64_t position_ = 0;
  PositionRange context_;
  bool is_candidate_ = false;
  RegionSet::RangesByContig positions_;
  RegionSet::RangesByContig contexts_;
};

std::optional<ProbedRegions> probe_regions(ScanClient& client, const Scan& scan,
                                           const std::shared_ptr<const MatrixPlan>& plan,
                                           const std::stop_token& stop_token, ScanStats& stats) {
  Result<CountScan> probe = CountScan::open_row_probe(client, scan, plan, stats);
  if (!probe) return std::nullopt;
  probe->set_stop_token(stop_token);
  CandidateCollector collector(*plan, scan.get_request().memory_limit_bytes);
  const bool is_complete =
      probe->run_scan(std::bind_front(&CandidateCollector::add_rows, &collector)).is_ok();
  ScanStats reads = probe->get_read_stats();
  reads.plan_seconds = stats.plan_seconds;
  reads.useful_bytes = stats.useful_bytes;
  reads.first_block_seconds = 0;
  reads.row_count = reads.cell_count = 0;
  stats = std::move(reads);

  if (is_complete) {
    collector.close_position();
  } else if (collector.has_rows()) {
    collector.add_remaining_positions();
  } else {
    return std::nullopt;
  }
  if (!collector.is_selective()) return std::nullopt;
  plan->candidate_positions = collector.take_positions();
  ProbedRegions probed{collector.take_contexts(),
                       is_complete && collector.has_few_genotype_bytes()};
  if (const std::optional<RegionSet>& regions = scan.get_request().regions)
    probed.regions = intersect_regions(probed.regions, *regions);
  return probed;
}

}  // namespace

void add_frequency_probe(ScanClient& client, Scan& scan, std::shared_ptr<const MatrixPlan> plan) {
  if (!is_probe_useful(scan, *plan)) return;
  scan.set_region_probe(
      std::bind_front(probe_regions, std::ref(client), std::cref(scan), std::move(plan)));
}

}  // namespace fidelis

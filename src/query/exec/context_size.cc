#include "query/exec/context_size.h"

#include <algorithm>
#include <deque>
#include <queue>

#include "matrix/record.h"
#include "query/exec/pipeline/selected_sites.h"
#include "query/exec/scan_execution.h"

namespace fidelis {
namespace {

/// In its page, in the block, and in the columns that the block's grow from.
constexpr uint64_t kSiteCopyCount = 3;
/// The slab of a later record also holds its compressed or staged cells, which are no larger than
/// the decoded ones. An earlier record is a copy without those.
constexpr uint64_t kLaterCopyCount = 2;

struct RecordSizes {
  uint64_t size_bytes = 0;
  uint64_t record_count = 0;

  auto operator<=>(const RecordSizes&) const = default;
  RecordSizes operator+(const RecordSizes& other) const {
    return {size_bytes + other.size_bytes, record_count + other.record_count};
  }
  RecordSizes operator-(const RecordSizes& other) const {
    return {size_bytes - other.size_bytes, record_count - other.record_count};
  }
};

struct MeasuredRecord {
  int64_t position = 0;
  /// It is context of the later blocks that start before this.
  int64_t evidence_end = 0;
  /// The later records before this are its context.
  int64_t context_end = 0;
  uint64_t size_bytes = 0;
};

struct MeasuredRecords {
  uint32_t contig_index = 0;
  /// In the order of their positions.
  std::vector<MeasuredRecord> records;
};

/// A mean would depend on the cut of the blocks, and so on the limit that is being checked.
uint64_t measure_site(const SiteBlock& sites, uint32_t site_index) {
  // The columns of a fixed width, and the offsets of the others.
  constexpr uint64_t kFixedBytes = 48;
  uint64_t size_bytes = kFixedBytes;
  for (const ByteColumn* column : {&sites.alleles, &sites.ids, &sites.filters}) {
    if (site_index + 1 < column->offsets.size()) size_bytes += column->get_value(site_index).size();
  }
  if (!sites.info.pair_counts.empty())
    sites.info.visit_site(site_index, [&](ByteSpan pairs) { size_bytes += pairs.size(); });
  return size_bytes;
}

/// `batches` are those of the measured scan, with their fields.
MeasuredRecords measure_records(std::span<const ScanBatch> batches, const RowBlock& block) {
  MeasuredRecords result{.contig_index = block.contig_index};
  for (size_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    const ScanBatch& batch = batches[batch_index];
    const SiteBlock& sites = *block.batches[batch_index].sites;
    std::vector<FieldShape> shapes;
    const std::vector<uint64_t> cell_sizes =
        measure_formats(sites, batch.field_ids, batch.has_alternate_counts, shapes);
    for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
      const int64_t shift_end = batches.size() > 1 ? get_shift_context_end(sites, site) : 0;
      result.records.push_back(
          {sites.positions[site], get_evidence_end(sites, site),
           std::max(get_context_end(sites, site), shift_end),
           (kSiteCopyCount * measure_site(sites, site)) +
               (cell_sizes[sites.format_indexes[site]] * batch.sample_indexes.size())});
    }
  }
  if (batches.size() > 1) std::ranges::sort(result.records, {}, &MeasuredRecord::position);
  return result;
}

/// Finds the largest context before and after any position. The blocks in progress are
/// consecutive, so together they hold one of each.
class ContextMeter {
 public:
  void add_records(const MeasuredRecords& block) {
    if (std::exchange(contig_index_, block.contig_index) != block.contig_index)
      start_position(std::numeric_limits<int64_t>::max());
    for (const MeasuredRecord& record : block.records) {
      if (record.position != position_) start_position(record.position);
      const RecordSizes sizes{record.size_bytes, 1};
      total_ = total_ + sizes;
      context_end_ = std::max(context_end_, record.context_end);
      if (!windows_.empty()) max_later_ = std::max(max_later_, total_ - windows_.front().second);
      if (record.evidence_end <= position_ + 1) continue;
      open_records_.emplace(record.evidence_end, sizes);
      open_sizes_ = open_sizes_ + sizes;
    }
  }

  MemoryTerm get_term() const {
    return {max_earlier_.size_bytes + (kLaterCopyCount * max_later_.size_bytes),
            std::max(max_earlier_.record_count, max_later_.record_count),
            "neighboring_record_count", "samples or fields"};
  }

 private:
  using SizesByEnd = std::pair<int64_t, RecordSizes>;

  void start_position(int64_t position) {
    position_ = position;
    if (windows_.empty() || context_end_ > windows_.back().first)
      windows_.emplace_back(context_end_, total_);
    context_end_ = std::numeric_limits<int64_t>::min();
    while (!windows_.empty() && windows_.front().first <= position) windows_.pop_front();
    for (; !open_records_.empty() && open_records_.top().first <= position; open_records_.pop())
      open_sizes_ = open_sizes_ - open_records_.top().second;
    max_earlier_ = std::max(max_earlier_, open_sizes_);
  }

  uint32_t contig_index_ = 0;
  int64_t position_ = std::numeric_limits<int64_t>::max();
  /// Of the records at `position_`.
  int64_t context_end_ = std::numeric_limits<int64_t>::min();
  RecordSizes total_;
  /// The ascending context ends of earlier positions, each with `total_` after its position.
  std::deque<SizesByEnd> windows_;
  /// By evidence end.
  std::priority_queue<SizesByEnd, std::vector<SizesByEnd>, std::greater<>> open_records_;
  RecordSizes open_sizes_;
  RecordSizes max_earlier_;
  RecordSizes max_later_;
};

}  // namespace

Result<MemoryTerm> measure_context(ScanResources& resources, const ScanPlan& plan) {
  const std::span batches = plan.snapshot.batches;
  if (!plan.includes_context) return MemoryTerm();
  ScanPlan site_plan{.request = plan.request, .snapshot = plan.snapshot};
  site_plan.select_only_sites();
  Scan scan(FIDELIS_TRY(ScanExecution::create_execution(resources, std::move(site_plan))));
  ContextMeter meter;
  FIDELIS_TRY(scan.run_scan<MeasuredRecords>(
      [&](const RowBlock& block) -> Result<MeasuredRecords> {
        return measure_records(batches, block);
      },
      [&](const MeasuredRecords& records) {
        meter.add_records(records);
        return Status();
      }));
  return meter.get_term();
}

}  // namespace fidelis

#pragma once

#include <deque>
#include <string>
#include <vector>

#include "matrix/record.h"
#include "model/region_set.h"
#include "proto/manifest.pb.h"

/// Tells queries where to search a batch's records for an indel's other spellings, which
/// matrix/distant_shifts.h does. A range that is too wide costs time, and changes no result.
namespace fidelis {

/// Collects the proto::ShiftRanges of a batch. Not thread-safe.
class ShiftRangeTracker {
 public:
  /// Needs only the record's position and alleles. The records of one file are consecutive.
  void add_record(const std::string& contig, const Record& record);

  proto::ShiftRanges make_ranges() const;

 private:
  struct RecentRecord {
    int64_t position = 0;
    std::string reference;
    std::vector<NormalizedAllele> indels;
  };
  /// A deletion into which an earlier one shifts only if the batch has `snp`.
  struct PendingDeletion {
    NormalizedAllele snp;
    PositionRange range;
  };

  void add_indel(const NormalizedAllele& allele);
  /// Returns the position of a record that stops each shift into `allele`, or nothing.
  std::optional<int64_t> find_repeat_start(const NormalizedAllele& allele) const;

  std::string contig_;
  std::deque<RecentRecord> recent_records_;
  /// Both have only alleles that do not precede the latest record.
  std::vector<NormalizedAllele> snps_;
  std::vector<PendingDeletion> pending_deletions_;
  std::vector<NormalizedAllele> alleles_;
  RegionSet::RangesByContig target_ranges_;
  RegionSet::RangesByContig respelled_ranges_;
};

/// Sorts and unites the ranges, as after a MergeFrom(), and bounds their number.
void normalize_shift_ranges(proto::ShiftRanges& ranges);

/// Returns the end of the range of `ranges` that contains the position, or nothing.
std::optional<int64_t> find_shift_range_end(
    const google::protobuf::RepeatedPtrField<proto::ContigRanges>& ranges, std::string_view contig,
    int64_t position);

}  // namespace fidelis

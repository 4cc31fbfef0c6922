#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "ingest/ingest_options.h"
#include "ingest/input_records.h"
#include "matrix/ploidy_tracker.h"
#include "matrix/record.h"
#include "matrix/scratch_arena.h"
#include "matrix/shift_ranges.h"

namespace fidelis {

/// Collects what queries need for the rows that a batch lacks: the declaration of its unlisted
/// sites, whether it has reference blocks, its samples' ploidies, and whether it is phased. Not
/// thread-safe.
class BatchProfile {
 public:
  BatchProfile() = default;
  BatchProfile(proto::Manifest declaration, bool is_part)
      : declaration_(std::move(declaration)), is_part_(is_part) {}

  /// Errors: kInvalidArgument where unlisted is reference, for an indel that is not left-aligned
  /// and for a first block with ALT=. and END.
  Status add_records(const InputRecords& records);

  /// Has only the unlisted policy and the callable ranges.
  const proto::Manifest& get_declaration() const { return declaration_; }

  void describe_part(proto::PartDescription& part) const;

 private:
  /// The contig index, the start of the zone, and the file index.
  using ZoneKey = std::tuple<uint32_t, int64_t, uint32_t>;

  void close_tracker();
  Status add_block(const RecordBlock& block);
  Status add_reference_block(const Record& record);
  Status check_left_alignment(const Record& record);
  void add_phases(const CellBlock& cells, uint32_t site_index);
  void add_structural_start(const Record& record);

  proto::Manifest declaration_;
  bool is_part_ = false;
  bool has_reference_blocks_ = false;
  bool has_monomorphic_records_ = false;
  /// A SamplePhase per sample.
  std::string sample_phases_;
  std::map<std::string, std::set<int64_t>> structural_starts_;
  ShiftRangeTracker shifts_;
  std::vector<HeaderContig> contigs_;
  ContigNaming naming_;
  RecordSchema schema_;
  /// Only the current zone has a tracker, because that takes several bytes per sample.
  std::map<ZoneKey, proto::PloidyCounts> ploidy_counts_;
  std::optional<PloidyTracker> tracker_;
  ZoneKey tracked_zone_;
  ScratchArena arena_;
  std::vector<NormalizedAllele> alleles_;
};

/// Errors: kInvalidArgument when the callable regions name none of `contigs`. They need not name
/// those of one part, which is refused only if they spell one of them differently.
Status check_callable_contigs(const proto::Manifest& declaration,
                              const std::vector<HeaderContig>& contigs, bool is_part);

/// Returns the content digest of a batch whose input has `input_digest`. A declaration changes the
/// answers, so it is part of the content.
Digest add_declaration_to_digest(const Digest& input_digest, const proto::Manifest& declaration);

/// Adds the profile of all of the parts' records to `manifest`, which has the samples and contigs.
void merge_part_profiles(std::span<const proto::PartDescription> parts, proto::Manifest& manifest);

}  // namespace fidelis

#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "codec/typed_value.h"
#include "matrix/ploidy_zones.h"
#include "matrix/record_schema.h"
#include "matrix/scratch_arena.h"
#include "proto/ingest_part.pb.h"

namespace fidelis {

/// Infers the ploidy of each sample in one zone from its GT there (docs/reference/matrix.md).
class PloidyTracker {
 public:
  PloidyTracker(const PloidyZones& zones, PositionRange zone, uint32_t sample_count);

  PositionRange get_zone() const { return zone_; }

  /// `codes` holds the integer GT of all samples.
  void add_genotypes(int64_t position, const TypedValue& codes);
  /// Adds the genotypes of site `site_index` of `cells`, if it has any that can be read. Releases
  /// the bytes of `arena`.
  void add_record(int64_t position, const CellBlock& cells, uint32_t site_index,
                  const CallFields& fields, ScratchArena& arena);

  /// Returns the state without its contig.
  proto::PloidyCounts export_counts() const;
  /// Has the effect of adding the genotypes of the tracker that exported `counts`.
  void add_counts(const proto::PloidyCounts& counts);

  /// Returns the sample's ploidy in the whole zone, whatever its runs.
  uint8_t choose_ploidy(uint32_t sample_index) const;
  int64_t count_calls(uint32_t sample_index) const;
  /// Whether the sample has no call, or one in fewer than half of the records.
  bool has_sparse_calls(uint32_t sample_index) const;
  /// Returns the zone without its contig, or nothing when every ploidy is the default.
  std::optional<proto::PloidyZone> describe_zone() const;

 private:
  /// The cells of one ploidy that each sample has: `common_count` plus its correction. Most zones
  /// need no correction, and so no memory per sample.
  struct CellCounts {
    int64_t common_count = 0;
    std::vector<int32_t> corrections;

    int64_t get_count(uint32_t sample_index) const {
      return common_count + (corrections.empty() ? 0 : corrections[sample_index]);
    }
  };
  /// Consecutive calls of a sample with one ploidy.
  struct Run {
    PositionRange range;
    uint8_t ploidy = 0;
  };
  /// The two PARs and the part between them.
  static constexpr size_t kMaxRunCount = 3;
  struct SampleRuns {
    std::array<Run, kMaxRunCount> runs;
    /// Above kMaxRunCount, the runs are not used.
    size_t run_count = 0;

    void append_run(const Run& run);
  };

  /// For cells of over 255 values, whose ploidy a manifest records as unknown.
  void add_wide_genotypes(int64_t position, const TypedValue& codes);
  void correct_counts(uint8_t record_ploidy);
  void extend_runs(int64_t position);
  /// Returns false when the runs of the sample do not describe it.
  bool add_exceptions(uint32_t sample_index, proto::PloidyZone& zone) const;

  PloidyZones zones_;
  PositionRange zone_;
  uint32_t sample_count_;
  int64_t record_count_ = 0;
  /// By ploidy.
  std::map<uint8_t, CellCounts> cell_counts_;
  /// Empty when the zone's borders are known, and after records arrived out of order.
  std::vector<SampleRuns> sample_runs_;
  int64_t first_position_ = -1;
  int64_t last_position_ = -1;
  /// Of the latest record.
  std::vector<uint8_t> ploidies_;
};

/// Returns `zone` with one byte for equal ploidies, or nothing if it says only `default_ploidy`.
std::optional<proto::PloidyZone> compact_zone(proto::PloidyZone zone, uint8_t default_ploidy);

}  // namespace fidelis

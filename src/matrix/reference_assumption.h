#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "matrix/derivation.h"
#include "matrix/ploidy_zones.h"
#include "proto/manifest.pb.h"

namespace fidelis {

/// Whether the manifest tells if the batch has reference blocks, and its samples' ploidies.
inline bool has_batch_profile(const proto::Manifest& manifest) {
  return manifest.format_version() >= 2;
}

/// Returns the sample's ploidy outside the exceptions of `zone`.
inline uint8_t get_zone_ploidy(const proto::PloidyZone& zone, uint32_t sample_index) {
  const ByteSpan ploidies = view_as_bytes(zone.ploidies());
  const size_t offset = ploidies.size() == 1 ? 0 : sample_index;
  return offset < ploidies.size() ? ploidies[offset] : kUnknownPloidy;
}

/// Where, and with which ploidies, the unlisted cells of one batch are reference. Thread-safe.
class ReferenceAssumption {
 public:
  /// A contig on which the batch has records or callable ranges.
  struct Contig {
    PloidyZones zones;
    /// Absent for no limit; as proto::ContigRanges::bounds.
    std::optional<std::vector<int64_t>> callable_bounds;
    /// By the start of the zone.
    std::map<int64_t, const proto::PloidyZone*> recorded_zones;
    bool has_records = true;

    bool is_callable(PositionRange range) const;
  };
  struct CallRange {
    /// Where the calls hold.
    PositionRange range{0, 0};
    /// Null where the ploidy of no sample of the batch is known.
    std::shared_ptr<const ReferenceCalls> calls;
  };

  ReferenceAssumption(std::shared_ptr<const proto::Manifest> manifest,
                      std::vector<uint32_t> sample_indexes);

  /// Returns null when the batch has neither on the contig.
  const Contig* find_contig(std::string_view name) const;
  CallRange find_calls(const Contig& contig, int64_t position) const;
  /// Whether `calls` lives as long as this object, so that output may refer to its cells.
  bool owns_calls(const ReferenceCalls& calls) const { return &calls == diploid_calls_.get(); }
  const proto::Manifest& get_manifest() const { return *manifest_; }

 private:
  /// Maps the contigs of `--callable` to those of the batch.
  void add_callable_ranges();
  /// Sets `unrecorded_calls_`.
  void infer_autosomal_ploidies();
  CallRange select_calls(const proto::PloidyZone& zone, PositionRange range,
                         int64_t position) const;

  const std::shared_ptr<const proto::Manifest> manifest_;
  const std::vector<uint32_t> sample_indexes_;
  const std::shared_ptr<const ReferenceCalls> diploid_calls_;
  std::map<std::string_view, Contig> contigs_;
  /// For a callable autosome without records: each sample has its ploidy on most of the others.
  std::shared_ptr<const ReferenceCalls> unrecorded_calls_ = diploid_calls_;

  /// The workers of a scan are at nearby positions, so they share the latest result.
  mutable Mutex mutex_;
  mutable const proto::PloidyZone* latest_zone_ FIDELIS_GUARDED_BY(mutex_) = nullptr;
  mutable CallRange latest_calls_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis

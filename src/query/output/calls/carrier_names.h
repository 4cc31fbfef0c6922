#pragma once

#include <atomic>
#include <memory>
#include <string_view>
#include <vector>

#include "query/output/calls/call_scan.h"

namespace fidelis {

/// Looks up the sample names of calls. Those of 500,000 samples are spread over more pages than a
/// TLB covers, so a scan with many calls copies them to huge pages. Thread-safe.
class CarrierNames {
 public:
  /// Empty names follow the result of list_names(), so that a loop can prefetch this far ahead.
  static constexpr size_t kPaddingCount = 12;

  /// `snapshot` must outlive this. The copy takes at most 1/16 of the limit.
  CarrierNames(const ScanSnapshot& snapshot, uint64_t memory_limit_bytes);

  /// Returns the name of each call.
  std::vector<std::string_view> list_names(std::span<const CallRun> runs);

 private:
  void copy_names();

  const ScanSnapshot& snapshot_;
  const uint64_t max_copy_bytes_;
  /// By batch, the index of its first name in `offsets_`; and then the number of names.
  std::vector<size_t> first_indexes_ = {0};
  std::atomic<uint64_t> call_count_ = 0;
  /// Publishes the next two members.
  std::atomic<bool> has_copy_ = false;
  std::shared_ptr<uint8_t> text_;
  std::vector<uint32_t> offsets_;
};

}  // namespace fidelis

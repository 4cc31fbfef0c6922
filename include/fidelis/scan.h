#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "fidelis/result.h"
#include "fidelis/row_block.h"
#include "fidelis/scan_stats.h"

#pragma GCC visibility push(default)
namespace fidelis::api {

struct Contig {
  std::string_view name;
  /// Zero when no header gives one.
  uint64_t length = 0;
};

/// A batch with a selected sample.
struct ScanBatch {
  std::string_view name;
  /// The "##" lines of its VCF header.
  std::string_view header_text;
  /// The selected samples, in the order of a row's cells.
  std::vector<std::string_view> sample_names;
  /// The requested FORMAT keys that the batch defines, in the order of CellBlock::columns.
  std::vector<std::string_view> field_names;
  /// The INFO keys that a withdrawal has removed from the batch's header and records.
  std::vector<std::string_view> hidden_info_key_names;

  /// Parses the header, and returns the name of each FILTER and INFO key index.
  std::vector<std::string> list_key_names() const;
};

/// The catalog content that a scan pins. It reflects every change that was acknowledged before
/// the scan was opened. Its text lives as long as the scan.
struct ScanSnapshot {
  uint64_t revision = 0;
  /// In commit order.
  std::vector<ScanBatch> batches;
  /// In output order.
  std::vector<Contig> contigs;
};

/// One planned scan, from ScanClient::open_scan(). It runs at most once. Only cancel_scan() and
/// get_snapshot() are thread-safe.
class Scan {
 public:
  ~Scan();

  const ScanSnapshot& get_snapshot() const;

  /// Calls `process` for each block on a worker thread, concurrently; it may move from the block.
  /// Calls `consume` with each result on the calling thread, in row order unless the request is
  /// unordered. A slow `consume` pauses the reads. Neither function may throw. While `process`
  /// calls of other scans have occupied every worker for 100 ms, the calling thread is this scan's
  /// worker.
  ///
  /// No callback runs after the return. Errors: the first of `process` or `consume`; kCancelled;
  /// kOutOfMemory; kUnavailable or kCorruption when no source is left; kFailedPrecondition when a
  /// forced layout is absent; kConflict when a withdrawal has changed what the scan has yet to
  /// read.
  template <typename Output>
  Status run_scan(const std::function<Result<Output>(RowBlock&)>& process,
                  const std::function<Status(Output)>& consume) {
    return run_pipeline([&](RowBlock& block) -> Result<ConsumeFunction> {
      auto output = std::make_shared<Output>(FIDELIS_TRY(process(block)));
      return ConsumeFunction([&consume, output] { return consume(std::move(*output)); });
    });
  }

  /// As run_scan(), with the blocks themselves as the results.
  Status consume_blocks(const std::function<Status(RowBlock)>& consume) {
    return run_scan<RowBlock>([](RowBlock& block) -> Result<RowBlock> { return std::move(block); },
                              consume);
  }

  /// Makes a running or later run_scan() return kCancelled once the running callbacks return.
  void cancel_scan();

  /// Complete once run_scan() has returned, with or without an error.
  const ScanStats& get_stats() const;

 private:
  friend class ScanClient;
  using ConsumeFunction = std::function<Status()>;
  struct State;
  explicit Scan(std::unique_ptr<State> state);

  Status run_pipeline(const std::function<Result<ConsumeFunction>(RowBlock&)>& process);

  const std::unique_ptr<State> state_;
};

}  // namespace fidelis::api
#pragma GCC visibility pop

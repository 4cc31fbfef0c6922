#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/progress.h"
#include "base/result.h"
#include "base/time.h"
#include "executor/scan_request.h"
#include "executor/scan_snapshot.h"
#include "fidelis/scan_stats.h"
#include "matrix/row_block.h"

namespace fidelis {

struct CallFields;
struct MemoryTerm;
class ScanExecution;

/// The sites of a position-major unit of several fields and many samples.
inline constexpr uint32_t kUnitSiteCount = 32;

/// The sites that a scan selects from one batch.
struct SelectedSiteSizes {
  uint64_t site_count = 0;
  /// For the largest page that the scan may hold, its selected sites, and the compressed size of
  /// the scan's columns in all of it.
  uint32_t page_site_count = 0;
  uint64_t page_size_bytes = 0;
};

/// The parts of its regions that a scan still needs.
struct ProbedRegions {
  RegionSet regions;
  /// Whether they have a small share of the bytes of GT.
  bool has_few_genotype_bytes = false;
};

/// One planned scan, from ScanClient::open_scan(). It runs at most once, and must be destroyed
/// before its client. Only get_snapshot() is thread-safe.
class Scan {
 public:
  using ConsumeFunction = std::function<Status()>;
  using ProcessFunction = std::function<Result<ConsumeFunction>(RowBlock&)>;

  /// Returns nothing to keep the request's regions. It adds its reads to the statistics.
  using RegionProbe =
      std::function<std::optional<ProbedRegions>(const std::stop_token&, ScanStats&)>;

  explicit Scan(std::unique_ptr<ScanExecution> execution);
  ~Scan();

  const ScanSnapshot& get_snapshot() const;
  const ScanRequest& get_request() const;
  /// Assumes evenly spaced sites.
  uint64_t estimate_site_count(size_t batch_index) const;
  /// Returns the mean compressed bytes of a site in the selected site groups, including the
  /// columns that the scan does not read.
  double estimate_stored_site_size(size_t batch_index) const;
  /// Returns the sites of the spans that the regions overlap.
  uint64_t count_span_sites(size_t batch_index) const;
  /// Returns one sample's mean compressed bytes in kUnitSiteCount sites with all their fields, in
  /// the selected site group where that is largest. It is 0 if the scan reads no field.
  double estimate_stored_unit_size(size_t batch_index) const;
  /// Returns one element per batch. Searches or reads the index of every selected site group.
  /// Errors: those of run_scan().
  Result<std::vector<SelectedSiteSizes>> measure_selected_sites() const;
  /// As in query/exec/context_size.h.
  Result<MemoryTerm> measure_context() const;
  /// Returns the number of disjoint ranges that the scan selects; 0 without regions.
  uint64_t count_regions() const;

  /// Makes each block have BatchRows::packed_rows in place of cells. Call it before run_scan(), and
  /// only if every batch selects GT and just the fields of its mask. `fields` is by batch.
  void pack_genotypes(std::span<const CallFields> fields);
  /// Lets a block with BatchRows::site_slots omit the shapes and the rows of its cells, which take
  /// one sample longer than the cells themselves. Consecutive blocks may then also share a
  /// sequence_number. Call it before run_scan().
  void omit_cell_columns();
  /// Replaces ScanRequest::memory_limit_bytes. Call it before run_scan().
  void set_memory_limit(uint64_t limit_bytes);
  /// Makes run_scan() call `probe` first, on the calling thread.
  void set_region_probe(RegionProbe probe);

  /// Calls `process` for each block on a worker thread, concurrently, straight after decoding; it
  /// may move from the block. Calls `consume` with each result on the calling thread, in row order
  /// unless the request is unordered. A slow `consume` pauses the reads. Memory accounting assumes
  /// that a result is about as large as its block. `progress` runs on the calling thread, and
  /// counts the sites of all batches, with an estimated total.
  ///
  /// No callback runs after the return. Errors: the first of `process` or `consume`; kCancelled;
  /// kUnavailable or kCorruption, which name the batch and region, when no source is left;
  /// kFailedPrecondition when a forced layout is absent; kConflict when a withdrawal has changed
  /// what the scan has yet to read.
  template <typename Output>
  Status run_scan(const std::function<Result<Output>(RowBlock&)>& process,
                  const std::function<Status(Output)>& consume,
                  const ProgressCallback& progress = {}) {
    return run_pipeline(
        [&](RowBlock& block) -> Result<ConsumeFunction> {
          auto output = std::make_shared<Output>(FIDELIS_TRY(process(block)));
          return ConsumeFunction([&consume, output] { return consume(std::move(*output)); });
        },
        progress);
  }

  /// As run_scan(), with the blocks themselves as the results.
  Status consume_blocks(const std::function<Status(RowBlock)>& consume,
                        const ProgressCallback& progress = {}) {
    return run_scan<RowBlock>([](RowBlock& block) -> Result<RowBlock> { return std::move(block); },
                              consume, progress);
  }

  /// A stop, requested on any thread, makes a running or later run_scan() return kCancelled once
  /// the running callbacks return.
  void set_stop_token(const std::stop_token& stop_token);

  /// Complete once run_scan() has returned, with or without an error.
  const ScanStats& get_stats() const;

 private:
  Status run_pipeline(const ProcessFunction& process, const ProgressCallback& progress);

  std::unique_ptr<ScanExecution> execution_;
  std::optional<std::stop_callback<std::function<void()>>> cancellation_;
};

}  // namespace fidelis

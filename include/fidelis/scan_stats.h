#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace fidelis {

/// Bytes received from nodes, by the kind of chunk that held them. They are whole pages with their
/// checksums or the results of tasks, and include indexes, hedged reads and the sources of parity
/// decodes.
struct ChunkKindBytes {
  uint64_t sample_major = 0;
  uint64_t position_major = 0;
  uint64_t site = 0;
  uint64_t parity = 0;
  /// Sparse chunks and counts chunks.
  uint64_t sparse = 0;

  uint64_t get_total() const { return sample_major + position_major + site + parity + sparse; }
};

struct NodeReadStats {
  std::string machine;
  uint64_t bytes_read = 0;
  uint64_t request_count = 0;
  uint64_t failed_request_count = 0;
  /// The sum of the requests' latencies.
  double request_seconds = 0;
};

struct ScanStats {
  /// The catalog lookup in open_scan().
  double plan_seconds = 0;
  /// From the start of open_scan() until the first block was consumed, and until the end.
  double first_block_seconds = 0;
  double total_seconds = 0;
  /// Worker time, summed over the threads.
  double decode_seconds = 0;
  double process_seconds = 0;
  /// CPU time of the scan's control thread and of the thread that consumes its blocks.
  double serial_seconds = 0;

  uint64_t row_count = 0;
  /// Selected samples times sites, summed over the batches.
  uint64_t cell_count = 0;

  ChunkKindBytes bytes_read;
  std::map<uint32_t, NodeReadStats> nodes;
  /// Whole chunks read to rebuild a chunk when too few ranges were readable. Not in the above.
  uint64_t recovery_bytes_read = 0;
  /// The selected cells' and sites' share of the compressed units that hold them. It excludes
  /// indexes, page rounding, gaps, hedges, parity sources and cached site columns.
  uint64_t useful_bytes = 0;

  /// Tile tasks that nodes ran, and the part of `bytes_read` that their responses took.
  uint64_t node_task_count = 0;
  uint64_t task_result_bytes = 0;
  /// Tasks that a node declined for lack of CPU time or memory, so that its pages were read.
  uint64_t declined_task_count = 0;

  /// Reads that replaced or raced one from a slow or unresponsive node.
  uint64_t hedged_read_count = 0;
  /// Reads that the cheapest source did not serve, and those of them decoded from parity.
  uint64_t degraded_read_count = 0;
  uint64_t parity_read_count = 0;
  /// Reads that failed a checksum or found a chunk that its node knows to be corrupt.
  uint64_t corrupt_read_count = 0;

  /// The scan has failed with kConflict, because a withdrawal changed what it had yet to read.
  bool has_withdrawn_samples = false;
};

}  // namespace fidelis

#pragma once

#include <functional>

#include "operators/derivation_counter.h"
#include "query/exec/batch_query.h"
#include "query/exec/tile_task_stream.h"

namespace fidelis {

/// Splits `tiles` so that the cells of `evidence_site_count` sites fit in a DerivationCounter.
std::vector<TileSamples> split_for_evidence(std::span<const TileSamples> tiles,
                                            uint64_t evidence_site_count);

/// Takes a counter that has all evidence of the task for `samples`.
using EvidenceVisitor = std::function<void(const TileSamples& samples, DerivationCounter& counter)>;

/// Fetches the evidence of CountTasks::spanning_task, which no single tile has, and visits the
/// parts of `tiles` in order. `stream` has no other tasks. Returns the bytes received. Blocks.
/// Errors: those of a TaskFuture and of read_genotypes().
Result<uint64_t> visit_spanning_evidence(TaskExecutor& executor, TileTaskStream stream,
                                         size_t batch_index, std::span<const TileSamples> tiles,
                                         const CallFields& fields, const CountTask& task,
                                         const EvidenceVisitor& visit_part);

}  // namespace fidelis

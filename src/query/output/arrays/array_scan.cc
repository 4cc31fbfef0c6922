#include "query/output/arrays/array_scan.h"

#include <variant>

#include "base/allocation_failure.h"
#include "base/byte_budget.h"
#include "query/output/arrays/array_layout.h"
#include "query/output/arrays/array_writer.h"
#include "query/output/arrays/result_size_check.h"

namespace fidelis {
namespace {

struct ReservedArrays {
  /// A failed scan may keep its results until it is destroyed.
  std::shared_ptr<ByteBudget> budget;
  ByteBudget::Reservation reservation;
  ArraySet arrays;
};

/// A block that does not fit the budget waits unconverted.
using PendingBlock = std::variant<ReservedArrays, MeasuredBlock>;

Result<ArraySet> convert_block(const ArraySchema& schema, const MeasuredBlock& measured) {
  ArraySet arrays = allocate_arrays(schema, measured.extents, 1);
  FIDELIS_TRY(write_block_arrays(schema, measured, 0, 0, arrays));
  return arrays;
}

/// Halves `measured` until the arrays of a part fit in `max_size_bytes`, or it has one position.
Status consume_in_parts(const ArraySchema& schema, const MeasuredBlock& measured,
                        uint64_t max_size_bytes, const std::function<Status(ArraySet)>& consume) {
  if (measured.extents.row_count == 0) return {};
  const std::vector<int64_t>& positions = measured.columns.sites->positions;
  if (positions.front() == positions.back() ||
      estimate_array_bytes(schema, measured.extents) <= max_size_bytes) {
    return consume(FIDELIS_TRY(convert_block(schema, measured)));
  }
  const int64_t middle_position = std::max(positions[positions.size() / 2], positions.front() + 1);
  for (const auto boundary : {&RowBlock::end_position, &RowBlock::start_position}) {
    // The rows of the other half become context.
    RowBlock half = measured.block;
    half.*boundary = middle_position;
    const MeasuredBlock part = FIDELIS_TRY(measure_block(schema, std::move(half)));
    FIDELIS_TRY(consume_in_parts(schema, part, max_size_bytes, consume));
  }
  return {};
}

}  // namespace

Result<ArraySet> read_arrays(const View& view, ThreadPool& pool, const NamedExtents& minimum) {
  const ArraySchema schema(view.plan);
  std::vector<MeasuredBlock> blocks;
  std::vector<size_t> first_row_indexes;
  ArrayExtents extents = minimum.select_keys(schema);
  ResultSizeCheck size_check;
  FIDELIS_TRY(view.scan->run_scan<MeasuredBlock>(
      [&](RowBlock& block) -> Result<MeasuredBlock> {
        MeasuredBlock measured = FIDELIS_TRY(measure_block(schema, std::move(block)));
        if (measured.extents.row_count > 0) FIDELIS_TRY(release_rejected_rows(schema, measured));
        return measured;
      },
      [&](MeasuredBlock measured) {
        if (measured.extents.row_count == 0) return Status();
        first_row_indexes.push_back(extents.row_count);
        extents.add_extents(measured.extents);
        blocks.push_back(std::move(measured));
        return size_check.check_size(estimate_array_bytes(schema, extents));
      },
      size_check.make_progress_callback()));
  ArraySet arrays = FIDELIS_TRY(catch_allocation_failure(
      [&]() -> Result<ArraySet> { return allocate_arrays(schema, extents, blocks.size()); }));
  FIDELIS_TRY(pool.run_parallel(blocks.size(), [&](size_t index) {
    const MeasuredBlock measured = std::move(blocks[index]);
    return write_block_arrays(schema, measured, first_row_indexes[index], index, arrays);
  }));
  return arrays;
}

Status scan_arrays(const View& view, const std::function<Status(ArraySet)>& consume) {
  // The consumer may queue several blocks, beside those in `budget`.
  constexpr uint64_t kBlockLimitDivisor = 32;
  constexpr uint64_t kMinBlockBytes = 1 << 20;
  const uint64_t max_block_bytes =
      std::max(kMinBlockBytes, view.memory_limit_bytes / kBlockLimitDivisor);
  const ArraySchema schema(view.plan);
  // Padding may make the arrays any number of times larger than the block that the scan accounts
  // for.
  const auto budget = std::make_shared<ByteBudget>(view.memory_limit_bytes / 8);
  return view.scan->run_scan<PendingBlock>(
      [&](RowBlock& block) -> Result<PendingBlock> {
        MeasuredBlock measured = FIDELIS_TRY(measure_block(schema, std::move(block)));
        const uint64_t size_bytes = estimate_array_bytes(schema, measured.extents);
        if (measured.extents.row_count > 0 && size_bytes <= max_block_bytes) {
          if (ByteBudget::Reservation reservation = budget->try_reserve_bytes(size_bytes)) {
            ArraySet arrays = FIDELIS_TRY(convert_block(schema, measured));
            return PendingBlock(ReservedArrays{budget, std::move(reservation), std::move(arrays)});
          }
        }
        return PendingBlock(std::move(measured));
      },
      [&](PendingBlock pending) {
        if (auto* reserved = std::get_if<ReservedArrays>(&pending))
          return consume(std::move(reserved->arrays));
        return consume_in_parts(schema, std::get<MeasuredBlock>(pending), max_block_bytes, consume);
      });
}

}  // namespace fidelis

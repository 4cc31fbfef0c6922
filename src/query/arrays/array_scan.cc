#include "query/arrays/array_scan.h"

#include "base/allocation_failure.h"
#include "query/arrays/array_layout.h"
#include "query/arrays/array_writer.h"
#include "query/arrays/result_size_check.h"

namespace fidelis {

Result<ArraySet> read_arrays(const View& view, ThreadPool& pool, const NamedExtents& minimum) {
  const ArraySchema schema(view.plan);
  std::vector<MeasuredBlock> blocks;
  std::vector<size_t> first_row_indexes;
  ArrayExtents extents = minimum.select_keys(schema);
  ResultSizeCheck size_check;
  FIDELIS_TRY(view.scan->run_scan<MeasuredBlock>(
      [&](RowBlock& block) { return measure_block(schema, std::move(block)); },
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
  const ArraySchema schema(view.plan);
  return view.scan->run_scan<ArraySet>(
      [&](RowBlock& block) -> Result<ArraySet> {
        const MeasuredBlock measured = FIDELIS_TRY(measure_block(schema, std::move(block)));
        if (measured.extents.row_count == 0) return ArraySet();
        ArraySet arrays = allocate_arrays(schema, measured.extents, 1);
        FIDELIS_TRY(write_block_arrays(schema, measured, 0, 0, arrays));
        return arrays;
      },
      [&](ArraySet arrays) { return arrays.empty() ? Status() : consume(std::move(arrays)); });
}

}  // namespace fidelis

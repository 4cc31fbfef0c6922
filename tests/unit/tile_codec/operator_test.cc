#include <gtest/gtest.h>

#include <random>
#include <string>

#include "operators/cells_operator.h"
#include "operators/count_request.h"
#include "operators/tile_task.h"
#include "tests/unit/tile_codec/test_tile.h"

namespace fidelis {
namespace {

constexpr uint32_t kFrameSiteCount = 256;

struct StoredTestTile {
  explicit StoredTestTile(TestTile test_tile) : tile(std::move(test_tile)) {
    const EncodedTestTile encoded = encode_test_tile(tile);
    chunks = {encoded.sample_major_chunk, transpose_tile(encoded)};
    indexes = {{open_reader(chunks[0], encoded.sample_major)},
               {open_reader(chunks[1], encoded.position_major)}};
  }

  /// Runs `task` on copies of just its planned ranges.
  Result<std::string> run_task(const proto::TileTask& task, size_t layout_index) const {
    ChunkFragments fragments;
    const TaskPlan plan = FIDELIS_TRY(plan_tile_task(task, indexes[layout_index]));
    for (const auto [offset, size] : plan.ranges) {
      fragments.add_fragment(
          offset, Buffer::copy_from(chunks[layout_index].get_span().subspan(offset, size)));
    }
    const TaskResult result = FIDELIS_TRY(run_tile_task(task, indexes[layout_index], fragments));
    return std::string(view_as_text(result.bytes.get_span()));
  }

  FieldId find_genotype_field() const {
    return std::ranges::find(tile.schema.fields, "GT", &FieldSpec::name) -
           tile.schema.fields.begin();
  }

  TestTile tile;
  std::vector<Buffer> chunks;
  std::vector<OpenedIndex> indexes;
};

OwnedSelection draw_sparse_selection(const CellBlock& cells, uint32_t seed) {
  std::mt19937 random(seed);
  OwnedSelection selection = select_all(cells);
  const auto is_dropped = [&](uint32_t index) { return index != 1 && random() % 4 != 0; };
  std::erase_if(selection.site_indexes, is_dropped);
  if (seed % 2 == 0) std::erase_if(selection.sample_indexes, is_dropped);
  return selection;
}

proto::TileTask make_cells_task(const OwnedSelection& selection, const CellBlock& cells) {
  proto::TileTask task;
  set_task_sites(selection.site_indexes, task);
  set_task_samples(selection.sample_indexes, cells.sample_count, task);
  task.mutable_field_ids()->Assign(selection.field_ids.begin(), selection.field_ids.end());
  task.mutable_cells()->set_frame_site_count(kFrameSiteCount);
  return task;
}

Result<CellsResult> open_cells(const OwnedSelection& selection, std::string_view bytes) {
  return CellsResult::open_result(selection.site_indexes, kFrameSiteCount,
                                  Buffer::copy_from(view_as_bytes(bytes)));
}

TEST(TileOperators, CellsAreTheInputAndTheSameBytesFromEitherLayout) {
  for (uint32_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    const StoredTestTile stored(seed < 2 ? generate_realistic_tile(seed, 4500, 17)
                                         : generate_irregular_tile(seed, 600, 9));
    const OwnedSelection selection = draw_sparse_selection(stored.tile.cells, seed);
    const proto::TileTask task = make_cells_task(selection, stored.tile.cells);
    const std::string bytes = expect_value(stored.run_task(task, 0));
    EXPECT_EQ(bytes, expect_value(stored.run_task(task, 1)));
    const CellsResult result = expect_value(open_cells(selection, bytes));
    EXPECT_TRUE(has_same_cells(select_cells(stored.tile.cells, selection),
                               expect_value(result.decode_block(selection.get_view()))));
  }
}

TEST(TileOperators, GenotypeResultsDoNotDependOnTheLayout) {
  const StoredTestTile stored(generate_realistic_tile(1, 4500, 17));
  OwnedSelection selection = draw_sparse_selection(stored.tile.cells, 2);
  selection.field_ids = {stored.find_genotype_field()};
  proto::TileTask task = make_cells_task(selection, stored.tile.cells);

  const size_t stride = selection.sample_indexes.size();
  std::vector<int8_t> expected(selection.site_indexes.size() * stride);
  std::vector<int8_t> actual(expected.size(), 99);
  expect_value(stored.indexes[0].tile->decode_alternate_counts(
      selection.get_view(), ChunkFragments(stored.chunks[0]), expected.data(), stride));
  const auto result = expect_value(open_cells(selection, expect_value(stored.run_task(task, 1))));
  expect_value(result.decode_alternate_counts(selection.get_view(), actual.data(), stride));
  EXPECT_EQ(actual, expected);

  encode_call_fields({.genotype = selection.field_ids[0]}, *task.mutable_counts());
  task.mutable_counts()->set_lists_carriers(true);
  EXPECT_EQ(expect_value(stored.run_task(task, 0)), expect_value(stored.run_task(task, 1)));
}

TEST(TileOperators, InvalidTasksAndResultsAreRefused) {
  const StoredTestTile stored(generate_realistic_tile(1, 100, 8));
  OwnedSelection selection = select_all(stored.tile.cells);
  const proto::TileTask valid_task = make_cells_task(selection, stored.tile.cells);
  std::vector tasks(8, valid_task);
  tasks[0].clear_operation();
  tasks[1].add_site_counts(1);
  tasks[2].set_site_counts(0, kMaxTaskSiteCount + 1);
  tasks[3].set_first_site_indexes(0, UINT32_MAX);
  tasks[4].add_sample_indexes(8);
  tasks[5].add_field_ids(0);
  tasks[6].mutable_cells()->set_frame_site_count(0);
  encode_call_fields({.genotype = 77}, *tasks[7].mutable_counts());
  for (const proto::TileTask& task : tasks) {
    EXPECT_TRUE(stored.run_task(task, 1).has_code(ErrorCode::kInvalidArgument))
        << &task - tasks.data();
  }

  const std::string bytes = expect_value(stored.run_task(valid_task, 1));
  EXPECT_TRUE(open_cells(selection, bytes.substr(0, 50)).has_code(ErrorCode::kCorruption));
  const CellsResult result = expect_value(open_cells(selection, bytes));
  selection.sample_indexes.pop_back();
  EXPECT_TRUE(result.decode_block(selection.get_view()).has_code(ErrorCode::kCorruption));
}

}  // namespace
}  // namespace fidelis

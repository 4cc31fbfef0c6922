#include <gtest/gtest.h>

#include <random>
#include <string>

#include "matrix/genotype_code.h"
#include "operators/calls_reader.h"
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

  task.clear_cells();
  *task.mutable_counts()->mutable_call_fields() =
      encode_call_fields({.genotype = selection.field_ids[0]});
  encode_groups({{0}, {0, 1}}, *task.mutable_counts());
  task.mutable_counts()->set_lists_carriers(true);
  EXPECT_EQ(expect_value(stored.run_task(task, 0)), expect_value(stored.run_task(task, 1)));
}

/// Asks for the first ALT allele of every site.
proto::TileTask make_calls_task(const StoredTestTile& stored, const OwnedSelection& selection) {
  proto::TileTask task = make_cells_task(selection, stored.tile.cells);
  task.clear_cells();
  proto::CallsOperator& calls = *task.mutable_calls();
  *calls.mutable_call_fields() = encode_call_fields({.genotype = stored.find_genotype_field()});
  *calls.mutable_returned_field_ids() = task.field_ids();
  calls.mutable_allele_counts()->Resize(static_cast<int>(selection.site_indexes.size()), 1);
  *calls.mutable_allele_indexes() = calls.allele_counts();
  return task;
}

// One sample's units take a shorter path than the position-major ones.
TEST(TileOperators, CarriersDoNotDependOnTheLayout) {
  for (uint32_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    const StoredTestTile stored(
        (seed < 2 ? generate_realistic_tile : generate_irregular_tile)(seed, 1100, 2));
    OwnedSelection selection = seed % 2 == 0 ? select_all(stored.tile.cells)
                                             : draw_sparse_selection(stored.tile.cells, seed);
    selection.sample_indexes = {1};
    selection.field_ids = {stored.find_genotype_field()};
    proto::TileTask task = make_cells_task(selection, stored.tile.cells);
    task.clear_cells();
    *task.mutable_carriers()->mutable_call_fields() =
        encode_call_fields({.genotype = selection.field_ids[0]});
    const std::string expected = expect_value(stored.run_task(task, 1));
    EXPECT_FALSE(expected.empty());
    EXPECT_EQ(expect_value(stored.run_task(task, 0)), expected);
  }
}

TEST(TileOperators, CallsAreTheCarriersAndTheSameBytesFromEitherLayout) {
  const StoredTestTile stored(generate_realistic_tile(1, 4500, 40));
  const OwnedSelection selection = draw_sparse_selection(stored.tile.cells, 2);
  const proto::TileTask task = make_calls_task(stored, selection);
  const std::string bytes = expect_value(stored.run_task(task, 0));
  EXPECT_EQ(bytes, expect_value(stored.run_task(task, 1)));

  const CellBlock cells = select_cells(stored.tile.cells, selection);
  const size_t field_count = 1 + cells.columns.size();
  Buffer result = Buffer::copy_from(view_as_bytes(bytes));
  Buffer truncated = result.get_slice(0, result.size() - 1);
  CallsReader reader(
      {expect_value(TileCalls::take_frame(result, field_count, 0, cells.sample_count))},
      field_count);
  size_t carrier_count = 0;
  for (uint32_t site = 0; site < cells.site_count; ++site) {
    const FieldCells genotypes = find_field_cells(cells, site, stored.find_genotype_field());
    std::vector<uint32_t> expected;
    for (uint32_t sample = 0; sample < cells.sample_count; ++sample) {
      for (size_t index = 0; index < genotypes.shape.value_count; ++index) {
        if (decode_allele(genotypes.get_cell(sample).get_integer(index)) != 1) continue;
        expected.push_back(sample);
        break;
      }
    }
    const std::span<const uint32_t> carriers = expect_value(reader.read_allele());
    ASSERT_EQ(std::vector(carriers.begin(), carriers.end()), expected) << site;
    carrier_count += carriers.size();
    for (size_t column = 0; column < cells.columns.size() && !carriers.empty(); ++column) {
      const FieldCells field = find_field_cells(cells, site, selection.field_ids[column]);
      std::string expected_bytes;
      for (const uint32_t sample : carriers)
        expected_bytes += view_as_text(field.get_cell(sample).data);
      ASSERT_EQ(view_as_text(reader.get_fields()[1 + column].get_cells(carriers.size()).data),
                expected_bytes)
          << site;
    }
  }
  EXPECT_GT(carrier_count, 50U);
  EXPECT_TRUE(reader.read_allele().has_code(ErrorCode::kCorruption));
  EXPECT_TRUE(TileCalls::take_frame(truncated, field_count, 0, cells.sample_count)
                  .has_code(ErrorCode::kCorruption));
}

TEST(TileOperators, EachFrameOfCallsEqualsATaskOfItsAlleles) {
  constexpr uint32_t kFrameCount = 3;
  const StoredTestTile stored(generate_realistic_tile(1, 100, 8));
  OwnedSelection selection = select_all(stored.tile.cells);
  proto::TileTask task = make_calls_task(stored, selection);
  std::vector<std::vector<uint32_t>> frame_sites(kFrameCount);
  for (const uint32_t site : selection.site_indexes) {
    task.mutable_calls()->add_frame_indexes(site % kFrameCount);
    frame_sites[site % kFrameCount].push_back(site);
  }
  std::string expected;
  for (const std::vector<uint32_t>& sites : frame_sites) {
    selection.site_indexes = sites;
    expected += expect_value(stored.run_task(make_calls_task(stored, selection), 1));
  }
  EXPECT_EQ(expect_value(stored.run_task(task, 1)), expected);
}

/// Returns a tile of 10 samples with one allele, whose one carrier has the `cell` of one field.
TileCalls make_tile_calls(uint32_t first_sample_index, uint8_t carrier, const Bytes& cell) {
  Bytes alleles = {1};
  append_type_descriptor(alleles, {ValueType::kInt8, static_cast<uint32_t>(cell.size())});
  return {{Buffer::copy_from(alleles), Buffer::copy_from(Bytes{carrier}), Buffer::copy_from(cell)},
          first_sample_index,
          10};
}

TEST(TileOperators, CallsOfSeveralTilesAreJoinedUnlessTheyDisagree) {
  const TileCalls first = make_tile_calls(0, 3, {2, 4});
  CallsReader reader({first, make_tile_calls(10, 9, {4, 4})}, 1);
  const std::span<const uint32_t> carriers = expect_value(reader.read_allele());
  EXPECT_EQ(std::vector(carriers.begin(), carriers.end()), (std::vector<uint32_t>{3, 19}));
  const ByteSpan cells = reader.get_fields()[0].get_cells(2).data;
  EXPECT_EQ(Bytes(cells.begin(), cells.end()), (Bytes{2, 4, 4, 4}));

  TileCalls truncated = make_tile_calls(10, 9, {4, 4});
  truncated.streams.back() = truncated.streams.back().get_slice(0, 1);
  for (const TileCalls& second :
       {make_tile_calls(10, 9, {4}), make_tile_calls(10, 10, {4, 4}), truncated}) {
    EXPECT_TRUE(CallsReader({first, second}, 1).read_allele().has_code(ErrorCode::kCorruption));
  }
}

TEST(TileOperators, InvalidAllelesAndGroupsAreRefused) {
  const StoredTestTile stored(generate_realistic_tile(1, 100, 8));
  std::vector tasks(6, make_calls_task(stored, select_all(stored.tile.cells)));
  tasks[0].mutable_calls()->set_allele_counts(0, 2);
  tasks[1].mutable_calls()->set_allele_indexes(0, 0);
  tasks[2].mutable_calls()->set_allele_indexes(0, 1000);
  tasks[3].mutable_calls()->add_returned_field_ids(77);
  tasks[4].mutable_calls()->add_frame_indexes(0);
  tasks[5].mutable_calls()->mutable_frame_indexes()->Resize(100, UINT32_MAX);
  for (const proto::TileTask& task : tasks) {
    EXPECT_TRUE(stored.run_task(task, 1).has_code(ErrorCode::kInvalidArgument));
  }
  for (const SampleSubsets& groups :
       {SampleSubsets{{0, 8}}, SampleSubsets{{9, 1}}, SampleSubsets(1)}) {
    proto::CountsOperator request;
    encode_groups(groups, request);
    EXPECT_TRUE(decode_groups(request, 8).has_code(ErrorCode::kInvalidArgument));
  }
}

TEST(TileOperators, RemovedFieldsAreValidatedAndFollowTheSitesOfTheTask) {
  const std::vector<uint32_t> site_indexes = {3, 4, 5, 6, 7, 8, 9, 10, 500};
  proto::TileTask task;
  set_task_sites(site_indexes, task);
  task.add_field_ids(2);
  proto::TileTask::RemovedField& field = *task.add_removed_fields();
  field.set_field_id(2);
  field.set_site_bits("\x02\x01");
  const TaskSelection selection = expect_value(TaskSelection::expand_task(task, 1));
  CellBlock cells;
  RemovedTaskFields{&task, selection.site_indexes}.mark_fields(std::vector<uint32_t>{4, 9, 500},
                                                               cells);
  EXPECT_EQ(cells.omitted_fields, (std::vector<std::pair<uint32_t, FieldId>>{{0, 2}, {2, 2}}));

  std::vector invalid_tasks(4, task);
  invalid_tasks[0].mutable_removed_fields(0)->set_site_bits("\x02");
  invalid_tasks[1].mutable_removed_fields(0)->set_field_id(3);
  *invalid_tasks[2].add_removed_fields() = field;
  invalid_tasks[3].set_first_site_indexes(1, 0);
  for (const proto::TileTask& invalid_task : invalid_tasks)
    EXPECT_TRUE(TaskSelection::expand_task(invalid_task, 1).has_code(ErrorCode::kInvalidArgument));
}

TEST(TileOperators, InvalidTasksAndResultsAreRefused) {
  const StoredTestTile stored(generate_realistic_tile(1, 100, 8));
  OwnedSelection selection = select_all(stored.tile.cells);
  const proto::TileTask valid_task = make_cells_task(selection, stored.tile.cells);
  std::vector tasks(9, valid_task);
  tasks[0].clear_cells();
  tasks[1].add_site_counts(1);
  tasks[2].set_site_counts(0, kMaxTaskSiteCount + 1);
  tasks[3].set_first_site_indexes(0, UINT32_MAX);
  tasks[4].add_sample_indexes(8);
  tasks[5].add_field_ids(0);
  tasks[6].mutable_cells()->set_frame_site_count(0);
  tasks[8].mutable_counts();
  tasks[7].clear_cells();
  *tasks[7].mutable_counts()->mutable_call_fields() = encode_call_fields({.genotype = 77});
  for (const proto::TileTask& task : tasks) {
    EXPECT_TRUE(stored.run_task(task, 1).has_code(ErrorCode::kInvalidArgument))
        << task.ShortDebugString();
  }

  const std::string bytes = expect_value(stored.run_task(valid_task, 1));
  EXPECT_TRUE(open_cells(selection, bytes.substr(0, 50)).has_code(ErrorCode::kCorruption));
  const CellsResult result = expect_value(open_cells(selection, bytes));
  selection.sample_indexes.pop_back();
  EXPECT_TRUE(result.decode_block(selection.get_view()).has_code(ErrorCode::kCorruption));
}

}  // namespace
}  // namespace fidelis

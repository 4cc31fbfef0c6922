#include "query/output/calls/call_fetcher.h"

#include <algorithm>
#include <map>
#include <utility>

#include "executor/scan_resources.h"
#include "operators/calls_reader.h"
#include "operators/count_request.h"
#include "operators/task_selection.h"
#include "query/rows/local_allele_remap.h"

namespace fidelis {
namespace {

/// Returns fields[field_index] for the two alleles of a split row.
Result<FieldCells> split_field(const BatchCalls& calls, const FetchedFields& fetched,
                               std::span<const FieldCells> fields, size_t field_index,
                               ScratchArena& arena) {
  const FieldCells& cells = fields[field_index];
  const AlleleDependence dependence = fetched.dependences[field_index];
  const auto indexes =
      make_split_allele_map(calls.record->allele_count, calls.record->allele_index);
  const AlleleMap map{indexes, 2, fields[0]};
  const auto carrier_count = static_cast<uint32_t>(calls.sample_indexes.size());
  if (!lists_local_alleles(dependence) && !refers_to_local_alleles(dependence)) {
    return remap_cells(cells, carrier_count, dependence, map, arena);
  }
  for (size_t index = lists_local_alleles(dependence) ? field_index : 0; index < fields.size();
       ++index) {
    const LocalAlleles alleles{fields[index],
                               fetched.dependences[index] == AlleleDependence::kLocalAlleles};
    if (lists_local_alleles(fetched.dependences[index]) && alleles.is_present()) {
      return remap_local_cells(cells, carrier_count, dependence, alleles, map, arena);
    }
  }
  if (has_only_missing_cells(cells, carrier_count)) return cells;
  return make_error(ErrorCode::kFailedPrecondition, "the record has neither LAA nor LA");
}

Result<FieldCells> repeat_allele_end(const BatchCalls& calls, ScratchArena& arena) {
  const int64_t end = calls.row->allele.end;
  if (end > INT32_MAX) {
    return make_error(ErrorCode::kUnsupported, "{}: END={} does not fit the 32-bit column",
                      calls.row->contig, end);
  }
  uint8_t* const cells = arena.allocate_bytes(calls.sample_indexes.size() * sizeof(int32_t));
  for (size_t index = 0; index < calls.sample_indexes.size(); ++index)
    store_unaligned(cells + (index * sizeof(int32_t)), static_cast<int32_t>(end));
  return FieldCells{{ValueType::kInt32, 1}, cells};
}

Status set_columns(const CallSchema& schema, const FetchedFields& fetched, const BatchCalls& calls,
                   std::span<const FieldCells> fields, ScratchArena& arena,
                   std::span<FieldCells> columns) {
  const NormalizedAllele& allele = calls.row->allele;
  const bool is_biallelic = calls.record->allele_count == 2;
  const bool has_same_bases = allele.kind != AlleleKind::kSequence ||
                              allele.reference.size() == calls.record->reference_length;
  for (size_t column = 0; column < columns.size(); ++column) {
    if (schema.columns[column].is_end)
      columns[column] = FIDELIS_TRY(repeat_allele_end(calls, arena));
    const std::optional<size_t> field_index = fetched.field_indexes[column];
    if (!field_index) continue;
    columns[column] = fields[*field_index];
    if (!needs_remap(fetched.dependences[*field_index], is_biallelic, has_same_bases) ||
        columns[column].shape.get_cell_size() == 0) {
      continue;
    }
    const Result<FieldCells> cells = split_field(calls, fetched, fields, *field_index, arena);
    if (!cells) {
      return cells.get_error().add_context(fmt::format(
          "{}:{}: cannot remap FORMAT/{}, which --fields can leave out", calls.row->contig,
          calls.row->allele.position + 1, schema.columns[column].name));
    }
    columns[column] = *cells;
  }
  return {};
}

/// Repeats the record's keys, because the records of one batch are far apart in memory.
struct RequestedCalls {
  uint32_t site_index;
  uint32_t allele_index;
  BatchCalls* calls;

  auto operator<=>(const RequestedCalls&) const = default;
};

}  // namespace

/// The calls in one site group of one batch.
struct CallFetcher::SiteGroupCalls {
  uint32_t batch_index = 0;
  uint32_t site_group_index = 0;
  /// Ascending by site and allele.
  std::vector<RequestedCalls> calls;
  /// Of the cells in BCF's layout, which are about twice their compressed size.
  uint64_t cell_bytes = 0;
  /// By tile.
  std::vector<Buffer> results;
};

CallFetcher::CallFetcher(ScanResources& resources, ThreadPool& thread_pool, const CountScan& scan,
                         const CallSchema& schema)
    : scan_(scan),
      schema_(schema),
      thread_pool_(thread_pool),
      executor_(resources, scan.get_request(), scan.get_snapshot()) {
  for (const ScanBatch& batch : scan.get_snapshot().batches)
    tiles_.push_back(list_tile_samples(batch));
}

Result<FetchedCalls> CallFetcher::fetch_calls(std::vector<AlleleCount> rows) {
  FetchedCalls fetched{std::move(rows)};
  size_t record_count = 0;
  for (const AlleleCount& row : fetched.rows) record_count += row.records.size();
  fetched.calls.reserve(record_count);
  for (const AlleleCount& row : fetched.rows) {
    for (const CarrierRecord& record : row.records) {
      fetched.calls.push_back({&row, &record, &scan_.get_snapshot().batches[record.batch_index]});
    }
  }
  std::vector<SiteGroupCalls> groups;
  std::map<std::pair<uint32_t, uint32_t>, size_t> group_indexes;
  // By batch, so that the map is searched only where the site group changes.
  std::vector<size_t> latest_indexes(tiles_.size(), SIZE_MAX);
  for (BatchCalls& calls : fetched.calls) {
    const std::pair key(calls.record->batch_index,
                        static_cast<uint32_t>(calls.record->site_key >> 32));
    size_t& index = latest_indexes[key.first];
    if (index == SIZE_MAX || groups[index].site_group_index != key.second) {
      index = group_indexes.try_emplace(key, groups.size()).first->second;
      if (index == groups.size()) groups.push_back({key.first, key.second});
    }
    SiteGroupCalls& group = groups[index];
    group.calls.push_back(
        {static_cast<uint32_t>(calls.record->site_key), calls.record->allele_index, &calls});
    group.cell_bytes += calls.record->carrier_count * calls.record->cell_size_bytes;
  }
  fetched.storage.resize(groups.size());
  // The caller bounds the results through `rows`.
  TileTaskStream stream(thread_pool_);
  for (size_t index = 0; index < groups.size(); ++index)
    FIDELIS_TRY(submit_tasks(groups[index], fetched.storage[index], index, stream));
  FIDELIS_TRY(stream.merge_results());
  return fetched;
}

Status CallFetcher::submit_tasks(SiteGroupCalls& group, CallStorage& storage,
                                 size_t partition_index, TileTaskStream& stream) {
  const Result<std::vector<TileSamples>>& tiles = tiles_[group.batch_index];
  if (!tiles) return tiles.get_error();
  if (!std::ranges::is_sorted(group.calls)) std::ranges::sort(group.calls);
  proto::TileTask task;
  proto::CallsOperator& request = *task.mutable_calls();
  std::vector<uint32_t> site_indexes;
  const bool may_fill_gaps =
      group.calls.back().site_index - group.calls.front().site_index < kMaxTaskSiteCount;
  for (const auto [site_index, allele_index, calls] : group.calls) {
    // A site without alleles takes less time than another run of sites, and none to decode.
    constexpr uint32_t kMaxGapSiteCount = 8;
    const bool fills_gap = may_fill_gaps && !site_indexes.empty() &&
                           site_index - site_indexes.back() <= kMaxGapSiteCount;
    while (fills_gap && site_indexes.back() + 1 < site_index) {
      site_indexes.push_back(site_indexes.back() + 1);
      request.add_allele_counts(0);
    }
    if (site_indexes.empty() || site_indexes.back() != site_index) {
      site_indexes.push_back(site_index);
      request.add_allele_counts(0);
    }
    ++*request.mutable_allele_counts()->rbegin();
    request.add_allele_indexes(allele_index);
  }
  set_task_sites(site_indexes, task);
  const CallFields& call_fields = scan_.get_plan().batches[group.batch_index].schema.fields;
  const std::vector<FieldId>& returned_ids = schema_.batches[group.batch_index].field_ids;
  *request.mutable_call_fields() = encode_call_fields(call_fields);
  request.mutable_returned_field_ids()->Assign(returned_ids.begin(), returned_ids.end());
  std::vector<FieldId> field_ids;
  std::ranges::set_union(returned_ids, call_fields.list_field_ids(), std::back_inserter(field_ids));
  task.mutable_field_ids()->Assign(field_ids.begin(), field_ids.end());
  const uint64_t result_bytes = (group.cell_bytes / 2 / tiles->size()) + group.calls.size();
  const auto merge_result = [this, &group, &storage, &tiles](Buffer result) {
    group.results.push_back(std::move(result));
    return group.results.size() == tiles->size() ? join_results(group, storage) : Status();
  };
  for (const TileSamples& samples : *tiles) {
    FIDELIS_TRY(stream.add_task(executor_.submit_task(group.batch_index, group.site_group_index,
                                                      samples, task, result_bytes),
                                partition_index, result_bytes, merge_result));
  }
  return {};
}

Status CallFetcher::join_results(SiteGroupCalls& group, CallStorage& storage) const {
  const std::vector<TileSamples>& tiles = *tiles_[group.batch_index];
  const FetchedFields& fetched = schema_.batches[group.batch_index];
  const size_t field_count = fetched.dependences.size();
  std::vector<TileCalls> tile_calls(tiles.size());
  FIDELIS_TRY(thread_pool_.run_parallel(tiles.size(), [&](size_t index) -> Status {
    const Buffer result = std::exchange(group.results[index], {});
    tile_calls[index] = FIDELIS_TRY(TileCalls::open_result(result.get_span(), field_count,
                                                           tiles[index].first_output_sample,
                                                           tiles[index].sample_indexes.size()));
    return {};
  }));
  CallsReader reader(std::move(tile_calls), field_count);
  storage.joined_cells = reader.get_storage();
  const proto::Manifest& manifest = *scan_.get_snapshot().batches[group.batch_index].manifest;
  const size_t column_count = schema_.columns.size();
  storage.columns.resize(group.calls.size() * column_count);
  for (size_t index = 0; index < group.calls.size(); ++index) {
    constexpr size_t kPrefetchDistance = 8;
    if (index + (2 * kPrefetchDistance) < group.calls.size()) {
      __builtin_prefetch(group.calls[index + (2 * kPrefetchDistance)].calls);
      const BatchCalls& later = *group.calls[index + kPrefetchDistance].calls;
      __builtin_prefetch(&later.record->allele_count);
      __builtin_prefetch(&later.row->allele);
    }
    BatchCalls& calls = *group.calls[index].calls;
    calls.sample_indexes = FIDELIS_TRY(reader.read_allele());
    if (calls.sample_indexes.empty()) continue;
    const auto columns = std::span(storage.columns).subspan(index * column_count, column_count);
    FIDELIS_TRY(
        set_columns(schema_, fetched, calls, reader.get_fields(), storage.split_cells, columns));
    calls.columns = columns;
    calls.has_phase_prefixes = manifest.has_phase_prefixes();
  }
  return {};
}

}  // namespace fidelis

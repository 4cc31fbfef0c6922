#include "query/calls/call_fetcher.h"

#include <algorithm>
#include <map>
#include <utility>

#include "executor/scan_resources.h"
#include "operators/calls_operator.h"
#include "operators/count_request.h"
#include "query/view/local_allele_remap.h"

namespace fidelis {
namespace {

/// Concatenates one field of the latest allele of `readers`, which have `carrier_count` carriers.
Result<FieldCells> concatenate_cells(std::span<const CallsReader* const> readers,
                                     size_t field_index, size_t carrier_count,
                                     ScratchArena& arena) {
  const FieldShape shape = readers[0]->get_cells(field_index).shape;
  uint8_t* const start = arena.allocate_bytes(carrier_count * shape.get_cell_size());
  uint8_t* end = start;
  for (const CallsReader* reader : readers) {
    const TypedValue cells = reader->get_cells(field_index);
    if (cells.shape != shape) {
      return make_error(ErrorCode::kCorruption,
                        "the tiles of one record differ in the shape of field_index={}",
                        field_index);
    }
    end = std::copy(cells.data.begin(), cells.data.end(), end);
  }
  return FieldCells{shape, start};
}

/// Returns fields[field_index] for the two alleles of a split row.
Result<FieldCells> split_field(const BatchCalls& calls, const FetchedFields& fetched,
                               std::span<const FieldCells> fields, size_t field_index,
                               ScratchArena& arena) {
  const FieldCells& cells = fields[field_index];
  const AlleleDependence dependence = fetched.dependences[field_index];
  const NormalizedAllele& allele = calls.row->allele;
  const bool has_same_bases = allele.kind != AlleleKind::kSequence ||
                              allele.reference.size() == calls.record->reference_length;
  if (!needs_remap(dependence, calls.record->allele_count == 2, has_same_bases) ||
      cells.shape.get_cell_size() == 0) {
    return cells;
  }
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

Status set_columns(const CallSchema& schema, std::span<const CallsReader* const> readers,
                   ScratchArena& arena, BatchCalls& calls) {
  const FetchedFields& fetched = schema.batches[calls.record->batch_index];
  std::vector<FieldCells> fields(fetched.dependences.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    fields[index] =
        FIDELIS_TRY(concatenate_cells(readers, index, calls.sample_indexes.size(), arena));
  }
  calls.columns.resize(schema.columns.size());
  for (size_t column = 0; column < schema.columns.size(); ++column) {
    if (schema.columns[column].is_end)
      calls.columns[column] = FIDELIS_TRY(repeat_allele_end(calls, arena));
    const std::optional<size_t> field_index = fetched.field_indexes[column];
    if (!field_index) continue;
    const Result<FieldCells> cells = split_field(calls, fetched, fields, *field_index, arena);
    if (!cells) {
      return cells.get_error().add_context(fmt::format(
          "{}:{}: cannot remap FORMAT/{}, which --fields can leave out", calls.row->contig,
          calls.row->allele.position + 1, schema.columns[column].name));
    }
    calls.columns[column] = *cells;
  }
  return {};
}

}  // namespace

/// The calls in one site group of one batch.
struct CallFetcher::SiteGroupCalls {
  uint32_t batch_index = 0;
  uint32_t site_group_index = 0;
  /// Ascending by site and allele.
  std::vector<BatchCalls*> calls;
  /// These two have one element per tile.
  std::vector<TaskFuture> futures;
  std::vector<std::optional<Buffer>> results;
};

CallFetcher::CallFetcher(ScanResources& resources, const CountScan& scan, const CallSchema& schema)
    : scan_(scan),
      schema_(schema),
      thread_pool_(*resources.options.thread_pool),
      executor_(resources, scan.get_request(), scan.get_snapshot()) {
  for (const ScanBatch& batch : scan.get_snapshot().batches)
    tiles_.push_back(list_tile_samples(batch));
}

Result<FetchedCalls> CallFetcher::fetch_calls(std::vector<AlleleCount> rows) {
  FetchedCalls fetched{std::move(rows)};
  for (const AlleleCount& row : fetched.rows) {
    for (const CarrierRecord& record : row.records) {
      fetched.calls.push_back({&row, &record, &scan_.get_snapshot().batches[record.batch_index]});
    }
  }
  std::vector<SiteGroupCalls> groups;
  std::map<std::pair<uint32_t, uint32_t>, size_t> group_indexes;
  for (BatchCalls& calls : fetched.calls) {
    const std::pair key(calls.record->batch_index,
                        static_cast<uint32_t>(calls.record->site_key >> 32));
    const auto [entry, is_new] = group_indexes.try_emplace(key, groups.size());
    if (is_new) groups.push_back({key.first, key.second});
    groups[entry->second].calls.push_back(&calls);
  }
  for (SiteGroupCalls& group : groups) FIDELIS_TRY(submit_tasks(group));
  for (SiteGroupCalls& group : groups) {
    for (TaskFuture& future : group.futures) group.results.push_back(FIDELIS_TRY(future.get()));
  }
  fetched.arenas.resize(groups.size());
  FIDELIS_TRY(thread_pool_.run_parallel(groups.size(), [&](size_t index) {
    return join_results(groups[index], fetched.arenas[index]);
  }));
  return fetched;
}

Status CallFetcher::submit_tasks(SiteGroupCalls& group) {
  const Result<std::vector<TileSamples>>& tiles = tiles_[group.batch_index];
  if (!tiles) return tiles.get_error();
  std::ranges::sort(group.calls, {}, [](const BatchCalls* calls) {
    return std::pair(calls->record->site_key, calls->record->allele_index);
  });
  proto::TileTask task;
  proto::CallsOperator& request = *task.mutable_calls();
  std::vector<uint32_t> site_indexes;
  for (const BatchCalls* calls : group.calls) {
    const auto site_index = static_cast<uint32_t>(calls->record->site_key);
    if (site_indexes.empty() || site_indexes.back() != site_index) {
      site_indexes.push_back(site_index);
      request.add_allele_counts(0);
    }
    ++*request.mutable_allele_counts()->rbegin();
    request.add_allele_indexes(calls->record->allele_index);
  }
  set_task_sites(site_indexes, task);
  const CallFields& call_fields = scan_.get_plan().batches[group.batch_index].schema.fields;
  const std::vector<FieldId>& returned_ids = schema_.batches[group.batch_index].field_ids;
  *request.mutable_call_fields() = encode_call_fields(call_fields);
  request.mutable_returned_field_ids()->Assign(returned_ids.begin(), returned_ids.end());
  std::vector<FieldId> field_ids;
  std::ranges::set_union(returned_ids, call_fields.list_field_ids(), std::back_inserter(field_ids));
  task.mutable_field_ids()->Assign(field_ids.begin(), field_ids.end());
  for (const TileSamples& samples : *tiles) {
    group.futures.push_back(
        executor_.submit_task(group.batch_index, group.site_group_index, samples, task));
  }
  return {};
}

Status CallFetcher::join_results(const SiteGroupCalls& group, ScratchArena& arena) const {
  const std::vector<TileSamples>& tiles = *tiles_[group.batch_index];
  const size_t field_count = schema_.batches[group.batch_index].dependences.size();
  // A tile of a withdrawn batch has no result.
  std::vector<std::optional<CallsReader>> readers(tiles.size());
  FIDELIS_TRY(thread_pool_.run_parallel(tiles.size(), [&](size_t index) -> Status {
    if (const std::optional<Buffer>& result = group.results[index]) {
      readers[index] = FIDELIS_TRY(CallsReader::open_result(result->get_span(), field_count,
                                                            tiles[index].sample_indexes.size()));
    }
    return {};
  }));
  std::vector<const CallsReader*> carrier_readers;
  for (BatchCalls* calls : group.calls) {
    carrier_readers.clear();
    calls->sample_indexes.reserve(calls->record->carrier_count);
    for (size_t index = 0; index < tiles.size(); ++index) {
      std::optional<CallsReader>& reader = readers[index];
      if (!reader) continue;
      FIDELIS_TRY(reader->read_allele(tiles[index].first_output_sample, calls->sample_indexes));
      if (reader->get_carrier_count() > 0) carrier_readers.push_back(&*reader);
    }
    if (!carrier_readers.empty()) FIDELIS_TRY(set_columns(schema_, carrier_readers, arena, *calls));
  }
  return {};
}

}  // namespace fidelis

#include "query/output/calls/call_fetcher.h"

#include <algorithm>
#include <utility>

#include "base/allocation_failure.h"
#include "executor/scan_resources.h"
#include "query/rows/local_allele_remap.h"

namespace fidelis {
namespace {

/// Returns fields[field_index] for the two alleles of a split row.
Result<FieldCells> split_field(const RequestedAllele& allele, uint32_t carrier_count,
                               const FetchedFields& fetched, std::span<const FieldCells> fields,
                               size_t field_index, ScratchArena& arena) {
  const FieldCells& cells = fields[field_index];
  const AlleleDependence dependence = fetched.dependences[field_index];
  const auto indexes = make_split_allele_map(allele.allele_count, allele.allele_index);
  const AlleleMap map{indexes, 2, fields[0]};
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

Status set_columns(const CallSchema& schema, const FetchedFields& fetched,
                   const RequestedAllele& allele, const BatchCalls& calls,
                   std::span<const FieldCells> fields, ScratchArena& arena,
                   std::span<FieldCells> columns) {
  for (size_t column = 0; column < columns.size(); ++column) {
    if (schema.columns[column].is_end)
      columns[column] = FIDELIS_TRY(repeat_allele_end(calls, arena));
    const std::optional<size_t> field_index = fetched.field_indexes[column];
    if (!field_index) continue;
    columns[column] = fields[*field_index];
    if (!needs_remap(fetched.dependences[*field_index], allele.allele_count == 2,
                     allele.has_same_bases) ||
        columns[column].shape.get_cell_size() == 0) {
      continue;
    }
    const Result<FieldCells> cells =
        split_field(allele, calls.sample_indexes.size(), fetched, fields, *field_index, arena);
    if (!cells) {
      return cells.get_error().add_context(fmt::format(
          "{}:{}: cannot remap FORMAT/{}, which --fields can leave out", calls.row->contig,
          calls.row->allele.position + 1, schema.columns[column].name));
    }
    columns[column] = *cells;
  }
  return {};
}

std::vector<CallBatch> describe_batches(const CountScan& scan, const CallSchema& schema) {
  std::vector<CallBatch> batches;
  batches.reserve(schema.batches.size());
  for (size_t index = 0; index < schema.batches.size(); ++index)
    batches.emplace_back(scan, schema, index);
  return batches;
}

}  // namespace

bool PlannedFetch::is_sent() const {
  return std::ranges::all_of(frames, [](const Frame& frame) { return frame.request->is_sent(); });
}

void PlannedFetch::send_requests() const {
  for (const Frame& frame : frames) frame.request->send_request();
}

CallFetcher::CallFetcher(ScanResources& resources, ThreadPool& thread_pool, const CountScan& scan,
                         const CallSchema& schema)
    : scan_(scan),
      schema_(schema),
      thread_pool_(thread_pool),
      batches_(describe_batches(scan, schema)),
      executor_(resources, scan.get_request(), scan.get_snapshot()),
      chunks_(executor_, scan, batches_),
      open_requests_(batches_.size()) {}

Status CallFetcher::add_row(const AlleleCount& row) {
  for (const CarrierRecord& record : open_fetch_.rows.emplace_back(row).records) {
    CallRequest* const& request = open_requests_[record.batch_index].framed_request;
    if (request == nullptr || !request->admits_record(record)) FIDELIS_TRY(open_frame(record));
    std::vector<uint32_t>& offsets = open_fetch_.call_offsets;
    open_fetch_.compressed_bytes += request->add_record(row.allele, record, offsets.back());
    offsets.push_back(offsets.back() + request->get_source_count());
  }
  return {};
}

Status CallFetcher::open_frame(const CarrierRecord& record) {
  const CallBatch& batch = batches_[record.batch_index];
  if (!batch.tiles) return batch.tiles.get_error();
  OpenRequest& open = open_requests_[record.batch_index];
  std::shared_ptr<CallRequest> request = open.request.lock();
  if (!request || !request->admits_record(record)) {
    if (request) request->send_request();
    request = std::make_shared<CallRequest>(executor_, batch, chunks_, record.site_key >> 32);
  }
  open = {request, request.get()};
  open_fetch_.frames.push_back({request, request->add_frame()});
  return {};
}

PlannedFetch CallFetcher::close_fetch() {
  for (OpenRequest& open : open_requests_) open.framed_request = nullptr;
  return std::exchange(open_fetch_, {});
}

Result<FetchedCalls> CallFetcher::fetch_calls(PlannedFetch planned) {
  FIDELIS_TRY(fetch_status_);
  FetchedCalls fetched{std::move(planned.rows)};
  fetched.calls.reserve(planned.call_offsets.back());
  auto end_offset = planned.call_offsets.begin();
  for (const AlleleCount& row : fetched.rows) {
    for (const CarrierRecord& record : row.records) {
      const ScanBatch& batch = scan_.get_snapshot().batches[record.batch_index];
      fetched.calls.resize(*++end_offset,
                           {.row = &row,
                            .batch = &batch,
                            .has_phase_prefixes = batch.manifest->has_phase_prefixes()});
    }
  }
  fetch_status_ = catch_allocation_failure([&] { return read_frames(planned, fetched); });
  FIDELIS_TRY(fetch_status_);
  return fetched;
}

Status CallFetcher::read_frames(const PlannedFetch& planned, FetchedCalls& fetched) {
  struct SourceRead {
    const PlannedFetch::Frame* frame;
    size_t source_index;
    size_t storage_index;
    bool is_complete = false;
  };
  std::vector<SourceRead> reads;
  for (const PlannedFetch::Frame& frame : planned.frames) {
    for (size_t index = 0; index < frame.request->get_source_count(); ++index)
      reads.push_back({&frame, index, reads.size()});
  }
  fetched.storage.resize(reads.size());
  while (!reads.empty()) {
    // Only this thread waits, so that the pool's threads stay free for formatting.
    for (const PlannedFetch::Frame& frame : planned.frames) frame.request->wait_for_pages();
    for (const PlannedFetch::Frame& frame : planned.frames)
      FIDELIS_TRY(frame.request->wait_for_tasks());
    FIDELIS_TRY(thread_pool_.run_parallel(reads.size(), [&](size_t index) -> Status {
      SourceRead& read = reads[index];
      read.is_complete = FIDELIS_TRY(read_source(*read.frame, read.source_index, fetched.calls,
                                                 fetched.storage[read.storage_index]));
      return {};
    }));
    std::erase_if(reads, [](const SourceRead& read) { return read.is_complete; });
  }
  return {};
}

Result<bool> CallFetcher::read_source(const PlannedFetch::Frame& frame, size_t source_index,
                                      std::span<BatchCalls> all_calls, CallStorage& storage) const {
  CallRequest& request = *frame.request;
  const size_t column_count = schema_.columns.size();
  const CallFrame& alleles = request.get_frame(frame.frame_index);
  storage.arena.release_bytes();
  storage.columns.resize(alleles.size() * column_count);
  for (const RequestedAllele& allele : alleles)
    __builtin_prefetch(&all_calls[allele.call_offset + source_index], /*rw=*/1);
  std::vector<BatchCalls*> filled_calls;
  const CarrierSink fill_calls = [&](const RequestedAllele& allele,
                                     std::span<const uint32_t> sample_indexes,
                                     std::span<const FieldCells> fields) {
    const auto columns =
        std::span(storage.columns).subspan(filled_calls.size() * column_count, column_count);
    BatchCalls& calls = all_calls[allele.call_offset + source_index];
    filled_calls.push_back(&calls);
    calls.sample_indexes = sample_indexes;
    calls.columns = columns;
    return set_columns(schema_, request.get_batch().fetched_fields, allele, calls, fields,
                       storage.arena, columns);
  };
  if (FIDELIS_TRY(
          request.read_frame(source_index, frame.frame_index, thread_pool_, storage, fill_calls)))
    return true;
  for (BatchCalls* const calls : filled_calls) {
    calls->sample_indexes = {};
    calls->columns = {};
  }
  return false;
}

}  // namespace fidelis

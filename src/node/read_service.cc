#include "node/read_service.h"

#include "base/log.h"
#include "model/sparse_slot.h"
#include "model/trimmed_run.h"
#include "node/connection_quota.h"
#include "node/reconstruction_service.h"
#include "storage/user_counters.h"

namespace fidelis {
namespace {

using PagesResult = Result<std::vector<Buffer>>;

/// Bounds the memory that a client takes by sending reads and not receiving their answers.
constexpr uint64_t kMaxPendingBytesPerConnection = uint64_t{1} << 30;

Histogram& get_scan_latency() {
  static Histogram& histogram =
      get_histogram("fidelis_node_scan_read_seconds", "Time to answer a scan's read request.");
  return histogram;
}

/// Returns the number of pages that the request counts for.
Result<uint64_t> validate_read_request(const proto::ReadChunksRequest& request) {
  uint64_t page_count = 0;
  for (const proto::ChunkRead& read : request.reads()) {
    if (read.first_pages_size() != read.page_counts_size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "first_pages has {} elements but page_counts has {}",
                        read.first_pages_size(), read.page_counts_size());
    }
    // Empty reads and runs count too, so that their number is bounded.
    page_count += read.first_pages().empty() ? 1 : 0;
    for (int index = 0; index < read.first_pages_size(); ++index) {
      if (read.first_pages(index) > get_page_count(kMaxChunkBytes)) {
        return make_error(ErrorCode::kInvalidArgument, "first_page={} is past the largest chunk",
                          read.first_pages(index));
      }
      page_count += std::max(1U, read.page_counts(index));
    }
  }
  if (page_count > kMaxReadPageCount) {
    return make_error(ErrorCode::kInvalidArgument, "read too large: page_count={} limit={}",
                      page_count, kMaxReadPageCount);
  }
  return page_count;
}

std::vector<PageRange> parse_runs(const proto::ChunkRead& read) {
  std::vector<PageRange> runs;
  runs.reserve(read.first_pages_size());
  for (int index = 0; index < read.first_pages_size(); ++index)
    runs.push_back({read.first_pages(index), read.page_counts(index)});
  return runs;
}

/// Returns nothing for a read of whole pages.
Result<std::vector<TrimmedRun>> parse_trimmed_runs(const proto::ChunkRead& read) {
  std::vector<TrimmedRun> runs;
  if (read.head_skip_bytes().empty() && read.tail_skip_bytes().empty()) return runs;
  if (read.head_skip_bytes_size() != read.first_pages_size() ||
      read.tail_skip_bytes_size() != read.first_pages_size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "head_skip_bytes and tail_skip_bytes must have run_count={} elements",
                      read.first_pages_size());
  }
  for (int index = 0; index < read.first_pages_size(); ++index) {
    const TrimmedRun run{{read.first_pages(index), read.page_counts(index)},
                         read.head_skip_bytes(index),
                         read.tail_skip_bytes(index)};
    if (!run.is_valid()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid trim: head_skip_bytes={} tail_skip_bytes={} page_count={}",
                        run.head_skip_bytes, run.tail_skip_bytes, run.pages.page_count);
    }
    runs.push_back(run);
  }
  return runs;
}

/// No element of `pages` spans two runs.
PagesResult trim_pages(const ChunkKey& key, std::span<const TrimmedRun> runs,
                       std::span<const Buffer> pages, uint32_t& edge_checksum) {
  std::vector<Buffer> output;
  for (const TrimmedRun& run : runs) {
    size_t count = 0;
    for (uint64_t page_count = 0; page_count < run.pages.page_count; ++count) {
      page_count += pages[count].size() / kPageBytes;
    }
    FIDELIS_TRY(run.append_wire_form(key, pages.first(count), output, edge_checksum));
    pages = pages.subspan(count);
  }
  return output;
}

/// Collects the reads of one request. The last of them to finish releases it, which answers.
class ReadResponder {
 public:
  ReadResponder(const NodeContext& context, std::shared_ptr<ServerCall> call,
                const proto::ReadChunksRequest& request, std::shared_ptr<void> reservation)
      : call_(std::move(call)),
        reservation_(std::move(reservation)),
        traffic_class_(request.traffic_class()),
        request_cost_bytes_(context.store.get_reader().get_request_cost_bytes()),
        load_(measure_load(context.load_meter, context.store)),
        activity_(traffic_class_ == proto::TRAFFIC_CLASS_SCAN
                      ? context.load_meter.begin_request(call_->get_peer().name)
                      : nullptr),
        results_(request.reads_size(), std::vector<Buffer>()),
        edge_checksums_(request.reads_size()) {}

  ~ReadResponder() {
    proto::ReadChunksResponse response;
    response.set_request_cost_bytes(request_cost_bytes_);
    *response.mutable_load() = load_;
    response.set_node_microseconds((Clock::now() - start_time_) / 1us);
    Attachment attachment;
    size_t size_bytes = 0;
    for (PagesResult& result : results_) {
      const uint32_t edge_checksum = edge_checksums_[response.outcomes_size()];
      proto::ReadOutcome& outcome = *response.add_outcomes();
      outcome.set_edge_checksum(edge_checksum);
      if (!result) {
        outcome.set_error_code(static_cast<uint32_t>(result.get_error().code));
        outcome.set_error_message(result.get_error().message);
        continue;
      }
      for (Buffer& pages : *result) {
        size_bytes += pages.size();
        attachment.push_back(std::move(pages));
      }
    }
    if (call_->is_cancelled()) return;
    record_read_response(*call_, traffic_class_, size_bytes, start_time_);
    call_->send_response(response, std::move(attachment));
  }

  /// Thread-safe for distinct indexes.
  void set_result(size_t read_index, PagesResult result, uint32_t edge_checksum = 0) {
    edge_checksums_[read_index] = edge_checksum;
    results_[read_index] = std::move(result);
  }

 private:
  const std::shared_ptr<ServerCall> call_;
  const std::shared_ptr<void> reservation_;
  const proto::TrafficClass traffic_class_;
  const uint64_t request_cost_bytes_;
  const proto::NodeLoad load_;
  const std::shared_ptr<void> activity_;
  const TimePoint start_time_ = Clock::now();
  std::vector<PagesResult> results_;
  std::vector<uint32_t> edge_checksums_;
};

Status start_reads(const NodeContext& context, ConnectionQuota& quota,
                   const proto::ReadChunksRequest& request,
                   const std::shared_ptr<ServerCall>& call) {
  const uint64_t size_bytes = FIDELIS_TRY(validate_read_request(request)) * kPageBytes;
  auto reservation = FIDELIS_TRY(quota.reserve_bytes(call->get_connection_id(), size_bytes));
  DiskFlow flow = FIDELIS_TRY(make_disk_flow(*call, request.traffic_class()));
  flow.scan_id = request.scan_id();
  flow.is_demanded = request.is_demanded() && call->get_peer().role == Role::kServer;
  const auto responder =
      std::make_shared<ReadResponder>(context, call, request, std::move(reservation));
  for (int read_index = 0; read_index < request.reads_size(); ++read_index) {
    const proto::ChunkRead& read = request.reads(read_index);
    const ChunkKey key = make_chunk_key(read.chunk_id());
    if (const Status status = context.grants.authorize_pages(call->get_peer(), key, read.access());
        !status) {
      responder->set_result(read_index, status.get_error());
      continue;
    }
    auto trimmed_runs = parse_trimmed_runs(read);
    if (!trimmed_runs) {
      responder->set_result(read_index, trimmed_runs.get_error());
      continue;
    }
    PageReadRequest page_read{.runs = parse_runs(read), .flow = flow};
    page_read.flow.amplification = read.amplification();
    page_read.stop_token = call->get_stop_token();
    page_read.callback = [responder, read_index, key,
                          runs = trimmed_runs.take_value()](PagesResult pages) {
      uint32_t edge_checksum = 0;
      if (pages && !runs.empty()) pages = trim_pages(key, runs, *pages, edge_checksum);
      responder->set_result(read_index, std::move(pages), edge_checksum);
    };
    start_chunk_read(context, key, read.access().reconstruction(), std::move(page_read));
  }
  return {};
}

void record_degraded_reads(ChunkStore& store, const proto::ReadChunksRequest& request,
                           DegradedReadLog& log) {
  for (const proto::ChunkRead& read : request.reads()) {
    if (read.amplification() <= 1) continue;
    const ChunkKey key = make_chunk_key(read.chunk_id());
    // Stored chunks only, which bounds the log.
    if (!store.find_chunk(key)) continue;
    log.record_read(key, store.get_reader().estimate_cost_bytes(parse_runs(read)),
                    read.amplification(), Clock::now());
  }
}

/// Copies the payload of `run` from the buffers at `next_pages`, and advances past them.
Result<Buffer> extract_run(const ChunkKey& key, PageRange run,
                           std::vector<Buffer>::const_iterator& next_pages) {
  Buffer payload = Buffer::allocate(run.get_payload_range().size);
  for (uint64_t page_offset = 0; page_offset < run.page_count; ++next_pages) {
    const PageRange part{page_offset, next_pages->size() / kPageBytes};
    const auto [offset, size_bytes] = part.get_payload_range();
    FIDELIS_TRY(extract_payload(key, run.first_page + page_offset, next_pages->get_span(),
                                payload.get_span().subspan(offset, size_bytes)));
    page_offset = part.get_end_page();
  }
  return payload;
}

void verify_suspect_chunk(const NodeContext& context, const ChunkKey& key) {
  if (const auto chunk = context.store.find_chunk(key)) {
    context.scrubber.schedule_verification(*chunk);
  }
}

Status handle_corruption_report(const NodeContext& context, const PeerIdentity& peer,
                                const proto::ReportCorruptionRequest& request,
                                MisdecodeLog& misdecodes) {
  FIDELIS_TRY(context.grants.authorize_report(peer, request));
  const ChunkKey key = make_chunk_key(request.chunk_id());
  log_info("user={} serial_number={} requests the verification of {}", peer.name,
           peer.serial_number, format_chunk_key(key));
  verify_suspect_chunk(context, key);
  // A node serves a primary that it does not store by decoding it.
  if (!key.is_secondary && !is_sparse_slot_index(key.slot_index) && !context.store.find_chunk(key))
    misdecodes.record_chunk(key, Clock::now());
  return {};
}

}  // namespace

void add_read_methods(const NodeContext& context, DegradedReadLog& degraded_reads,
                      MisdecodeLog& misdecodes) {
  const auto quota = std::make_shared<ConnectionQuota>(kMaxPendingBytesPerConnection);
  context.server.add_async_method<proto::ReadChunksRequest>(
      Access::kAnyRole, [context, quota, &degraded_reads](const auto& request, const auto& call) {
        if (const Status status = start_reads(context, *quota, request, call); !status) {
          return call->send_error(status.get_error());
        }
        record_degraded_reads(context.store, request, degraded_reads);
      });
  context.server.add_async_method<proto::ReportCorruptionRequest>(
      Access::kAnyRole, [context, &misdecodes](const auto& request, const auto& call) {
        const Status status =
            handle_corruption_report(context, call->get_peer(), request, misdecodes);
        status ? call->send_response(proto::Empty()) : call->send_error(status.get_error());
      });
}

double get_scan_request_seconds() { return get_scan_latency().sum_seconds.get_value(); }

void record_read_response(const ServerCall& call, proto::TrafficClass traffic_class,
                          size_t size_bytes, TimePoint start_time) {
  UserCounters& counters =
      get_user_counters(traffic_class == proto::TRAFFIC_CLASS_MAINTENANCE ? kMaintenanceUserName
                                                                          : call.get_peer().name);
  counters.sent_bytes += size_bytes;
  ++counters.request_count;
  get_traffic_counters(traffic_class).bytes_sent.add_value(static_cast<double>(size_bytes));
  get_traffic_counters(traffic_class).read_request_count.add_value();
  if (traffic_class == proto::TRAFFIC_CLASS_SCAN) {
    get_scan_latency().record_seconds(get_elapsed_seconds(start_time));
  }
}

void start_chunk_read(const NodeContext& context, const ChunkKey& key,
                      proto::Reconstruction reconstruction, PageReadRequest request) {
  if (reconstruction != proto::RECONSTRUCTION_NONE) {
    return context.reconstruction.start_read(key, reconstruction, std::move(request));
  }
  const auto chunk = context.store.find_chunk(key);
  if (!chunk) return request.callback(chunk.get_error());
  if ((*chunk)->health == ChunkHealth::kWrongContent) {
    return request.callback(
        make_error(ErrorCode::kCorruption, "digest mismatch: {}", format_chunk_key(key)));
  }
  request.chunk = *chunk;
  request.callback = [&scrubber = context.scrubber, chunk = *chunk,
                      callback = std::move(request.callback)](PagesResult pages) {
    if (!pages && !pages.has_code(ErrorCode::kCancelled)) scrubber.schedule_verification(chunk);
    callback(std::move(pages));
  };
  context.store.get_reader().start_read(std::move(request));
}

Result<ChunkFragments> extract_local_pages(const NodeContext& context, const ChunkKey& key,
                                           std::span<const PageRange> runs,
                                           const std::vector<Buffer>& pages) {
  ChunkFragments fragments;
  auto next_pages = pages.begin();
  for (const PageRange& run : runs) {
    auto payload = extract_run(key, run, next_pages);
    if (!payload) verify_suspect_chunk(context, key);
    fragments.add_fragment(run.get_payload_range().offset, FIDELIS_TRY(payload));
  }
  return fragments;
}

}  // namespace fidelis

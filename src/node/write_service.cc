#include "node/write_service.h"

#include "base/failpoint.h"
#include "node/node_identity.h"

namespace fidelis {
namespace {

constexpr unsigned kWriteThreadCount = 8;
constexpr size_t kMaxUploadCount = 1024;
constexpr Duration kUploadIdleTimeout = 60s;

Result<proto::ChunkDescriptor> make_descriptor(const proto::WriteChunkRequest& request) {
  const ChunkKey key = make_chunk_key(request.chunk_id());
  const proto::Stripe& stripe = request.final_stripe();
  FIDELIS_TRY(validate_stripe_chunk(stripe, key.slot_index, key.is_secondary));
  if (make_chunk_key(stripe, key.slot_index, key.is_secondary) != key) {
    return make_error(ErrorCode::kInvalidArgument, "final_stripe does not contain {}",
                      format_chunk_key(key));
  }
  proto::ChunkDescriptor descriptor;
  *descriptor.mutable_chunk_id() = request.chunk_id();
  descriptor.set_generation(request.generation());
  *descriptor.mutable_stripe() = stripe;
  return descriptor;
}

}  // namespace

WriteService::WriteService(const NodeContext& context)
    : context_(context),
      write_pool_(kWriteThreadCount),
      cleanup_task_(kUploadIdleTimeout / 4, [this] { remove_abandoned_uploads(); }) {
  context.server.add_async_method<proto::WriteChunkRequest>(
      Access::kIngesterOrAbove,
      [this](auto request, auto call) { enqueue_part({std::move(request), std::move(call)}); });
}

void WriteService::enqueue_part(Part part) {
  const UploadKey key{part.call->get_connection_id(), make_chunk_key(part.request.chunk_id())};
  const MutexLock lock(mutex_);
  if (uploads_.size() >= kMaxUploadCount && !uploads_.contains(key)) {
    return part.call->send_error(
        make_error(ErrorCode::kUnavailable, "too many uploads: limit={}", kMaxUploadCount));
  }
  Upload& upload = uploads_[key];
  upload.parts.push_back(std::move(part));
  if (std::exchange(upload.has_task, true)) return;
  write_pool_.submit_task([this, key, &upload] { write_queued_parts(key, upload); });
}

void WriteService::write_queued_parts(const UploadKey& key, Upload& upload) {
  MutexLock lock(mutex_);
  while (!upload.parts.empty()) {
    const Part part = std::move(upload.parts.front());
    upload.parts.pop_front();
    lock.unlock();
    const Status status = context_.store.record_write_status(write_part(part, upload.writer));
    if (!status || part.request.has_final_stripe()) upload.writer.reset();
    status ? part.call->send_response(measure_load(context_.load_meter, context_.store))
           : part.call->send_error(status.get_error());
    lock.lock();
  }
  upload.has_task = false;
  upload.last_active_time = Clock::now();
  if (!upload.writer) uploads_.erase(key);
}

Status WriteService::write_part(const Part& part, std::unique_ptr<ChunkFileWriter>& writer) {
  const proto::WriteChunkRequest& request = part.request;
  const ChunkKey key = make_chunk_key(request.chunk_id());
  const ByteSpan pages = part.call->get_attachment().get_span();
  if (part.call->is_cancelled()) return Error{ErrorCode::kCancelled, "write cancelled"};
  FIDELIS_TRY(check_node_identity(context_, request.node_id()));
  FIDELIS_TRY(context_.grants.authorize_write(part.call->get_peer(), context_.node_id, request));
  FIDELIS_TRY(context_.store.check_free_space(pages.size()));
  if (request.first_page() == 0) {
    const DiskFlow flow = FIDELIS_TRY(make_disk_flow(*part.call, request.traffic_class()));
    writer = FIDELIS_TRY(context_.store.create_writer(key, flow));
    hit_failpoint("write_after_create");
  }
  if (!writer || writer->get_page_count() != request.first_page()) {
    return make_error(ErrorCode::kUnavailable, "no upload awaits first_page={}: {}",
                      request.first_page(), format_chunk_key(key));
  }
  // The file exists by now, so the inventory that ends a drain lists every write that passes here.
  if (request.traffic_class() == proto::TRAFFIC_CLASS_INGEST && context_.store.is_drained()) {
    return make_error(ErrorCode::kFailedPrecondition, "node_id={} is drained", context_.node_id);
  }
  if (!request.has_final_stripe()) return writer->append_pages(pages);

  const bool is_server = part.call->get_peer().role == Role::kServer;
  return context_.store.publish_chunk(
      *writer, pages, FIDELIS_TRY(make_descriptor(request)),
      is_server ? Overwrite::kReplaceExisting : Overwrite::kKeepExisting);
}

void WriteService::remove_abandoned_uploads() {
  // Declared first, so that the files are removed after the lock is released.
  std::vector<std::unique_ptr<ChunkFileWriter>> abandoned_writers;
  const MutexLock lock(mutex_);
  for (auto entry = uploads_.begin(); entry != uploads_.end();) {
    Upload& upload = entry->second;
    if (upload.has_task || Clock::now() < upload.last_active_time + kUploadIdleTimeout) {
      ++entry;
      continue;
    }
    abandoned_writers.push_back(std::move(upload.writer));
    entry = uploads_.erase(entry);
  }
}

}  // namespace fidelis

#include "node/deletion_service.h"

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "base/digest.h"
#include "node/node_identity.h"
#include "node/reconstruction_service.h"
#include "proto/catalog.pb.h"
#include "proto/deletion.pb.h"
#include "storage/disk_probe.h"

namespace fidelis {
namespace {

/// A location of 0 in a stripe's record is that of a lost chunk, and matches no node.
Status check_node_id(const NodeContext& context, uint32_t node_id) {
  if (node_id == 0) return make_error(ErrorCode::kInvalidArgument, "the request has node_id=0");
  return check_node_identity(context, node_id);
}

Result<std::vector<ChunkFileName>> parse_tombstones(
    const NodeContext& context,
    const google::protobuf::RepeatedPtrField<proto::Tombstone>& tombstones) {
  std::vector<ChunkFileName> names;
  for (const proto::Tombstone& tombstone : tombstones) {
    FIDELIS_TRY(check_node_id(context, tombstone.node_id()));
    names.push_back({make_chunk_key(tombstone.chunk_id()), tombstone.generation()});
  }
  return names;
}

/// An unreadable event record fails the request, because it may be the attempt's commit.
Result<proto::GetAttemptEvidenceResponse> get_attempt_evidence(
    const NodeContext& context, const proto::GetAttemptEvidenceRequest& request,
    const ServerCall&) {
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  if (request.records_abort()) {
    FIDELIS_TRY(context.store.record_aborts(std::array{request.attempt_id()}));
  }
  proto::GetAttemptEvidenceResponse response;
  response.set_has_abort(context.store.has_abort(request.attempt_id()));
  response.set_record_set(context.records.get_record_set());
  if (request.batch_key().empty()) return response;
  for (const std::string& name : FIDELIS_TRY(context.records.list_records())) {
    if (!name.starts_with("event.")) continue;
    const Buffer content = FIDELIS_TRY(context.records.get_record(name));
    proto::EventRecord record;
    if (!record.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
      return make_error(ErrorCode::kCorruption, "invalid event record: name={}", name);
    }
    for (const proto::CatalogWrite& write : record.event().writes()) {
      if (write.key() != request.batch_key()) continue;
      // Another history may have committed the attempt, so an abort's event proves nothing.
      proto::BatchRecord batch;
      if (batch.ParseFromString(write.value()) && batch.state() == proto::BATCH_STATE_ABORTED) {
        continue;
      }
      if (batch.state() == proto::BATCH_STATE_COMMITTED) response.set_has_commit(true);
      response.add_record_digests(compute_digest(view_as_bytes(write.value())).serialize_bytes());
    }
  }
  return response;
}

Result<proto::ExchangeAbortsResponse> exchange_aborts(const NodeContext& context,
                                                      const proto::ExchangeAbortsRequest& request,
                                                      const ServerCall&) {
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  const std::vector offered_ids(request.attempt_ids().begin(), request.attempt_ids().end());
  if (!offered_ids.empty()) FIDELIS_TRY(context.store.record_aborts(offered_ids));
  proto::ExchangeAbortsResponse response;
  for (const uint64_t attempt_id : context.store.list_aborts())
    response.add_attempt_ids(attempt_id);
  return response;
}

Result<proto::Empty> mark_chunks(const NodeContext& context,
                                 const proto::MarkChunksRequest& request, const ServerCall&) {
  context.store.mark_chunks(FIDELIS_TRY(parse_tombstones(context, request.tombstones())),
                            request.deletion_id());
  return proto::Empty();
}

Result<proto::ChunkDescriptor> retain_chunk(const NodeContext& context,
                                            const proto::RetainChunkRequest& request,
                                            const ServerCall&) {
  FIDELIS_TRY(check_node_id(context, request.node_id()));
  const StoredChunkPointer chunk =
      FIDELIS_TRY(context.store.retain_chunk(make_chunk_key(request.chunk_id())));
  Result<proto::ChunkDescriptor> descriptor = context.store.read_descriptor(*chunk);
  if (!descriptor) context.scrubber.schedule_verification(chunk);
  return descriptor;
}

std::set<RecordContent> parse_contents(
    const google::protobuf::RepeatedPtrField<proto::RecordContent>& messages) {
  std::set<RecordContent> contents;
  for (const proto::RecordContent& message : messages)
    contents.insert(RecordContent::parse_message(message));
  return contents;
}

Status apply_deletions(const NodeContext& context, const proto::DeleteChunksRequest& request) {
  FIDELIS_TRY(context.store.check_directory());
  if (!request.tombstones().empty()) {
    FIDELIS_TRY(context.store.delete_marked_chunks(
        FIDELIS_TRY(parse_tombstones(context, request.tombstones())), request.deletion_id()));
  }
  for (const uint64_t attempt_id : request.removed_attempt_ids()) {
    FIDELIS_TRY(context.store.delete_attempt(attempt_id));
    context.reconstruction.clear_cache();
  }
  // After the chunks, which frees the space for the new files.
  FIDELIS_TRY(context.records.erase_contents(parse_contents(request.erased_contents()),
                                             request.allows_record_deletion()));
  return context.records.replace_contents(parse_contents(request.replaced_contents()),
                                          request.allows_record_deletion());
}

Result<proto::Empty> delete_chunks(const NodeContext& context,
                                   const proto::DeleteChunksRequest& request, const ServerCall&) {
  const Status status = apply_deletions(context, request);
  if (status) return proto::Empty();
  // The deletion stays due until an inventory request shows the failure.
  if (status.has_code(ErrorCode::kIoError)) {
    context.disk_probe.record_write_failure();
    context.store.record_deletion_failure();
  }
  return status.get_error();
}

Result<proto::Empty> discard_decoded_chunks(const NodeContext& context,
                                            const proto::DiscardDecodedChunksRequest&,
                                            const ServerCall&) {
  context.reconstruction.clear_cache();
  return proto::Empty();
}

}  // namespace

void add_deletion_methods(const NodeContext& context) {
  RpcServer& server = context.server;
  ThreadPool& pool = context.control_pool;
  server.add_method<proto::GetAttemptEvidenceRequest>(
      Access::kServerOnly, pool, std::bind_front(get_attempt_evidence, context));
  server.add_method<proto::ExchangeAbortsRequest>(Access::kServerOnly, pool,
                                                  std::bind_front(exchange_aborts, context));
  server.add_method<proto::MarkChunksRequest>(Access::kServerOnly, pool,
                                              std::bind_front(mark_chunks, context));
  server.add_method<proto::RetainChunkRequest>(Access::kServerOnly, pool,
                                               std::bind_front(retain_chunk, context));
  server.add_method<proto::DiscardDecodedChunksRequest>(
      Access::kServerOnly, pool, std::bind_front(discard_decoded_chunks, context));
  server.add_method<proto::DeleteChunksRequest>(Access::kServerOnly, pool,
                                                std::bind_front(delete_chunks, context));
}

}  // namespace fidelis

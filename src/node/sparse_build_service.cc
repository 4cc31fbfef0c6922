#include "node/sparse_build_service.h"

#include "base/allocation_failure.h"
#include "base/background_priority.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "codec/checksummed_storage.h"
#include "codec/spill_store.h"
#include "executor/chunk_transfer.h"
#include "node/node_identity.h"
#include "operators/sparse_chunk.h"
#include "proto/sparse_build.pb.h"

namespace fidelis {
namespace {

/// How many nodes encode a part for one build at once.
constexpr unsigned kPartConcurrency = 4;
/// Bounds the parts that a build holds. A counts chunk can have thousands of tiles.
constexpr size_t kMaxMergedPartCount = 20;
/// A dead or paused node fails a call much sooner.
constexpr Duration kPartTimeout = 1h;
constexpr uint64_t kCopyBytes = 1 << 20;

/// Absent if the tiles have no sparse form.
using OptionalChunk = std::optional<EncodedChunk>;

std::span<const SparseSectionKind> get_sections(bool has_only_counts) {
  if (has_only_counts) return kCountsChunkSections;
  return kSparseChunkSections;
}

Result<OptionalChunk> omit_empty_chunk(Result<EncodedChunk> result) {
  // The input has matched its digest, so a retry would fail too.
  if (result.has_code(ErrorCode::kUnsupported) || result.has_code(ErrorCode::kInvalidArgument)) {
    log_warning("a sparse chunk is omitted: {}", result.get_error().message);
    return OptionalChunk();
  }
  EncodedChunk chunk = FIDELIS_TRY(std::move(result));
  const bool is_omitted = chunk.summary.size_bytes > kMaxChunkBytes ||
                          FIDELIS_TRY(SparseIndex::load_index(chunk.bytes))->get_sections().empty();
  return is_omitted ? OptionalChunk() : OptionalChunk(std::move(chunk));
}

Result<ByteSource> read_source_chunk(const NodeContext& context,
                                     const proto::SparseSiteGroup& site_group,
                                     const proto::SourceSlot& source, bool is_secondary,
                                     const TransferOptions& options) {
  const proto::Chunk& chunk = get_chunk(source.slot(), is_secondary);
  const ChunkKey key{site_group.manifest().attempt_id(), source.stripe_index(), source.slot_index(),
                     is_secondary, chunk.version()};
  return read_chunk(context.rpc_client, site_group.nodes(), key, chunk, options);
}

/// Unlike a transposition, a part is not compared with the tile's cell digest, so `storage` must
/// verify what it returns.
Result<OptionalChunk> encode_part(const NodeContext& context,
                                  const proto::EncodeSparsePartRequest& request,
                                  const ByteStorage& storage, const std::stop_token& stop_token) {
  const TransferOptions options{.traffic_class = proto::TRAFFIC_CLASS_MAINTENANCE,
                                .stop_token = stop_token,
                                .storage = storage};
  const proto::SparseSiteGroup& group = request.site_group();
  auto site_chunk = read_source_chunk(context, group, group.site_slot(), false, options);
  if (!site_chunk) site_chunk = read_source_chunk(context, group, group.site_slot(), true, options);
  if (!site_chunk) return site_chunk.get_error();
  const proto::Slot& tile = request.tile().slot();
  const SparsePartInput input{.tile = FIDELIS_TRY(read_source_chunk(
                                  context, group, request.tile(), request.is_secondary(), options)),
                              .sample_major_size_bytes = tile.primary().size_bytes(),
                              .site_chunk = *site_chunk,
                              .manifest = group.manifest(),
                              .site_group_index = tile.site_group_index(),
                              .sample_group_index = tile.sample_group_index()};
  return omit_empty_chunk(run_at_background_priority([&] {
    return encode_sparse_part(input, get_sections(request.has_only_counts()), options.storage);
  }));
}

Status send_part(const NodeContext& context, const proto::EncodeSparsePartRequest& request,
                 ServerCall& call) {
  SpillStore spill_store(context.store.get_directory(), context.build_memory_bytes);
  const OptionalChunk part =
      FIDELIS_TRY(encode_part(context, request, make_checksummed_storage(spill_store.get_storage()),
                              call.get_stop_token()));
  proto::EncodeSparsePartResponse response;
  Attachment attachment;
  if (part) {
    set_content(part->summary, *response.mutable_content());
    const uint64_t offset = std::min(request.offset(), part->summary.size_bytes);
    attachment.push_back(FIDELIS_TRY(part->bytes.load_range(
        {offset, std::min<uint64_t>(kMaxAttachmentBytes, part->summary.size_bytes - offset)})));
  }
  call.send_response(response, std::move(attachment));
  return {};
}

class SparseBuild {
 public:
  SparseBuild(const NodeContext& context, const proto::BuildSparseChunkRequest& request,
              const ServerCall& call)
      : context_(context),
        request_(request),
        slot_(request.stripe().sparse_slots(0)),
        call_(call),
        spill_store_(context.store.get_directory(), context.build_memory_bytes) {}

  Result<proto::BuildChunkResponse> build_chunk() {
    proto::Stripe stripe = request_.stripe();
    // The inventory lists an unfinished file, so no erasure completes while this node holds parts.
    const auto unfinished_file = FIDELIS_TRY(
        context_.store.create_writer(make_chunk_key(stripe, slot_.slot_index(), false), {}));
    const OptionalChunk chunk = FIDELIS_TRY(merge_parts());
    hit_failpoint("sparse_build_before_store");
    proto::BuildChunkResponse response;
    if (chunk) {
      FIDELIS_TRY(check_withdrawals());
      set_content(chunk->summary, get_mutable_chunk(stripe, slot_.slot_index(), false));
      FIDELIS_TRY(context_.store.store_chunk(*unfinished_file, stripe, slot_.slot_index(), false,
                                             slot_.primary().version(), chunk->bytes));
      hit_failpoint("sparse_build_before_response");
      set_content(chunk->summary, *response.mutable_content());
    }
    const MutexLock lock(mutex_);
    response.set_bytes_read(bytes_read_);
    response.mutable_source_node_ids()->Add(source_node_ids_.begin(), source_node_ids_.end());
    return response;
  }

 private:
  Status check_withdrawals() const {
    return context_.grants.check_withdrawn_sample_count(request_.stripe().attempt_id(),
                                                        request_.erased_sample_count());
  }

  Result<OptionalChunk> merge_parts() {
    OptionalChunk merged;
    const auto tile_count = static_cast<size_t>(request_.tiles_size());
    for (size_t first_index = 0; first_index < tile_count; first_index += kMaxMergedPartCount) {
      FIDELIS_TRY(check_withdrawals());
      std::vector<OptionalChunk> parts(std::min(kMaxMergedPartCount, tile_count - first_index));
      const auto fetch_tile_part = [&](size_t index) -> Status {
        parts[index] =
            FIDELIS_TRY(fetch_part(request_.tiles(static_cast<int>(first_index + index))));
        return {};
      };
      FIDELIS_TRY(ThreadPool(kPartConcurrency - 1).run_parallel(parts.size(), fetch_tile_part));
      std::vector<ByteSource> inputs;
      if (merged) inputs.push_back(merged->bytes);
      for (const OptionalChunk& part : parts) {
        if (!part) return OptionalChunk();
        inputs.push_back(part->bytes);
      }
      merged = FIDELIS_TRY(omit_empty_chunk(run_at_background_priority([&] {
        return merge_sparse_chunks(inputs, get_sections(slot_.has_only_counts()), storage_);
      })));
      if (!merged) break;
    }
    return merged;
  }

  /// Prefers the position-major chunk, whose order is that of the part.
  Result<OptionalChunk> fetch_part(const proto::SourceSlot& tile) {
    std::vector<proto::EncodeSparsePartRequest> requests;
    for (const bool is_secondary : {true, false}) {
      if (get_chunk(tile.slot(), is_secondary).node_id() == 0 ||
          (is_secondary && !has_complete_secondary(tile.slot()))) {
        continue;
      }
      proto::EncodeSparsePartRequest& request = requests.emplace_back();
      *request.mutable_site_group() = request_.site_group();
      *request.mutable_tile() = tile;
      request.set_is_secondary(is_secondary);
      request.set_has_only_counts(slot_.has_only_counts());
    }
    Result<OptionalChunk> part = Error{ErrorCode::kUnavailable, "a tile has no location"};
    for (const auto& request : requests) {
      if (!part) part = fetch_remote_part(request);
    }
    // A node that has no space for a temporary file still serves its chunks.
    for (const auto& request : requests) {
      if (!part) part = encode_local_part(request);
    }
    return part;
  }

  Result<OptionalChunk> encode_local_part(const proto::EncodeSparsePartRequest& request) {
    // One tile at a time, in files that are closed before the next.
    const MutexLock encoder_lock(encoder_mutex_);
    SpillStore spill_store(context_.store.get_directory(), context_.build_memory_bytes);
    OptionalChunk part = FIDELIS_TRY(
        encode_part(context_, request, make_checksummed_storage(spill_store.get_storage()),
                    call_.get_stop_token()));
    if (!part) return part;
    const auto copy_part = [&](const ByteSink& write) -> Status {
      const uint64_t size_bytes = part->bytes.get_size();
      for (uint64_t offset = 0; offset < size_bytes; offset += kCopyBytes) {
        const ByteRange range{offset, std::min(kCopyBytes, size_bytes - offset)};
        FIDELIS_TRY(write(FIDELIS_TRY(part->bytes.load_range(range)).get_span()));
      }
      return {};
    };
    part->bytes = FIDELIS_TRY(storage_(part->bytes.get_size(), copy_part));
    const proto::Chunk& source = get_chunk(request.tile().slot(), request.is_secondary());
    const MutexLock lock(mutex_);
    bytes_read_ += source.size_bytes();
    source_node_ids_.insert(source.node_id());
    return part;
  }

  Result<OptionalChunk> fetch_remote_part(proto::EncodeSparsePartRequest request) {
    const uint32_t node_id = get_chunk(request.tile().slot(), request.is_secondary()).node_id();
    const std::string address =
        FIDELIS_TRY(find_node_address(request_.site_group().nodes(), node_id));
    const auto call_node = [&]() -> Result<Reply<proto::EncodeSparsePartResponse>> {
      const CallOptions options{.timeout = kPartTimeout, .stop_token = call_.get_stop_token()};
      auto reply = context_.rpc_client
                       .submit_call<proto::EncodeSparsePartResponse>(address, request, options)
                       .get();
      if (!reply) return reply.get_error().add_context(fmt::format("source node_id={}", node_id));
      return reply;
    };
    auto reply = FIDELIS_TRY(call_node());
    if (!reply.message.has_content()) return OptionalChunk();
    const ChunkSummary content = get_content(reply.message.content());
    DigestBuilder digest;
    const auto write_part = [&](const ByteSink& write) -> Status {
      while (!reply.attachment.empty() &&
             reply.attachment.size() <= content.size_bytes - request.offset()) {
        digest.add_bytes(reply.attachment.get_span());
        FIDELIS_TRY(write(reply.attachment.get_span()));
        request.set_offset(request.offset() + reply.attachment.size());
        if (request.offset() == content.size_bytes) break;
        reply = FIDELIS_TRY(call_node());
      }
      if (request.offset() == content.size_bytes && digest.get_digest() == content.digest)
        return {};
      return make_error(ErrorCode::kCorruption, "digest mismatch of a sparse part from node_id={}",
                        node_id);
    };
    EncodedChunk part{FIDELIS_TRY(storage_(content.size_bytes, write_part)), content};
    const MutexLock lock(mutex_);
    bytes_read_ += content.size_bytes;
    source_node_ids_.insert(node_id);
    return OptionalChunk(std::move(part));
  }

  const NodeContext& context_;
  const proto::BuildSparseChunkRequest& request_;
  const proto::SparseSlot& slot_;
  const ServerCall& call_;
  SpillStore spill_store_;
  /// The digest of a merged chunk is computed from what this returns.
  const ByteStorage storage_ = make_checksummed_storage(spill_store_.get_storage());
  Mutex encoder_mutex_;
  Mutex mutex_;
  uint64_t bytes_read_ FIDELIS_GUARDED_BY(mutex_) = 0;
  std::set<uint32_t> source_node_ids_ FIDELIS_GUARDED_BY(mutex_);
};

Result<proto::BuildChunkResponse> run_sparse_build(const NodeContext& context,
                                                   const proto::BuildSparseChunkRequest& request,
                                                   const ServerCall& call) {
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  const auto& slots = request.stripe().sparse_slots();
  if (slots.size() != 1 || request.tiles().empty() ||
      !std::cmp_equal(request.tiles_size(), slots[0].sample_group_count())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid sparse build: sparse_slot_count={} tile_count={}", slots.size(),
                      request.tiles_size());
  }
  return SparseBuild(context, request, call).build_chunk();
}

}  // namespace

void add_sparse_build_methods(const NodeContext& context, ThreadPool& part_pool) {
  context.server.add_method<proto::BuildSparseChunkRequest>(
      Access::kServerOnly, context.build_pool, std::bind_front(run_sparse_build, context));
  context.server.add_async_method<proto::EncodeSparsePartRequest>(
      Access::kServerOnly, [context, &part_pool](proto::EncodeSparsePartRequest request,
                                                 std::shared_ptr<ServerCall> call) {
        part_pool.submit_task([context, request = std::move(request), call = std::move(call)] {
          const Status status =
              catch_allocation_failure([&] { return send_part(context, request, *call); });
          if (!status) call->send_error(status.get_error());
        });
      });
}

}  // namespace fidelis

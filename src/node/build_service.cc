#include "node/build_service.h"

#include "base/failpoint.h"
#include "base/mutex.h"
#include "codec/sparse/sparse_index.h"
#include "codec/spill_store.h"
#include "executor/chunk_recovery.h"
#include "model/sparse_slot.h"
#include "node/node_identity.h"

namespace fidelis {
namespace {

/// Bounds a verification's memory to this many chunks besides the 3 parity chunks.
constexpr unsigned kVerifySourceCount = 4;

/// The two chunks of a sparse slot are equal, and parity does not cover them.
Result<RecoveredChunk> load_chunk(const NodeContext& context,
                                  const proto::BuildChunkRequest& request,
                                  const TransferOptions& options) {
  const proto::SparseSlot* const slot = find_sparse_slot(request.stripe(), request.slot_index());
  if (slot == nullptr) {
    return recover_chunk(context.rpc_client, request.nodes(), request.stripe(),
                         request.slot_index(), request.is_secondary(), options);
  }
  const bool is_lost = get_chunk(*slot, request.is_secondary()).node_id() == 0;
  const bool reads_secondary = request.is_secondary() != is_lost;
  const proto::Chunk& source = get_chunk(*slot, reads_secondary);
  const ByteSource payload =
      FIDELIS_TRY(read_chunk(context.rpc_client, request.nodes(), request.stripe(),
                             request.slot_index(), reads_secondary, options));
  // Otherwise the two copies of a wrong chunk could repair each other without end.
  if (const Status status = verify_sparse_chunk(payload); status.has_code(ErrorCode::kCorruption)) {
    report_corruption(context.rpc_client,
                      FIDELIS_TRY(find_node_address(request.nodes(), source.node_id())),
                      make_chunk_key(request.stripe(), request.slot_index(), reads_secondary), {});
    return status.get_error();
  }
  return RecoveredChunk{payload, get_content(source), source.size_bytes(), {source.node_id()}};
}

/// Whether `stored`, from a trailer, describes the chunk of `request` as a new file's trailer
/// would.
bool has_same_identity(const proto::Stripe& stored, const proto::BuildChunkRequest& request) {
  const proto::Stripe& stripe = request.stripe();
  const auto has_same_digest = [&](uint32_t slot_index, bool is_secondary) {
    return get_chunk(stored, slot_index, is_secondary).digest() ==
           get_chunk(stripe, slot_index, is_secondary).digest();
  };
  if (get_slot_count(stored) != get_slot_count(stripe) || stored.writer_id() != stripe.writer_id())
    return false;
  const bool is_parity = request.slot_index() >= get_data_slot_count(stripe);
  for (uint32_t index = 0; is_parity && index < get_data_slot_count(stripe); ++index) {
    if (!has_same_digest(index, false)) return false;
  }
  return has_same_digest(request.slot_index(), request.is_secondary());
}

/// If this node is the source of the chunk too, a disk without space keeps that file. Returns
/// whether it has.
Result<bool> adopt_stored_copy(const NodeContext& context, const proto::BuildChunkRequest& request,
                               const ServerCall& call) {
  const proto::Stripe& stripe = request.stripe();
  const proto::Chunk& recorded = get_chunk(stripe, request.slot_index(), request.is_secondary());
  const auto chunk = context.store.find_chunk(
      make_chunk_key(stripe, request.slot_index(), request.is_secondary()));
  // A copy needs a temporary file besides the new one.
  if (recorded.node_id() != context.node_id || !has_digest(recorded) || !chunk ||
      is_sparse_slot_index(request.slot_index()) ||
      (context.store.is_writable() && context.store.check_free_space(2 * recorded.size_bytes())) ||
      !FIDELIS_TRY(context.scrubber.verify_chunk(**chunk, call.get_stop_token()))) {
    return false;
  }
  if (!has_same_identity(FIDELIS_TRY(context.store.read_descriptor(**chunk)).stripe(), request)) {
    // The maintenance leader then deletes it.
    context.store.set_chunk_health(**chunk, ChunkHealth::kWrongContent);
    return false;
  }
  FIDELIS_TRY(context.store.raise_generation(*chunk, request.generation()));
  return true;
}

Result<proto::BuildChunkResponse> build_chunk(const NodeContext& context,
                                              const proto::BuildChunkRequest& request,
                                              const ServerCall& call) {
  FIDELIS_TRY(check_node_identity(context, request.node_id()));
  SpillStore spill_store(context.store.get_directory(), context.build_memory_bytes);
  const TransferOptions options{.traffic_class = proto::TRAFFIC_CLASS_MAINTENANCE,
                                .stop_token = call.get_stop_token(),
                                .source_concurrency = std::max(1U, request.source_concurrency()),
                                .storage = spill_store.get_storage(),
                                .is_demanded = request.is_demanded()};
  FIDELIS_TRY(
      validate_stored_chunk(request.stripe(), request.slot_index(), request.is_secondary()));
  if (FIDELIS_TRY(adopt_stored_copy(context, request, call))) {
    proto::BuildChunkResponse response;
    *response.mutable_content() =
        get_chunk(request.stripe(), request.slot_index(), request.is_secondary());
    return response;
  }
  // The inventory lists this file, so an erasure deletes it before it completes, which ends the
  // build.
  const auto writer = context.store.create_writer(
      make_chunk_key(request.stripe(), request.slot_index(), request.is_secondary()),
      {.is_demanded = request.is_demanded()});
  if (!writer) return context.store.record_write_status(writer.get_error()).get_error();
  const RecoveredChunk chunk = FIDELIS_TRY(load_chunk(context, request, options));
  if (call.is_cancelled()) return make_error(ErrorCode::kCancelled, "the build was cancelled");
  proto::Stripe stripe = request.stripe();
  set_content(chunk.summary,
              get_mutable_chunk(stripe, request.slot_index(), request.is_secondary()));
  FIDELIS_TRY(context.store.store_chunk(**writer, stripe, request.slot_index(),
                                        request.is_secondary(), request.generation(),
                                        chunk.payload));
  hit_failpoint("build_before_response");
  get_counter("fidelis_node_built_chunks_total", "Chunks transposed, rebuilt or moved here.")
      .add_value();

  proto::BuildChunkResponse response;
  set_content(chunk.summary, *response.mutable_content());
  response.set_bytes_read(chunk.bytes_read);
  response.mutable_source_node_ids()->Add(chunk.source_node_ids.begin(),
                                          chunk.source_node_ids.end());
  return response;
}

/// Reads every primary and adds the data slots to `encoder`. Returns which slots are corrupt.
Result<std::vector<bool>> read_primaries(const NodeContext& context,
                                         const proto::VerifyStripeRequest& request,
                                         const TransferOptions& options, SlotDecoder& encoder) {
  const proto::Stripe& stripe = request.stripe();
  std::vector<bool> is_corrupt(get_slot_count(stripe));
  Mutex mutex;
  const auto read_primary = [&](size_t index) -> Status {
    const auto slot = static_cast<uint32_t>(index);
    const bool is_data_slot = slot < get_data_slot_count(stripe);
    auto payload = read_chunk(context.rpc_client, request.nodes(), stripe, slot, false, options);
    if (payload.has_code(ErrorCode::kCorruption)) {
      MutexLock lock(mutex);
      is_corrupt[slot] = true;
      lock.unlock();
      if (!is_data_slot) return {};
      payload = FIDELIS_TRY(recover_chunk(context.rpc_client, request.nodes(), stripe, slot, false,
                                          options))
                    .payload;
    }
    if (!payload) {
      return make_error(
          payload.has_code(ErrorCode::kBusy) ? ErrorCode::kBusy : ErrorCode::kUnavailable,
          "cannot read slot_index={}: {}", slot, payload.get_error().message);
    }
    const Buffer bytes = FIDELIS_TRY(payload->load_all());
    const MutexLock lock(mutex);
    if (is_data_slot) encoder.add_source(slot, bytes.get_span());
    return {};
  };
  FIDELIS_TRY(ThreadPool(kVerifySourceCount).run_parallel(is_corrupt.size(), read_primary));
  return is_corrupt;
}

Result<proto::VerifyStripeResponse> verify_stripe(const NodeContext& context,
                                                  const proto::VerifyStripeRequest& request,
                                                  const ServerCall& call) {
  const proto::Stripe& stripe = request.stripe();
  FIDELIS_TRY(validate_stripe(stripe));
  const uint32_t data_slot_count = get_data_slot_count(stripe);
  uint64_t parity_size_bytes = 0;
  for (uint32_t slot = 0; slot < data_slot_count; ++slot) {
    parity_size_bytes = std::max(parity_size_bytes, get_chunk(stripe, slot, false).size_bytes());
  }
  SlotDecoder encoder =
      FIDELIS_TRY(SlotDecoder::create_parity_encoder(data_slot_count, parity_size_bytes));
  std::vector<bool> is_mismatched = FIDELIS_TRY(
      read_primaries(context, request, {request.traffic_class(), call.get_stop_token()}, encoder));

  proto::VerifyStripeResponse response;
  for (uint32_t index = 0; index < kParitySlotCount; ++index) {
    const std::string digest =
        compute_digest(encoder.get_targets()[index].get_span()).serialize_bytes();
    response.add_parity_digests(digest);
    if (digest != get_chunk(stripe, data_slot_count + index, false).digest()) {
      is_mismatched[data_slot_count + index] = true;
    }
  }
  for (uint32_t slot = 0; slot < is_mismatched.size(); ++slot) {
    if (is_mismatched[slot]) response.add_mismatched_slot_indexes(slot);
  }
  return response;
}

}  // namespace

void add_build_methods(const NodeContext& context) {
  context.server.add_method<proto::BuildChunkRequest>(Access::kServerOnly, context.build_pool,
                                                      std::bind_front(build_chunk, context));
  // A verification reads any chunk without a grant, from the addresses in its request.
  context.server.add_method<proto::VerifyStripeRequest>(Access::kServerOnly, context.verify_pool,
                                                        std::bind_front(verify_stripe, context));
}

}  // namespace fidelis

#include "executor/chunk_recovery.h"

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "base/background_priority.h"
#include "base/digest.h"
#include "base/failpoint.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "executor/decoder_choice.h"
#include "model/position_major_version.h"
#include "rpc/retry_policy.h"

namespace fidelis {
namespace {

class ChunkRecovery {
 public:
  ChunkRecovery(RpcClient& rpc_client, const NodeEndpoints& nodes, const proto::Stripe& stripe,
                const TransferOptions& options)
      : rpc_client_(rpc_client), nodes_(nodes), stripe_(stripe), options_(options) {}

  Result<RecoveredChunk> recover_chunk(uint32_t slot_index, bool is_secondary) {
    std::optional<EncodedChunk> chunk;
    if (prefers_parity(slot_index)) chunk = decode_chunk(slot_index, is_secondary);
    if (!chunk) chunk = load_from_slot(slot_index, is_secondary);
    if (!chunk) chunk = decode_chunk(slot_index, is_secondary);
    const MutexLock lock(mutex_);
    if (!chunk) return describe_failure(make_chunk_key(stripe_, slot_index, is_secondary));
    return RecoveredChunk{chunk->bytes,
                          chunk->summary,
                          bytes_read_,
                          {source_node_ids_.begin(), source_node_ids_.end()}};
  }

 private:
  const proto::Slot& get_slot(uint32_t slot_index) const {
    return stripe_.slots(static_cast<int>(slot_index));
  }

  bool is_readable(uint32_t slot_index, bool is_secondary) const {
    const MutexLock lock(mutex_);
    const proto::Chunk& chunk = get_chunk(stripe_, slot_index, is_secondary);
    return chunk.node_id() != 0 && has_digest(chunk) &&
           !failures_.contains({slot_index, is_secondary});
  }

  bool has_usable_counterpart(uint32_t slot_index, bool is_secondary) const {
    return (is_secondary || has_complete_secondary(get_slot(slot_index))) &&
           is_readable(slot_index, !is_secondary);
  }

  ChunkSummary get_summary(uint32_t slot_index, bool is_secondary) const {
    return get_content(get_chunk(stripe_, slot_index, is_secondary));
  }

  std::optional<EncodedChunk> read_stored_chunk(uint32_t slot_index, bool is_secondary) {
    if (!is_readable(slot_index, is_secondary)) return std::nullopt;
    auto payload = read_chunk(rpc_client_, nodes_, stripe_, slot_index, is_secondary, options_);
    const MutexLock lock(mutex_);
    if (!payload) {
      failures_.emplace(std::pair(slot_index, is_secondary), payload.get_error());
      return std::nullopt;
    }
    bytes_read_ += payload->get_size();
    source_node_ids_.insert(get_chunk(stripe_, slot_index, is_secondary).node_id());
    return EncodedChunk{payload.take_value(), get_summary(slot_index, is_secondary)};
  }

  /// Returns the chunk `is_secondary` of the slot, given the other one.
  std::optional<EncodedChunk> convert_to_counterpart(uint32_t slot_index,
                                                     const EncodedChunk& source,
                                                     bool is_secondary) {
    const proto::Slot& slot = get_slot(slot_index);
    Result<EncodedChunk> chunk = source;
    if (slot.kind() == proto::SLOT_KIND_TILE) {
      const Digest cell_digest = Digest::parse_bytes(slot.cell_digest());
      const auto transpose_source = [&] {
        return transpose_chunk(source.bytes, cell_digest, options_.storage,
                               get_position_major_format(slot));
      };
      chunk = options_.get_scheduled_class() == proto::TRAFFIC_CLASS_SCAN
                  ? transpose_source()
                  : run_at_background_priority(transpose_source);
      hit_failpoint("build_after_transposition");
    }
    const bool is_first_build = is_secondary && !has_digest(slot.secondary());
    if (chunk &&
        (is_first_build || chunk->summary.digest == get_summary(slot_index, is_secondary).digest)) {
      return *chunk;
    }
    const MutexLock lock(mutex_);
    failures_.emplace(std::pair(slot_index, !is_secondary),
                      chunk ? make_error(ErrorCode::kCorruption, "digest mismatch of counterpart")
                            : chunk.get_error());
    return std::nullopt;
  }

  std::optional<EncodedChunk> load_from_slot(uint32_t slot_index, bool is_secondary) {
    if (auto chunk = read_stored_chunk(slot_index, is_secondary)) return chunk;
    if (!has_usable_counterpart(slot_index, is_secondary)) return std::nullopt;
    const auto counterpart = read_stored_chunk(slot_index, !is_secondary);
    if (!counterpart) return std::nullopt;
    hit_failpoint("build_after_source_read");
    return convert_to_counterpart(slot_index, *counterpart, is_secondary);
  }

  bool is_on_live_node(uint32_t slot_index, bool is_secondary = false) const {
    const auto node =
        std::ranges::find(nodes_, get_chunk(stripe_, slot_index, is_secondary).node_id(),
                          &proto::NodeEndpoint::node_id);
    return node != nodes_.end() && node->is_live();
  }

  /// Whether no chunk of the slot is on a live node, but the sources of a decode are. The
  /// maintenance leader lists a slow node as not live.
  bool prefers_parity(uint32_t slot_index) const {
    const auto is_available = [&](uint32_t slot) {
      return is_readable(slot, false) && is_on_live_node(slot);
    };
    if (is_available(slot_index) ||
        (has_usable_counterpart(slot_index, false) && is_on_live_node(slot_index, true))) {
      return false;
    }
    const bool has_stored_chunk = is_readable(slot_index, false) || is_readable(slot_index, true);
    return has_stored_chunk && std::ranges::count_if(choose_sources(slot_index, 0), is_available) ==
                                   get_data_slot_count(stripe_);
  }

  std::optional<EncodedChunk> decode_chunk(uint32_t slot_index, bool is_secondary) {
    const std::optional<EncodedChunk> primary = decode_primary(slot_index);
    return primary && is_secondary ? convert_to_counterpart(slot_index, *primary, true) : primary;
  }

  /// Returns up to k usable slots, the cheapest first. Bit i of `excluded_parity_mask` excludes
  /// parity slot i.
  std::vector<uint32_t> choose_sources(uint32_t target_slot, uint32_t excluded_parity_mask) const {
    const uint32_t data_slot_count = get_data_slot_count(stripe_);
    const uint32_t excluded_mask = excluded_parity_mask << data_slot_count | 1U << target_slot;
    std::vector<uint32_t> slots;
    for (uint32_t slot = 0; slot < get_slot_count(stripe_); ++slot) {
      if ((excluded_mask >> slot & 1) != 0) continue;
      if (is_readable(slot, false) || has_usable_counterpart(slot, false)) slots.push_back(slot);
    }
    std::ranges::sort(slots, {}, [&](uint32_t slot) {
      return std::tuple(!is_readable(slot, false), !is_on_live_node(slot), slot);
    });
    slots.resize(std::min<size_t>(slots.size(), data_slot_count));
    return slots;
  }

  /// Returns nothing when a source fails; choose_sources() then omits it.
  std::optional<Buffer> decode_from_sources(uint32_t target_slot,
                                            std::span<const uint32_t> sources) {
    SlotDecoder decoder =
        SlotDecoder::create_decoder(get_data_slot_count(stripe_), sources, {&target_slot, 1},
                                    get_slot(target_slot).primary().size_bytes())
            .take_value();
    const auto add_source = [&](size_t index) -> Status {
      const auto primary = load_from_slot(sources[index], false);
      if (!primary) return Error{ErrorCode::kUnavailable, "a source has failed"};
      const Result<Buffer> bytes = primary->bytes.load_all();
      const MutexLock lock(mutex_);
      if (!bytes) {
        for (const bool is_secondary : {false, true})
          failures_.emplace(std::pair(sources[index], is_secondary), bytes.get_error());
        return bytes.get_error();
      }
      decoder.add_source(sources[index], bytes->get_span());
      return {};
    };
    if (!ThreadPool(options_.source_concurrency).run_parallel(sources.size(), add_source)) {
      return std::nullopt;
    }
    hit_failpoint("build_after_parity_decode");
    return decoder.get_targets().front();
  }

  /// Each source matches its digest, so a wrong result means that a parity chunk was computed
  /// wrongly. The masks try each subset of the parity chunks.
  std::optional<EncodedChunk> decode_primary(uint32_t slot_index) {
    std::set<std::vector<uint32_t>> mismatched_sources;
    for (uint32_t mask = 0; mask < 1U << kParitySlotCount;) {
      const std::vector<uint32_t> sources = choose_sources(slot_index, mask);
      if (sources.size() < get_data_slot_count(stripe_) || mismatched_sources.contains(sources)) {
        ++mask;
      } else if (auto payload = decode_from_sources(slot_index, sources)) {
        const ChunkSummary summary = get_summary(slot_index, false);
        if (compute_digest(*payload) == summary.digest)
          return EncodedChunk{ByteSource(*payload), summary};
        mismatched_sources.insert(sources);
        has_decoded_mismatch_ = true;
      }
    }
    return std::nullopt;
  }

  Error describe_failure(const ChunkKey& target) const FIDELIS_REQUIRES(mutex_) {
    Error error = make_error(
        ErrorCode::kCorruption, "cannot recover {}: {}", format_chunk_key(target),
        has_decoded_mismatch_ ? "digest mismatch after parity decoding" : "too few usable chunks");
    for (const auto& [chunk, failure] : failures_) {
      if (failure.code == ErrorCode::kCancelled || failure.code == ErrorCode::kConflict)
        return failure;
      if (failure.is_retryable()) error.code = ErrorCode::kUnavailable;
      error.message += fmt::format("; slot_index={} is_secondary={}: {}", chunk.first, chunk.second,
                                   failure.message);
    }
    return error;
  }

  RpcClient& rpc_client_;
  const NodeEndpoints& nodes_;
  const proto::Stripe& stripe_;
  const TransferOptions& options_;
  /// A decode reads its sources in parallel.
  mutable Mutex mutex_;
  /// Keyed by slot index and is_secondary.
  std::map<std::pair<uint32_t, bool>, Error> failures_ FIDELIS_GUARDED_BY(mutex_);
  std::set<uint32_t> source_node_ids_ FIDELIS_GUARDED_BY(mutex_);
  uint64_t bytes_read_ FIDELIS_GUARDED_BY(mutex_) = 0;
  bool has_decoded_mismatch_ = false;
};

}  // namespace

Result<RecoveredChunk> recover_chunk(RpcClient& rpc_client, const NodeEndpoints& nodes,
                                     const proto::Stripe& stripe, uint32_t slot_index,
                                     bool is_secondary, const TransferOptions& options) {
  FIDELIS_TRY(validate_stripe_chunk(stripe, slot_index, is_secondary));
  return ChunkRecovery(rpc_client, nodes, stripe, options).recover_chunk(slot_index, is_secondary);
}

Result<ByteSource> read_site_chunk(RpcClient& rpc_client, const NodeEndpoints& nodes,
                                   const proto::Stripe& stripe, uint32_t slot_index,
                                   const TransferOptions& options) {
  constexpr Duration kRetryTimeout = 30s;
  std::deque<uint32_t> decoder_node_ids = rank_decoder_nodes(stripe, slot_index);
  decoder_node_ids.resize(std::min(decoder_node_ids.size(), kMaxDecoderCount));
  // The primary and the replica precede the decoders.
  constexpr size_t kCopyCount = 2;
  const auto read_source = [&](size_t index) {
    if (index < kCopyCount)
      return read_chunk(rpc_client, nodes, stripe, slot_index, index == 1, options);
    proto::Stripe decoder_stripe = stripe;
    get_mutable_chunk(decoder_stripe, slot_index, false)
        .set_node_id(decoder_node_ids[index - kCopyCount]);
    TransferOptions decoder_options = options;
    decoder_options.access.reconstruction = proto::RECONSTRUCTION_RECOVERY;
    return read_chunk(rpc_client, nodes, decoder_stripe, slot_index, false, decoder_options);
  };
  const TimePoint deadline = Clock::now() + kRetryTimeout;
  for (Backoff backoff;; std::this_thread::sleep_for(backoff.take_delay())) {
    std::vector<Error> errors;
    while (errors.size() < kCopyCount + decoder_node_ids.size()) {
      Result<ByteSource> payload = read_source(errors.size());
      // Every other source would refuse the grant too.
      if (payload || payload.has_code(ErrorCode::kConflict)) return payload;
      errors.push_back(payload.get_error());
    }
    if (std::ranges::none_of(errors, &Error::is_retryable) || Clock::now() > deadline)
      return errors.back();
  }
}

}  // namespace fidelis

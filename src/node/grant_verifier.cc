#include "node/grant_verifier.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "model/position_major_version.h"
#include "model/sparse_slot.h"
#include "proto/relay.pb.h"
#include "proto/tile_task.pb.h"
#include "rpc/grant_signature.h"
#include "rpc/method_table.h"

namespace fidelis {
namespace {

/// Bounds its parsed size. The client sends a larger request directly.
constexpr size_t kMaxRelayedRequestBytes = 256 << 10;

const proto::RedactedSiteSlot* find_redacted_site_slot(const proto::Grant& grant,
                                                       const ChunkKey& key) {
  for (const proto::RedactedSiteSlot& slot : grant.redacted_site_slots()) {
    if (slot.stripe_index() == key.stripe_index && slot.slot_index() == key.slot_index)
      return &slot;
  }
  return nullptr;
}

const proto::GrantedSparseChunk* find_sparse_chunk(const proto::Grant& grant, const ChunkKey& key) {
  if (grant.attempt_id() != key.attempt_id || !is_sparse_slot_index(key.slot_index)) return nullptr;
  for (const proto::GrantedSparseChunk& chunk : grant.sparse_chunks()) {
    if (chunk.stripe_index() == key.stripe_index && chunk.slot_index() == key.slot_index)
      return &chunk;
  }
  return nullptr;
}

Result<ChunkRedaction> apply_grant(const proto::Grant& grant, const ChunkKey& key) {
  if (const proto::GrantedSparseChunk* chunk = find_sparse_chunk(grant, key)) {
    if (chunk->version() == key.version) return ChunkRedaction();
    return make_error(ErrorCode::kNotFound, "the grant has version={} in place of {}",
                      chunk->version(), format_chunk_key(key));
  }
  const auto stripe = std::ranges::find(grant.stripe_indexes(), key.stripe_index);
  const auto mask = grant.slot_masks().begin() + (stripe - grant.stripe_indexes().begin());
  if (grant.attempt_id() != key.attempt_id || mask == grant.slot_masks().end() ||
      std::cmp_greater_equal(key.slot_index, std::bit_width(*mask)) ||
      (*mask >> key.slot_index & 1) == 0) {
    return make_error(ErrorCode::kPermissionDenied, "the grant does not cover {}",
                      format_chunk_key(key));
  }
  if (!grant.min_versions().empty()) {
    int slot_rank = std::popcount(*mask & ((1U << key.slot_index) - 1));
    std::for_each(grant.slot_masks().begin(), mask,
                  [&](uint32_t earlier_mask) { slot_rank += std::popcount(earlier_mask); });
    if (get_cell_version(key) < grant.min_versions().at(slot_rank)) {
      return make_error(ErrorCode::kNotFound, "an erasure has replaced {}", format_chunk_key(key));
    }
  }
  ChunkRedaction redaction;
  for (const proto::HiddenSamples& hidden : grant.hidden_samples()) {
    if (hidden.stripe_index() == key.stripe_index && hidden.slot_index() == key.slot_index) {
      redaction.sample_indexes.assign(hidden.sample_indexes().begin(),
                                      hidden.sample_indexes().end());
      redaction.allows_pages = false;
    }
  }
  if (const proto::RedactedSiteSlot* slot = find_redacted_site_slot(grant, key)) {
    redaction.allows_pages = false;
    redaction.hidden_key_indexes.assign(grant.hidden_key_indexes().begin(),
                                        grant.hidden_key_indexes().end());
    if (slot->masks_counts()) {
      redaction.masks_spans = grant.has_block_spans();
      redaction.masked_key_indexes.assign(grant.count_key_indexes().begin(),
                                          grant.count_key_indexes().end());
    }
  }
  return redaction;
}

/// Returns the Grant.sample_group_numbers of the slots whose cells the chunk holds: its own, or for
/// parity those of its stripe. `grant` covers `key`, and has such numbers.
std::span<const uint32_t> find_sample_group_numbers(const proto::Grant& grant,
                                                    const ChunkKey& key) {
  std::span numbers(grant.sample_group_numbers().data(), grant.sample_group_numbers_size());
  int index = 0;
  for (; grant.stripe_indexes(index) != key.stripe_index; ++index) {
    numbers = numbers.subspan(std::popcount(grant.slot_masks(index)));
  }
  const uint32_t mask = grant.slot_masks(index);
  const auto own_number = numbers.subspan(std::popcount(mask & ((1U << key.slot_index) - 1)), 1);
  return own_number[0] == kParityGroupNumber ? numbers.first(std::popcount(mask)) : own_number;
}

/// Whether the chunk holds values of an optional INFO key that `grant` leaves visible, and that a
/// later withdrawal or decision may have hidden. `grant` covers `key`.
bool may_read_hidden_keys(const proto::BatchWithdrawals& withdrawals, const proto::Grant& grant,
                          const ChunkKey& key) {
  return grant.has_visible_optional_keys() &&
         (withdrawals.withdrawn_sample_count() != grant.withdrawn_sample_count() ||
          withdrawals.erased_info_key_count() != grant.erased_info_key_count()) &&
         std::ranges::count(find_sample_group_numbers(grant, key), kSiteGroupNumber) > 0;
}

/// Whether a read of `sample_indexes`, or of all samples if that is empty, may cover cells that
/// were withdrawn after `grant` was issued, or INFO values derived from them. `grant` covers `key`.
bool may_read_withdrawn_cells(const proto::BatchWithdrawals& withdrawals, const proto::Grant& grant,
                              const ChunkKey& key, std::span<const uint32_t> sample_indexes) {
  if (withdrawals.is_batch_withdrawn()) return true;
  // Only tasks read a redacted slot, and each is checked for the keys that it returns.
  if (may_read_hidden_keys(withdrawals, grant, key) &&
      find_redacted_site_slot(grant, key) == nullptr) {
    return true;
  }
  const int64_t added_count =
      int64_t{withdrawals.withdrawn_sample_count()} - grant.withdrawn_sample_count();
  if (added_count == 0) return false;
  const int listed_count = withdrawals.sample_indexes_size();
  if (added_count < 0 || added_count > listed_count) return true;
  if (const proto::GrantedSparseChunk* chunk = find_sparse_chunk(grant, key)) {
    const auto& groups = withdrawals.sample_group_indexes();
    return std::any_of(groups.end() - added_count, groups.end(), [&](uint32_t group_index) {
      return group_index - chunk->first_sample_group_index() < chunk->sample_group_count();
    });
  }
  if (grant.sample_group_numbers().empty()) return true;
  const std::span<const uint32_t> group_numbers = find_sample_group_numbers(grant, key);
  if (grant.has_sample_dependent_info() &&
      std::ranges::count(group_numbers, kSiteGroupNumber) > 0) {
    const proto::RedactedSiteSlot* slot = find_redacted_site_slot(grant, key);
    if (slot == nullptr ||
        (!slot->masks_counts() && (grant.has_block_spans() || !grant.count_key_indexes().empty())))
      return true;
  }
  for (auto rank = static_cast<int>(listed_count - added_count); rank < listed_count; ++rank) {
    const uint32_t group_number = kFirstTileGroupNumber + withdrawals.sample_group_indexes(rank);
    if (std::ranges::count(group_numbers, group_number) > 0 &&
        (sample_indexes.empty() ||
         std::ranges::count(sample_indexes, withdrawals.sample_indexes(rank)) > 0)) {
      return true;
    }
  }
  return false;
}

/// Adds the samples of the tile `key` that were withdrawn after `grant`, which covers it. Returns
/// false if they are unknown, or if `key` is no tile.
bool add_later_withdrawals(const proto::BatchWithdrawals& withdrawals, const proto::Grant& grant,
                           const ChunkKey& key, ChunkRedaction& redaction) {
  const int64_t added_count =
      int64_t{withdrawals.withdrawn_sample_count()} - grant.withdrawn_sample_count();
  const int listed_count = withdrawals.sample_indexes_size();
  if (withdrawals.is_batch_withdrawn() || added_count < 0 || added_count > listed_count ||
      grant.sample_group_numbers().empty() || find_sparse_chunk(grant, key) != nullptr)
    return false;
  const std::span<const uint32_t> group_numbers = find_sample_group_numbers(grant, key);
  if (group_numbers.size() != 1 || group_numbers[0] < kFirstTileGroupNumber) return false;
  for (auto rank = static_cast<int>(listed_count - added_count); rank < listed_count; ++rank) {
    if (kFirstTileGroupNumber + withdrawals.sample_group_indexes(rank) != group_numbers[0])
      continue;
    redaction.sample_indexes.push_back(withdrawals.sample_indexes(rank));
    redaction.allows_pages = false;
  }
  std::ranges::sort(redaction.sample_indexes);
  return true;
}

template <typename Request>
bool parse_relayed_request(const proto::RelayCallRequest& call, Request& request) {
  return call.method() == get_method_info<Request>().name &&
         request.ParseFromString(call.request());
}

}  // namespace

void GrantVerifier::update_keys(const proto::GetAccessListResponse& response) {
  auto keys = std::make_shared<Keys>(
      Keys{response.grant_keys(), response.withdrawal_revision(), response.withdrawals()});
  const MutexLock lock(mutex_);
  keys_ = std::move(keys);
}

std::shared_ptr<const GrantVerifier::Keys> GrantVerifier::get_keys() const {
  const MutexLock lock(mutex_);
  return keys_;
}

Status GrantVerifier::check_withdrawn_sample_count(uint64_t attempt_id, uint32_t max_count) const {
  const std::shared_ptr<const Keys> state = get_keys();
  const auto batch =
      std::ranges::find(state->withdrawals, attempt_id, &proto::BatchWithdrawals::attempt_id);
  if (batch == state->withdrawals.end() ||
      (!batch->is_batch_withdrawn() && batch->withdrawn_sample_count() <= max_count)) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "attempt_id={:016x} has had a withdrawal after withdrawn_sample_count={}",
                    attempt_id, max_count);
}

Result<proto::Grant> GrantVerifier::verify_grant(const Keys& state, const PeerIdentity& peer,
                                                 std::string_view signed_grant) const {
  proto::Grant grant = FIDELIS_TRY(parse_signed_grant(signed_grant));
  const auto& keys = state.grant_keys.keys();
  const auto signing_key = std::ranges::find(keys, grant.key_id(), compute_grant_key_id);
  if (signing_key == keys.end()) {
    request_refresh_();
    return make_error(ErrorCode::kConflict, "the grant has expired: key_id={:08x}", grant.key_id());
  }
  if (!get_thread_signer(*signing_key).has_valid_tag(signed_grant, peer.key_fingerprint)) {
    return make_error(ErrorCode::kPermissionDenied, "the grant was not issued to user={}",
                      peer.name);
  }
  return grant;
}

Status GrantVerifier::authorize_write(const PeerIdentity& peer, uint32_t node_id,
                                      const proto::WriteChunkRequest& request) const {
  if (peer.role == Role::kServer) return {};
  const proto::Grant grant = FIDELIS_TRY(verify_grant(*get_keys(), peer, request.grant()));
  const proto::Stripe& stripe = grant.placed_stripe();
  const ChunkKey key = make_chunk_key(request.chunk_id());
  if (key.slot_index < get_slot_count(stripe) &&
      make_chunk_key(stripe, key.slot_index, false) == key) {
    const proto::Chunk& chunk = get_chunk(stripe, key.slot_index, false);
    if (chunk.node_id() == node_id && chunk.generation() == request.generation() &&
        (!request.has_final_stripe() ||
         request.final_stripe().SerializeAsString() == stripe.SerializeAsString())) {
      return {};
    }
  }
  return make_error(ErrorCode::kPermissionDenied, "the grant does not cover this write of {}",
                    format_chunk_key(key));
}

Status GrantVerifier::check_granted_chunk(const PeerIdentity& peer, const proto::ChunkId& chunk_id,
                                          std::string_view signed_grant) const {
  if (peer.role == Role::kServer) return {};
  const proto::Grant grant = FIDELIS_TRY(verify_grant(*get_keys(), peer, signed_grant));
  FIDELIS_TRY(apply_grant(grant, make_chunk_key(chunk_id)));
  return {};
}

Status GrantVerifier::authorize_report(const PeerIdentity& peer,
                                       const proto::ReportCorruptionRequest& request) const {
  return check_granted_chunk(peer, request.chunk_id(), request.grant());
}

Status GrantVerifier::authorize_relay(const PeerIdentity& peer,
                                      const proto::RelayCallRequest& request) const {
  if (request.request().size() > kMaxRelayedRequestBytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "too large to relay: size_bytes={} limit_bytes={}", request.request().size(),
                      kMaxRelayedRequestBytes);
  }
  const auto check_read = [&](const auto& read) {
    return check_granted_chunk(peer, read.chunk_id(), read.access().grant());
  };
  if (proto::ReadChunksRequest pages;
      parse_relayed_request(request, pages) && pages.reads_size() > 0)
    return check_read(pages.reads(0));
  if (proto::RunTasksRequest tasks; parse_relayed_request(request, tasks) && tasks.tasks_size() > 0)
    return check_read(tasks.tasks(0));
  return make_error(ErrorCode::kPermissionDenied, "the relayed call reads no chunk");
}

Result<ChunkRedaction> GrantVerifier::authorize_task(const PeerIdentity& peer, const ChunkKey& key,
                                                     const proto::ChunkAccess& access,
                                                     std::span<const uint32_t> sample_indexes,
                                                     bool hides_later_withdrawals) const {
  if (peer.role == Role::kServer) {
    FIDELIS_TRY(check_server_lease_());
    return ChunkRedaction();
  }
  const std::shared_ptr<const Keys> state = get_keys();
  const proto::Grant grant = FIDELIS_TRY(verify_grant(*state, peer, access.grant()));
  auto redaction = apply_grant(grant, key);
  const auto batch = std::ranges::find(state->withdrawals, grant.attempt_id(),
                                       &proto::BatchWithdrawals::attempt_id);
  // An old copy of etcd issues revisions again, so a withdrawal can have a lower one than a grant.
  const bool lacks_withdrawal = batch != state->withdrawals.end() &&
                                (batch->is_batch_withdrawn() ||
                                 grant.withdrawn_sample_count() < batch->withdrawn_sample_count() ||
                                 (grant.has_visible_optional_keys() &&
                                  grant.erased_info_key_count() < batch->erased_info_key_count()));
  if (grant.revision() >= state->withdrawal_revision && !lacks_withdrawal) return redaction;
  if (hides_later_withdrawals && redaction && batch != state->withdrawals.end() &&
      add_later_withdrawals(*batch, grant, key, *redaction))
    return redaction;
  if (access.is_grant_renewed()) {
    if (!redaction) return redaction;
    if (batch == state->withdrawals.end()) return redaction;
    if (!may_read_withdrawn_cells(*batch, grant, key, sample_indexes)) {
      if (may_read_hidden_keys(*batch, grant, key)) {
        std::ranges::copy(grant.visible_key_indexes(),
                          std::back_inserter(redaction->hidden_key_indexes));
      }
      return redaction;
    }
  }
  return make_error(ErrorCode::kConflict,
                    "the grant of revision={} precedes the withdrawal of revision={}",
                    grant.revision(), state->withdrawal_revision);
}

Status GrantVerifier::authorize_pages(const PeerIdentity& peer, const ChunkKey& key,
                                      const proto::ChunkAccess& access) const {
  if (FIDELIS_TRY(authorize_task(peer, key, access, {})).allows_pages) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "the pages of {} hold values of a withdrawn sample", format_chunk_key(key));
}

}  // namespace fidelis

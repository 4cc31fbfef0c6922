#include "node/grant_verifier.h"

#include <algorithm>
#include <bit>

#include "rpc/grant_signature.h"

namespace fidelis {
namespace {

Result<std::vector<uint32_t>> apply_grant(const proto::Grant& grant, const ChunkKey& key) {
  const auto stripe = std::ranges::find(grant.stripe_indexes(), key.stripe_index);
  const auto mask = grant.slot_masks().begin() + (stripe - grant.stripe_indexes().begin());
  if (grant.attempt_id() != key.attempt_id || mask == grant.slot_masks().end() ||
      key.slot_index >= std::bit_width(*mask) || (*mask >> key.slot_index & 1) == 0) {
    return make_error(ErrorCode::kPermissionDenied, "the grant does not cover {}",
                      format_chunk_key(key));
  }
  if (!grant.min_versions().empty()) {
    int slot_rank = std::popcount(*mask & ((1U << key.slot_index) - 1));
    std::for_each(grant.slot_masks().begin(), mask,
                  [&](uint32_t earlier_mask) { slot_rank += std::popcount(earlier_mask); });
    if (key.version < grant.min_versions().at(slot_rank)) {
      return make_error(ErrorCode::kNotFound, "an erasure has replaced {}", format_chunk_key(key));
    }
  }
  for (const proto::HiddenSamples& hidden : grant.hidden_samples()) {
    if (hidden.stripe_index() == key.stripe_index && hidden.slot_index() == key.slot_index) {
      return std::vector(hidden.sample_indexes().begin(), hidden.sample_indexes().end());
    }
  }
  return std::vector<uint32_t>();
}

}  // namespace

void GrantVerifier::update_keys(const proto::GetAccessListResponse& response) {
  auto keys = std::make_shared<Keys>(Keys{response.grant_keys(), response.withdrawal_revision()});
  const MutexLock lock(mutex_);
  keys_ = std::move(keys);
}

Result<std::vector<uint32_t>> GrantVerifier::authorize_task(
    const PeerIdentity& peer, const ChunkKey& key, const proto::ChunkAccess& access) const {
  if (peer.role == Role::kServer) return std::vector<uint32_t>();
  const proto::Grant grant = FIDELIS_TRY(parse_signed_grant(access.grant()));
  MutexLock lock(mutex_);
  const std::shared_ptr<const Keys> state = keys_;
  lock.unlock();
  const auto& keys = state->grant_keys.keys();
  const auto signing_key = std::ranges::find(keys, grant.key_id(), compute_grant_key_id);
  if (signing_key == keys.end()) {
    request_refresh_();
    return make_error(ErrorCode::kConflict, "the grant has expired: key_id={:08x}", grant.key_id());
  }
  if (!get_thread_signer(*signing_key).has_valid_tag(access.grant(), peer.key_fingerprint)) {
    return make_error(ErrorCode::kPermissionDenied, "the grant was not issued to user={}",
                      peer.name);
  }
  if (grant.revision() < state->withdrawal_revision) {
    return make_error(ErrorCode::kConflict,
                      "the grant of revision={} precedes the withdrawal of revision={}",
                      grant.revision(), state->withdrawal_revision);
  }
  return apply_grant(grant, key);
}

Status GrantVerifier::authorize_pages(const PeerIdentity& peer, const ChunkKey& key,
                                      const proto::ChunkAccess& access) const {
  if (FIDELIS_TRY(authorize_task(peer, key, access)).empty()) return {};
  return make_error(ErrorCode::kPermissionDenied, "the pages of {} hold a withdrawn sample",
                    format_chunk_key(key));
}

}  // namespace fidelis

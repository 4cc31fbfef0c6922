#include "node/claim_endorsement.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>

#include "base/bytes.h"
#include "base/random.h"
#include "rpc/certificate.h"
#include "rpc/server_signature.h"

namespace fidelis {
namespace {

constexpr size_t kMinEndorserCount = kParitySlotCount + 1;
/// A nonce is valid in its own period and in the next. One period covers the 3 calls of a claim.
constexpr Duration kNoncePeriod = 30s;

int64_t get_nonce_period_index() { return Clock::now().time_since_epoch() / kNoncePeriod; }

uint64_t compute_nonce(int64_t period_index) {
  static const uint64_t kSecret = generate_random_id();
  const std::string input = fmt::format("{}:{}", kSecret, period_index);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  FIDELIS_CHECK(SHA256(view_as_bytes(input).data(), input.size(), digest.data()) != nullptr);
  uint64_t nonce = 0;
  std::memcpy(&nonce, digest.data(), sizeof(nonce));
  return nonce;
}

std::string format_endorsement(const proto::EndorseClaimRequest& request,
                               const PeerIdentity& caller) {
  return fmt::format("fidelis epoch claim key={} nonces={}", caller.key_fingerprint,
                     fmt::join(request.nonces(), ","));
}

}  // namespace

uint64_t get_claim_nonce() { return compute_nonce(get_nonce_period_index()); }

Result<proto::ServerSignature> endorse_claim(const NodeContext& context,
                                             const proto::EndorseClaimRequest& request,
                                             const ServerCall& call) {
  return sign_message(context.server.get_tls_context(),
                      format_endorsement(request, call.get_peer()));
}

Status check_endorsements(const NodeContext& context, const proto::ClaimEpochRequest& request,
                          const PeerIdentity& caller) {
  TlsContext& tls = context.server.get_tls_context();
  // Machines that share one key have one name, and can only be revoked together.
  if (summarize_certificate(*SSL_get_certificate(tls.create_connection().get())).key_fingerprint ==
      caller.key_fingerprint) {
    return {};
  }
  std::set<std::string> machines;
  const proto::EndorseClaimRequest& endorsed = request.endorsed_request();
  const int64_t period_index = get_nonce_period_index();
  if (std::ranges::count(endorsed.nonces(), compute_nonce(period_index)) != 0 ||
      std::ranges::count(endorsed.nonces(), compute_nonce(period_index - 1)) != 0) {
    const std::string message = format_endorsement(endorsed, caller);
    for (const proto::ServerSignature& signature : request.endorsements()) {
      if (const auto name = verify_server_signature(tls, message, signature))
        machines.insert(*name);
      if (machines.size() == kMinEndorserCount) return {};
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "the node reaches no majority of the voters, so {} machines with certificates "
                    "of their own must endorse the claim: machines=[{}]",
                    kMinEndorserCount, fmt::join(machines, ", "));
}

}  // namespace fidelis

#include "node/claim_endorsement.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>

#include "base/bytes.h"
#include "base/rack_label.h"
#include "base/random.h"
#include "cluster/fault_policy.h"
#include "proto/catalog.pb.h"
#include "rpc/certificate.h"
#include "rpc/server_signature.h"

namespace fidelis {
namespace {

constexpr size_t kMinEndorserCount = kParitySlotCount + 1;
/// With fewer racks a recovery may have only one. The count omits a rack that is down.
constexpr uint32_t kMinKnownRackCount = kMinTolerantRackCount - 1;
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
                               const PeerIdentity& caller, const std::string& signer_rack) {
  return fmt::format("fidelis epoch claim key={} nonces={} rack={}", caller.key_fingerprint,
                     fmt::join(request.nonces(), ","), signer_rack);
}

uint32_t get_known_rack_count(const NodeContext& context) {
  proto::MachineListRecord record;
  record.ParseFromString(context.records.get_record_set());
  return record.rack_count();
}

}  // namespace

uint64_t get_claim_nonce() { return compute_nonce(get_nonce_period_index()); }

Result<proto::ServerSignature> endorse_claim(const NodeContext& context,
                                             const proto::EndorseClaimRequest& request,
                                             const ServerCall& call) {
  const std::string rack = context.rack.read_label();
  proto::ServerSignature signature = FIDELIS_TRY(sign_message(
      context.server.get_tls_context(), format_endorsement(request, call.get_peer(), rack)));
  signature.set_rack(rack);
  return signature;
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
  const std::string rack = context.rack.read_label();
  bool lacks_other_rack = !rack.empty() && get_known_rack_count(context) >= kMinKnownRackCount;
  const proto::EndorseClaimRequest& endorsed = request.endorsed_request();
  const int64_t period_index = get_nonce_period_index();
  if (std::ranges::count(endorsed.nonces(), compute_nonce(period_index)) != 0 ||
      std::ranges::count(endorsed.nonces(), compute_nonce(period_index - 1)) != 0) {
    for (const proto::ServerSignature& signature : request.endorsements()) {
      const auto name = verify_server_signature(
          tls, format_endorsement(endorsed, caller, signature.rack()), signature);
      if (!name) continue;
      machines.insert(*name);
      // The caller can sign any label.
      if (normalize_rack_label(signature.rack()) != normalize_rack_label(rack) &&
          *name != caller.name) {
        lacks_other_rack = false;
      }
      if (machines.size() >= kMinEndorserCount && !lacks_other_rack) return {};
    }
  }
  if (machines.size() >= kMinEndorserCount) {
    return make_error(ErrorCode::kUnavailable,
                      "the node reaches no majority of the voters, so a machine outside rack={} "
                      "other than the caller "
                      "must endorse the claim; start one, or remove the node's label",
                      rack);
  }
  return make_error(ErrorCode::kUnavailable,
                    "the node reaches no majority of the voters, so {} machines with certificates "
                    "of their own must endorse the claim: machines=[{}]",
                    kMinEndorserCount, fmt::join(machines, ", "));
}

}  // namespace fidelis

#include "node/claim_endorsement.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "rpc/certificate.h"
#include "rpc/server_signature.h"

namespace fidelis {
namespace {

constexpr size_t kMinEndorserCount = kParitySlotCount + 1;

std::string format_endorsement(const proto::EndorseClaimRequest& request,
                               const PeerIdentity& caller) {
  return fmt::format("fidelis epoch claim key={} incarnation_ids={}", caller.key_fingerprint,
                     fmt::join(request.incarnation_ids(), ","));
}

}  // namespace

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
  if (std::ranges::count(endorsed.incarnation_ids(), context.incarnation_id) != 0) {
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

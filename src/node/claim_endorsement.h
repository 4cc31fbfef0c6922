#pragma once

#include "node/node_context.h"
#include "proto/node.pb.h"

/// A recovery must fence nodes that reach no majority of the voters, and so may have missed the
/// caller's revocation. It needs 4 machines anyway, so it relays their signed statements that they
/// accept its key, and no node needs a link to another one.
namespace fidelis {

/// Returns the nonce that an endorsement must cover. It expires, so that no endorsement outlasts
/// the server lease that its caller could have used instead. Thread-safe.
uint64_t get_claim_nonce();

/// The server has already refused a caller that it knows to be revoked.
Result<proto::ServerSignature> endorse_claim(const NodeContext& context,
                                             const proto::EndorseClaimRequest& request,
                                             const ServerCall& call);

/// Errors: kUnavailable unless 4 machines have endorsed `caller` for a valid nonce of this process.
/// With 6 or more racks, one of them must be in another rack, since a rack can miss a revocation.
Status check_endorsements(const NodeContext& context, const proto::ClaimEpochRequest& request,
                          const PeerIdentity& caller);

}  // namespace fidelis

#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <span>
#include <string>

#include "catalog/withdrawal.h"
#include "coordinator/planning/sparse_selection.h"
#include "proto/grant.pb.h"
#include "rpc/identity.h"

namespace fidelis {

using SignedGrants = google::protobuf::RepeatedPtrField<std::string>;

/// Signs one user's grants from one snapshot. Not thread-safe.
class GrantIssuer {
 public:
  /// Issues nothing, as for a server.
  GrantIssuer() = default;
  /// `peer` must outlive the issuer. Errors: kUnavailable while the catalog has no keys.
  static Result<GrantIssuer> create_issuer(const CatalogSnapshot& snapshot,
                                           const PeerIdentity& peer);

  /// Appends grants of `slots`, which are data slots of `batch`. They also grant the parity of each
  /// stripe whose data slots are all among them and hold nothing that a withdrawal hides.
  void add_grants(const Batch& batch, const InfoRedaction& redaction,
                  std::span<const SlotPosition> slots, SignedGrants& grants) const;
  /// Appends grants of the present versions of `slots`.
  void add_sparse_grants(const Batch& batch, std::span<const SelectedSparseSlot> slots,
                         SignedGrants& grants) const;
  /// Returns the grant for the writes of the primaries of `placed_stripe`.
  std::string sign_write_grant(const proto::Stripe& placed_stripe) const;

 private:
  /// Returns the calling thread's grant, without slots.
  proto::Grant& start_grant(const Batch& batch) const;

  /// Empty for a server.
  std::string key_;
  std::string_view user_fingerprint_;
  int64_t revision_ = 0;
};

}  // namespace fidelis

#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "proto/coordinator.pb.h"

namespace fidelis {

/// What a user may read of one slot.
struct SlotGrant {
  /// Null for a server, and for a slot that no grant covers, which nodes then refuse.
  std::shared_ptr<const std::string> signed_grant;
  /// False for a chunk with values that a withdrawal hides, which only tasks can read.
  bool allows_pages = true;
  /// The slots of the stripe that it covers.
  uint32_t slot_mask = UINT32_MAX;

  /// Whether the client may read all of `stripe`, and so decode its parity.
  bool allows_parity(const proto::Stripe& stripe) const {
    return (slot_mask >> (stripe.slots_size() - 1) & 1) != 0;
  }
};

/// The grants of one batch of a plan. Immutable.
class BatchGrants {
 public:
  /// `request` is that of the plan. Errors: kPermissionDenied for a malformed grant.
  static Result<std::shared_ptr<const BatchGrants>> parse_grants(
      google::protobuf::RepeatedPtrField<std::string> signed_grants,
      std::shared_ptr<const proto::PlanScanRequest> request);

  /// `slot_index` may be that of a sparse slot.
  SlotGrant find_grant(uint32_t stripe_index, uint32_t slot_index) const;
  /// True for a server.
  bool is_empty() const { return entries_.empty(); }
  const std::shared_ptr<const proto::PlanScanRequest>& get_request() const { return request_; }

 private:
  struct Entry {
    uint32_t stripe_index = 0;
    uint32_t slot_mask = 0;
    uint32_t hidden_slot_mask = 0;
    std::shared_ptr<const std::string> signed_grant;
  };

  /// By stripe index, which several may have.
  std::vector<Entry> entries_;
  /// By stripe index and slot index.
  std::map<std::pair<uint32_t, uint32_t>, std::shared_ptr<const std::string>> sparse_grants_;
  std::shared_ptr<const proto::PlanScanRequest> request_;
};

}  // namespace fidelis

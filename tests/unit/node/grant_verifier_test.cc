#include "node/grant_verifier.h"

#include <gtest/gtest.h>

#include "rpc/grant_signature.h"

namespace fidelis {
namespace {

/// Regression test for S72. An old copy of etcd gives the withdrawal a revision below the grant's.
TEST(GrantVerifier, WithdrawalEndsAGrantOfAHigherRevision) {
  const PeerIdentity reader{.role = Role::kReader};
  proto::GetAccessListResponse list;
  list.mutable_grant_keys()->add_keys(generate_grant_key());
  proto::Grant grant;
  grant.set_attempt_id(7);
  grant.set_revision(485);
  grant.add_stripe_indexes(0);
  grant.add_slot_masks(1);
  GrantVerifier verifier([] {}, [] { return Status(); });
  const auto authorize_read = [&] {
    verifier.update_keys(list);
    proto::ChunkAccess access;
    access.set_grant(
        GrantSigner(list.grant_keys().keys(0)).sign_grant(grant, reader.key_fingerprint));
    return verifier.authorize_task(reader, {.attempt_id = 7}, access, {});
  };
  EXPECT_TRUE(authorize_read());

  list.set_withdrawal_revision(415);
  proto::BatchWithdrawals& withdrawals = *list.add_withdrawals();
  withdrawals.set_attempt_id(7);
  withdrawals.set_withdrawn_sample_count(1);
  EXPECT_TRUE(authorize_read().has_code(ErrorCode::kConflict));
  grant.set_withdrawn_sample_count(1);
  EXPECT_TRUE(authorize_read());
  withdrawals.set_is_batch_withdrawn(true);
  EXPECT_TRUE(authorize_read().has_code(ErrorCode::kConflict));
}

}  // namespace
}  // namespace fidelis

#include "rpc/access_store.h"

#include "base/cluster_file.h"
#include "base/files.h"
#include "tests/unit/access/credential_fixture.h"

namespace fidelis {
namespace {

class AccessStoreTest : public CredentialFixture {
 protected:
  AccessStore open_store(const std::string& cluster_id = "test") const {
    return {cluster_id, directory_.get_path(), server_files_};
  }

  static void set_user_key(AccessStore&& store, const proto::ListedKey& key) {
    store.update_state([&](proto::AccessState& state) {
      state.clear_catalog_list();
      *state.mutable_catalog_list()->add_keys() = key;
    });
  }

  Result<int64_t> check_peer(const PeerIdentity& peer) const {
    return open_store().get_policy()->find_access_end(peer, 0);
  }

  proto::ListedKey key_ = describe_key(user_files_);
  PeerIdentity peer_{.name = "ada",
                     .serial_number = "01",
                     .key_fingerprint = key_.fingerprint(),
                     .expiry_unix_seconds = 100};
  const std::filesystem::path state_file_ = directory_.get_path() / "access_state";
};

TEST_F(AccessStoreTest, ListedKeyHasOnlyItsNameAndRole) {
  set_user_key(open_store(), key_);
  EXPECT_TRUE(check_peer(peer_));
  peer_.role = Role::kAdmin;
  EXPECT_FALSE(check_peer(peer_));
  peer_.role = Role::kReader;
  peer_.name = "other";
  EXPECT_FALSE(check_peer(peer_));
}

TEST_F(AccessStoreTest, ListThatHasLostARevocationReadmitsNobody) {
  for (const bool is_revoked : {true, false}) {
    key_.set_is_revoked(is_revoked);
    set_user_key(open_store(), key_);
  }
  EXPECT_TRUE(check_peer(peer_).has_code(ErrorCode::kPermissionDenied));
}

TEST_F(AccessStoreTest, DamagedOrForeignFileIsIgnoredAndRebuilt) {
  set_user_key(open_store("other"), key_);
  EXPECT_FALSE(check_peer(peer_));
  set_user_key(open_store(), key_);
  EXPECT_TRUE(check_peer(peer_));
  flip_file_bit(state_file_, file_size(state_file_) - 4);
  EXPECT_FALSE(check_peer(peer_));
  set_user_key(open_store(), key_);
  EXPECT_TRUE(check_peer(peer_));
}

TEST_F(AccessStoreTest, SerialNumbersOfFormat1RevokeTheirKeys) {
  const auto path = directory_.get_path() / "revoked_serial_numbers";
  ASSERT_TRUE(write_file_atomically(path, key_.serial_numbers(0) + "\n"));
  set_user_key(open_store(), key_);
  EXPECT_FALSE(exists(path));
  EXPECT_TRUE(check_peer(peer_).has_code(ErrorCode::kPermissionDenied));
}

TEST_F(AccessStoreTest, AdministratorIsKnownByNameOnlyUntilTheHostHasSeenAKeyList) {
  peer_.name = kSetupAdministratorName;
  peer_.role = Role::kAdmin;
  EXPECT_FALSE(check_peer(peer_));
  peer_.signer = Signer::kCurrentRoot;
  EXPECT_TRUE(check_peer(peer_));

  proto::AccessList list;
  *list.add_keys() = describe_key(server_files_);
  const auto path = server_files_.ca_file.parent_path() / kListedKeysFileName;
  ASSERT_TRUE(write_cluster_file(path, "test", list.SerializeAsString()));
  EXPECT_FALSE(check_peer(peer_));
  flip_file_bit(path, 60);
  EXPECT_FALSE(check_peer(peer_));
}

}  // namespace
}  // namespace fidelis

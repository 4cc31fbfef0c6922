#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "proto/grant.pb.h"

struct evp_mac_ctx_st;

/// Signs grants with HMAC-SHA256 under the servers' secret key (docs/internals/format/wire.md).
namespace fidelis {

/// The values of Grant.sample_group_numbers.
inline constexpr uint32_t kSiteGroupNumber = 0;
inline constexpr uint32_t kParityGroupNumber = 1;
inline constexpr uint32_t kFirstTileGroupNumber = 2;

/// A signed grant ends with a tag of this size.
inline constexpr size_t kGrantTagBytes = 16;

std::string generate_grant_key();
/// Returns a key that reveals nothing about `secret`.
std::string derive_grant_key(std::string_view secret);
uint32_t compute_grant_key_id(std::string_view key);

/// Returns the grant without verifying its tag. Errors: kPermissionDenied for a malformed one.
Result<proto::Grant> parse_signed_grant(std::string_view signed_grant);

/// Signs or verifies with one key. Not thread-safe.
class GrantSigner {
 public:
  explicit GrantSigner(std::string key);

  const std::string& get_key() const { return key_; }

  /// Sets `key_id`, and binds the grant to the user's key with `user_fingerprint`.
  std::string sign_grant(proto::Grant& grant, std::string_view user_fingerprint);
  bool has_valid_tag(std::string_view signed_grant, std::string_view user_fingerprint);

 private:
  std::string compute_tag(std::string_view serialized_grant, std::string_view user_fingerprint);

  std::string key_;
  uint32_t key_id_;
  std::shared_ptr<evp_mac_ctx_st> context_;
};

/// Returns a signer of `key` that belongs to the calling thread, and is valid until its next call.
GrantSigner& get_thread_signer(const std::string& key);

}  // namespace fidelis

#include "rpc/grant_signature.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <array>
#include <cstring>
#include <optional>

#include "base/bytes.h"

namespace fidelis {
namespace {

/// A key starts with its ID, which grants show, and the rest is secret.
constexpr size_t kKeyBytes = sizeof(uint32_t) + 32;

}  // namespace

std::string generate_grant_key() {
  std::string key(kKeyBytes, '\0');
  FIDELIS_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(key.data()), kKeyBytes) == 1);
  return key;
}

std::string derive_grant_key(std::string_view secret) {
  std::string digest(EVP_MAX_MD_SIZE, '\0');
  FIDELIS_CHECK(EVP_Digest(secret.data(), secret.size(), reinterpret_cast<uint8_t*>(digest.data()),
                           nullptr, EVP_sha512(), nullptr) == 1);
  return digest.substr(0, kKeyBytes);
}

uint32_t compute_grant_key_id(std::string_view key) {
  uint32_t key_id = 0;
  std::memcpy(&key_id, key.data(), std::min(key.size(), sizeof(key_id)));
  return key_id;
}

Result<proto::Grant> parse_signed_grant(std::string_view signed_grant) {
  proto::Grant grant;
  if (signed_grant.size() < kGrantTagBytes ||
      !grant.ParseFromArray(signed_grant.data(),
                            static_cast<int>(signed_grant.size() - kGrantTagBytes)) ||
      grant.stripe_indexes_size() != grant.slot_masks_size()) {
    return make_error(ErrorCode::kPermissionDenied, "no valid grant: size_bytes={}",
                      signed_grant.size());
  }
  return grant;
}

GrantSigner::GrantSigner(std::string key)
    : key_(std::move(key)), key_id_(compute_grant_key_id(key_)) {
  EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  FIDELIS_CHECK(algorithm != nullptr);
  context_.reset(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  EVP_MAC_free(algorithm);
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  if (!context_ || EVP_MAC_init(context_.get(), view_as_bytes(key_).data(), key_.size(),
                                parameters.data()) != 1) {
    throw std::bad_alloc();
  }
}

std::string GrantSigner::compute_tag(std::string_view serialized_grant,
                                     std::string_view user_fingerprint) {
  const auto add_bytes = [this](std::string_view bytes) {
    return EVP_MAC_update(context_.get(), view_as_bytes(bytes).data(), bytes.size()) == 1;
  };
  std::array<uint8_t, EVP_MAX_MD_SIZE> tag{};
  size_t size_bytes = 0;
  // Fingerprints have one length, so the concatenation is unambiguous.
  if (EVP_MAC_init(context_.get(), nullptr, 0, nullptr) != 1 || !add_bytes(user_fingerprint) ||
      !add_bytes(serialized_grant) ||
      EVP_MAC_final(context_.get(), tag.data(), &size_bytes, tag.size()) != 1) {
    throw std::bad_alloc();
  }
  return {tag.begin(), tag.begin() + kGrantTagBytes};
}

std::string GrantSigner::sign_grant(proto::Grant& grant, std::string_view user_fingerprint) {
  grant.set_key_id(key_id_);
  std::string signed_grant = grant.SerializeAsString();
  signed_grant += compute_tag(signed_grant, user_fingerprint);
  return signed_grant;
}

bool GrantSigner::has_valid_tag(std::string_view signed_grant, std::string_view user_fingerprint) {
  if (signed_grant.size() < kGrantTagBytes) return false;
  const size_t size_bytes = signed_grant.size() - kGrantTagBytes;
  const std::string tag = compute_tag(signed_grant.substr(0, size_bytes), user_fingerprint);
  return CRYPTO_memcmp(tag.data(), signed_grant.data() + size_bytes, kGrantTagBytes) == 0;
}

GrantSigner& get_thread_signer(const std::string& key) {
  thread_local std::optional<GrantSigner> signer;
  if (!signer || signer->get_key() != key) signer.emplace(key);
  return *signer;
}

}  // namespace fidelis

#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/lru_cache.h"
#include "rpc/identity.h"

namespace fidelis {

/// Resumes TLS sessions with a pre-shared key that both sides export from their last full
/// handshake. Unlike a ticket, it contains no certificate for OpenSSL to parse. Each side keeps the
/// peer's identity with the key, so revocation and expiry are checked as after a full handshake.
/// It serves one SSL_CTX, so new certificate or trust files discard its keys. Thread-safe.
class TlsResumption : public std::enable_shared_from_this<TlsResumption> {
 public:
  /// A client keeps one file per server in `directory`; with an empty one it resumes nothing.
  TlsResumption(SSL_CTX& context, std::filesystem::path directory);

  /// Call it before the handshake. `address` is the server's, or empty on a server.
  void attach_connection(SSL& connection, const std::string& address);

  /// Returns the peer of `connection` if its handshake has resumed a session.
  static std::optional<PeerIdentity> find_resumed_peer(const SSL& connection);
  /// Stores the key of a full handshake with `peer`.
  static void store_key(SSL& connection, const PeerIdentity& peer);

 private:
  struct Attachment;

  static Attachment& get_attachment(const SSL& connection);
  static int offer_key(SSL* connection, const EVP_MD* digest, const unsigned char** key_id,
                       size_t* key_id_size, SSL_SESSION** session);
  static int find_key(SSL* connection, const unsigned char* key_id, size_t key_id_size,
                      SSL_SESSION** session);

  const std::filesystem::path directory_;
  /// A server's serialized keys, by key ID.
  LruCache<std::string, std::string> keys_{4 << 20};
};

}  // namespace fidelis

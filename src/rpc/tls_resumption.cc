#include "rpc/tls_resumption.h"

#include <fcntl.h>

#include <ctime>

#include "base/digest.h"
#include "base/files.h"
#include "base/random.h"
#include "proto/resumption.pb.h"

namespace fidelis {
namespace {

constexpr int64_t kKeyLifetimeSeconds = 3600;
constexpr size_t kKeyIdBytes = 16;
constexpr size_t kSecretBytes = 32;
constexpr std::string_view kExporterLabel = "EXPERIMENTAL fidelis resumption";

std::string export_bytes(SSL& connection, std::string_view context, size_t size_bytes) {
  std::string bytes(size_bytes, 0);
  FIDELIS_CHECK(SSL_export_keying_material(&connection, reinterpret_cast<uint8_t*>(bytes.data()),
                                           size_bytes, kExporterLabel.data(), kExporterLabel.size(),
                                           view_as_bytes(context).data(), context.size(), 1) == 1);
  return bytes;
}

/// Returns null unless `serialized_key` is a valid key, which it parses into `key`.
SSL_SESSION* make_session(SSL& connection, const std::string& serialized_key,
                          proto::ResumptionKey& key) {
  if (!key.ParseFromString(serialized_key) || key.secret().size() != kSecretBytes ||
      key.key_id().size() != kKeyIdBytes || std::time(nullptr) >= key.end_unix_seconds()) {
    return nullptr;
  }
  // Of a suite, only the hash has to match the negotiated one.
  constexpr std::array<uint8_t, 2> kAes128GcmSha256 = {0x13, 0x01};
  SSL_SESSION* const session = SSL_SESSION_new();
  SSL_SESSION_set1_master_key(session, view_as_bytes(key.secret()).data(), kSecretBytes);
  SSL_SESSION_set_cipher(session, SSL_CIPHER_find(&connection, kAes128GcmSha256.data()));
  SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION);
  SSL_SESSION_set1_id_context(session, view_as_bytes("fidelis").data(), 7);
  return session;
}

}  // namespace

struct TlsResumption::Attachment {
  static int get_index() {
    static const int index = SSL_get_ex_new_index(
        0, nullptr, nullptr, nullptr, [](void*, void* data, CRYPTO_EX_DATA*, int, long, void*) {
          delete static_cast<Attachment*>(data);
        });
    return index;
  }

  std::shared_ptr<TlsResumption> resumption;
  /// Of a client's key file, or empty.
  std::filesystem::path path;
  proto::ResumptionKey key;
};

TlsResumption::TlsResumption(SSL_CTX& context, std::filesystem::path directory)
    : directory_(std::move(directory)) {
  SSL_CTX_set_session_id_context(&context, view_as_bytes("fidelis").data(), 7);
  SSL_CTX_set_psk_use_session_callback(&context, offer_key);
  SSL_CTX_set_psk_find_session_callback(&context, find_key);
}

void TlsResumption::attach_connection(SSL& connection, const std::string& address) {
  std::filesystem::path path;
  if (!address.empty() && !directory_.empty()) {
    path = directory_ / compute_digest(view_as_bytes(address)).format_hex();
  }
  SSL_set_ex_data(&connection, Attachment::get_index(), new Attachment{shared_from_this(), path});
}

TlsResumption::Attachment& TlsResumption::get_attachment(const SSL& connection) {
  return *static_cast<Attachment*>(SSL_get_ex_data(&connection, Attachment::get_index()));
}

int TlsResumption::offer_key(SSL* connection, const EVP_MD*, const unsigned char** key_id,
                             size_t* key_id_size, SSL_SESSION** session) {
  Attachment& attachment = get_attachment(*connection);
  *session = nullptr;
  if (attachment.path.empty()) return 1;
  if (const Result<std::string> content = read_file(attachment.path)) {
    *session = make_session(*connection, *content, attachment.key);
    *key_id = view_as_bytes(attachment.key.key_id()).data();
    *key_id_size = attachment.key.key_id().size();
  }
  return 1;
}

int TlsResumption::find_key(SSL* connection, const unsigned char* key_id, size_t key_id_size,
                            SSL_SESSION** session) {
  Attachment& attachment = get_attachment(*connection);
  const std::optional<std::string> serialized_key =
      attachment.resumption->keys_.find_value(std::string(view_as_text({key_id, key_id_size})));
  *session = serialized_key ? make_session(*connection, *serialized_key, attachment.key) : nullptr;
  return 1;
}

std::optional<PeerIdentity> TlsResumption::find_resumed_peer(const SSL& connection) {
  if (SSL_session_reused(&connection) == 0) return std::nullopt;
  const proto::ResumptionKey& key = get_attachment(connection).key;
  return PeerIdentity{.name = key.name(),
                      .role = static_cast<Role>(key.role()),
                      .serial_number = key.serial_number(),
                      .key_fingerprint = key.key_fingerprint(),
                      .expiry_unix_seconds = key.expiry_unix_seconds(),
                      .signer = static_cast<Signer>(key.signer()),
                      .handshake_time = Clock::now()};
}

void TlsResumption::store_key(SSL& connection, const PeerIdentity& peer) {
  const Attachment& attachment = get_attachment(connection);
  const bool is_server = SSL_is_server(&connection) != 0;
  if (!is_server && attachment.path.empty()) return;
  proto::ResumptionKey key;
  key.set_key_id(export_bytes(connection, "id", kKeyIdBytes));
  key.set_secret(export_bytes(connection, "secret", kSecretBytes));
  key.set_end_unix_seconds(
      std::min(std::time(nullptr) + kKeyLifetimeSeconds, peer.expiry_unix_seconds));
  key.set_name(peer.name);
  key.set_role(static_cast<uint32_t>(peer.role));
  key.set_serial_number(peer.serial_number);
  key.set_key_fingerprint(peer.key_fingerprint);
  key.set_expiry_unix_seconds(peer.expiry_unix_seconds);
  key.set_signer(static_cast<uint32_t>(peer.signer));
  const std::string content = key.SerializeAsString();
  if (is_server) {
    return attachment.resumption->keys_.insert_value(key.key_id(), content, content.size());
  }
  // A lost key costs one full handshake, so nothing is synced and errors are ignored.
  std::error_code ignored;
  create_directories(attachment.path.parent_path(), ignored);
  const std::string new_path =
      fmt::format("{}.{:x}", attachment.path.string(), generate_random_id());
  const Result<File> file = File::open_path(new_path, O_WRONLY | O_CREAT | O_EXCL);
  if (file && file->write_at(0, view_as_bytes(content))) {
    std::filesystem::rename(new_path, attachment.path, ignored);
  }
}

}  // namespace fidelis

#include "rpc/pem.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "base/files.h"

namespace fidelis {
namespace {

std::shared_ptr<BIO> open_text(std::string_view text) {
  initialize_openssl();
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

/// OpenSSL would otherwise prompt on the terminal for an encrypted block.
int refuse_password(char*, int, int, void*) { return -1; }

}  // namespace

void initialize_openssl() { OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr); }

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* const reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "connection closed";
}

Error make_openssl_error(std::string_view operation) {
  return make_error(ErrorCode::kInvalidArgument, "cannot {}: {}", operation, take_openssl_error());
}

Result<std::vector<CertificatePointer>> parse_certificates(std::string_view text) {
  const auto input = open_text(text);
  std::vector<CertificatePointer> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_password, nullptr)) {
    certificates.emplace_back(certificate, X509_free);
  }
  if (certificates.empty() || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return make_openssl_error("parse a PEM certificate");
  }
  ERR_clear_error();
  // OpenSSL skips an incomplete BEGIN line as a comment.
  const std::string_view last_line = text.substr(text.rfind('\n') + 1);
  if (!last_line.empty() &&
      std::string_view("-----BEGIN CERTIFICATE-----").starts_with(last_line)) {
    return make_error(ErrorCode::kInvalidArgument, "the PEM text ends within a BEGIN line");
  }
  return certificates;
}

Result<std::vector<CertificatePointer>> read_certificates(const std::filesystem::path& path) {
  auto certificates = parse_certificates(FIDELIS_TRY(read_file(path)));
  if (!certificates) return certificates.get_error().add_context(path.string());
  return certificates;
}

Result<KeyPointer> parse_public_key(std::string_view text) {
  KeyPointer key(PEM_read_bio_PUBKEY(open_text(text).get(), nullptr, refuse_password, nullptr),
                 EVP_PKEY_free);
  if (!key) return make_openssl_error("parse a PEM public key");
  return key;
}

Result<KeyPointer> read_private_key(const std::filesystem::path& path) {
  const std::string text = FIDELIS_TRY(read_file(path));
  KeyPointer key(PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, refuse_password, nullptr),
                 EVP_PKEY_free);
  if (!key) return make_openssl_error("parse a PEM private key").add_context(path.string());
  return key;
}

bool has_private_key(const X509& certificate, const EVP_PKEY& key) {
  const bool is_match = X509_check_private_key(&certificate, &key) == 1;
  ERR_clear_error();
  return is_match;
}

std::string format_pem(const std::function<int(BIO*)>& write_object) {
  const std::shared_ptr<BIO> memory(BIO_new(BIO_s_mem()), BIO_free);
  FIDELIS_CHECK(write_object(memory.get()) == 1);
  char* data = nullptr;
  const auto size_bytes = static_cast<size_t>(BIO_get_mem_data(memory.get(), &data));
  return {data, size_bytes};
}

std::string format_certificate(const X509& certificate) {
  return format_pem([&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
}

}  // namespace fidelis

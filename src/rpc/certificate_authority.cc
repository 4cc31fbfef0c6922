#include "rpc/certificate_authority.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/files.h"
#include "base/random.h"
#include "rpc/tls_context.h"

namespace fidelis {
namespace {

using Key = std::shared_ptr<EVP_PKEY>;
using Certificate = std::shared_ptr<X509>;

constexpr std::chrono::seconds kBackdating = std::chrono::days(7);
constexpr std::chrono::seconds kAuthorityValidity = std::chrono::years(30);

Error make_openssl_error(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return make_error(ErrorCode::kInvalidArgument, "cannot {}: {}", operation,
                    reason != nullptr ? reason : "unknown OpenSSL error");
}

template <typename Write>
std::string format_pem(Write write) {
  const std::shared_ptr<BIO> memory(BIO_new(BIO_s_mem()), BIO_free);
  FIDELIS_CHECK(write(memory.get()) == 1);
  char* data = nullptr;
  const auto size_bytes = static_cast<size_t>(BIO_get_mem_data(memory.get(), &data));
  return {data, size_bytes};
}

template <typename T>
Result<std::shared_ptr<T>> parse_pem(std::string_view text,
                                     T* (*read)(BIO*, T**, pem_password_cb*, void*),
                                     void (*release)(T*)) {
  const std::shared_ptr<BIO> memory(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())),
                                    BIO_free);
  std::shared_ptr<T> object(read(memory.get(), nullptr, nullptr, nullptr), release);
  if (!object) return make_openssl_error("parse PEM text");
  return object;
}

std::string format_key(const Key& key) {
  return format_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string format_x509(const Certificate& certificate) {
  return format_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

Result<Key> read_key(const std::filesystem::path& path) {
  auto key = parse_pem(FIDELIS_TRY(read_file(path)), PEM_read_bio_PrivateKey, EVP_PKEY_free);
  if (!key) return key.get_error().add_context(path.string());
  return key;
}

Status write_pem(const std::filesystem::path& path, std::string_view text, int mode) {
  FIDELIS_TRY(fidelis::create_directories(std::filesystem::absolute(path).parent_path()));
  return write_file_atomically(path, text, mode);
}

Result<Key> open_key(const std::filesystem::path& path) {
  auto existing_key = read_key(path);
  if (!existing_key.has_code(ErrorCode::kNotFound)) return existing_key;
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  if (!key) return make_openssl_error("generate a P-256 key");
  FIDELIS_TRY(write_pem(path, format_key(key), 0600));
  return key;
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    in6_addr address{};
    const bool is_ip_address = inet_pton(AF_INET, host.c_str(), &address) == 1 ||
                               inet_pton(AF_INET6, host.c_str(), &address) == 1;
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", is_ip_address ? "IP" : "DNS", host);
  }
  return names;
}

struct CertificateFields {
  std::vector<std::pair<int, std::string>> subject_entries;
  std::vector<std::pair<int, std::string>> extensions;
  std::chrono::seconds validity;
};

/// A null `issuer` gives a self-signed certificate.
Result<Certificate> build_certificate(const CertificateFields& fields, EVP_PKEY* subject_key,
                                      X509* issuer, EVP_PKEY* issuer_key) {
  Certificate certificate(X509_new(), X509_free);
  X509* x509 = certificate.get();
  if (issuer == nullptr) issuer = x509;
  X509_set_version(x509, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(x509), generate_random_id());
  X509_gmtime_adj(X509_getm_notBefore(x509), -kBackdating.count());
  X509_gmtime_adj(X509_getm_notAfter(x509), fields.validity.count());
  for (const auto& [nid, value] : fields.subject_entries) {
    if (X509_NAME_add_entry_by_NID(X509_get_subject_name(x509), nid, MBSTRING_UTF8,
                                   view_as_bytes(value).data(), static_cast<int>(value.size()), -1,
                                   0) != 1) {
      return make_openssl_error(fmt::format("use the name \"{}\" in a certificate", value));
    }
  }
  X509_set_issuer_name(x509, X509_get_subject_name(issuer));
  if (X509_set_pubkey(x509, subject_key) != 1) return make_openssl_error("set the public key");
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, x509, nullptr, nullptr, 0);
  for (const auto& [nid, value] : fields.extensions) {
    const std::shared_ptr<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()), X509_EXTENSION_free);
    if (!extension || X509_add_ext(x509, extension.get(), -1) != 1) {
      return make_openssl_error(fmt::format("add the certificate extension \"{}\"", value));
    }
  }
  if (X509_sign(x509, issuer_key, EVP_sha256()) == 0) return make_openssl_error("sign");
  return certificate;
}

}  // namespace

Result<CertificateAuthority> CertificateAuthority::open_directory(
    const std::filesystem::path& directory) {
  const auto certificate_file = directory / "ca.crt";
  const auto key_file = directory / "ca.key";
  if (!read_file(certificate_file).has_code(ErrorCode::kNotFound)) {
    return load_files(certificate_file, key_file);
  }
  const Key key = FIDELIS_TRY(open_key(key_file));
  const CertificateFields fields{
      .subject_entries = {{NID_commonName, fmt::format("Fidelis CA {:x}", generate_random_id())}},
      .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                     {NID_key_usage, "critical,keyCertSign,cRLSign"},
                     {NID_subject_key_identifier, "hash"}},
      .validity = kAuthorityValidity};
  const auto certificate = FIDELIS_TRY(build_certificate(fields, key.get(), nullptr, key.get()));
  FIDELIS_TRY(write_pem(certificate_file, format_x509(certificate), 0644));
  return CertificateAuthority(certificate, key);
}

Result<CertificateAuthority> CertificateAuthority::load_files(
    const std::filesystem::path& certificate_file, const std::filesystem::path& key_file) {
  const auto certificate =
      parse_pem(FIDELIS_TRY(read_file(certificate_file)), PEM_read_bio_X509, X509_free);
  if (!certificate) return certificate.get_error().add_context(certificate_file.string());
  const Key key = FIDELIS_TRY(read_key(key_file));
  if (X509_check_private_key(certificate->get(), key.get()) != 1) {
    return make_openssl_error(
        fmt::format("use {} as the key of {}", key_file.string(), certificate_file.string()));
  }
  return CertificateAuthority(*certificate, key);
}

Result<std::string> CertificateAuthority::sign_public_key(const CertificateSubject& subject,
                                                          std::string_view public_key) const {
  const Key subject_key = FIDELIS_TRY(parse_pem(public_key, PEM_read_bio_PUBKEY, EVP_PKEY_free));
  CertificateFields fields{
      .subject_entries = {{NID_organizationalUnitName, std::string(get_role_name(subject.role))},
                          {NID_commonName, subject.name}},
      .extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                     {NID_key_usage, "critical,digitalSignature"},
                     {NID_ext_key_usage, "serverAuth,clientAuth"},
                     {NID_authority_key_identifier, "keyid"}},
      .validity = subject.validity};
  if (!subject.hosts.empty()) {
    fields.extensions.emplace_back(NID_subject_alt_name, format_alternative_names(subject.hosts));
  }
  return format_x509(
      FIDELIS_TRY(build_certificate(fields, subject_key.get(), certificate_.get(), key_.get())));
}

Status CertificateAuthority::issue_certificate(const CertificateSubject& subject,
                                               const TlsFiles& files) const {
  const auto public_key = FIDELIS_TRY(load_or_create_key(files.key_file));
  const auto certificate = FIDELIS_TRY(sign_public_key(subject, public_key));
  FIDELIS_TRY(write_pem(files.ca_file, format_certificate(), 0644));
  return write_pem(files.certificate_file, certificate, 0644);
}

std::string CertificateAuthority::format_certificate() const { return format_x509(certificate_); }

std::string CertificateAuthority::format_private_key() const { return format_key(key_); }

Result<std::string> load_or_create_key(const std::filesystem::path& key_file) {
  const Key key = FIDELIS_TRY(open_key(key_file));
  return format_pem([&](BIO* output) { return PEM_write_bio_PUBKEY(output, key.get()); });
}

Result<CertificateSummary> parse_certificate(std::string_view certificate) {
  const Certificate x509 = FIDELIS_TRY(parse_pem(certificate, PEM_read_bio_X509, X509_free));
  PeerIdentity identity = FIDELIS_TRY(get_certificate_identity(x509.get()));
  tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(x509.get()), &expiry);
  return CertificateSummary{.identity = std::move(identity),
                            .expiry_unix_seconds = timegm(&expiry)};
}

}  // namespace fidelis

#include "rpc/certificate_authority.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/files.h"
#include "base/random.h"

namespace fidelis {
namespace {

constexpr std::chrono::seconds kBackdating = std::chrono::days(7);
constexpr std::chrono::seconds kAuthorityValidity = std::chrono::years(30);

constexpr std::string_view kEndMarker = "-----END CERTIFICATE-----\n";

std::string format_key(const KeyPointer& key) {
  return format_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Status write_pem(const std::filesystem::path& path, std::string_view text, int mode) {
  FIDELIS_TRY(fidelis::create_directories(std::filesystem::absolute(path).parent_path()));
  return write_file_atomically(path, text, mode);
}

Result<KeyPointer> open_key(const std::filesystem::path& path) {
  auto existing_key = read_private_key(path);
  if (!existing_key.has_code(ErrorCode::kNotFound)) return existing_key;
  KeyPointer key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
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
Result<CertificatePointer> build_certificate(const CertificateFields& fields, EVP_PKEY* subject_key,
                                             X509* issuer, EVP_PKEY* issuer_key) {
  CertificatePointer certificate(X509_new(), X509_free);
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

/// `path_length` is the number of intermediate authorities that may follow.
CertificateFields make_authority_fields(const std::string& name, int path_length) {
  return {.subject_entries = {{NID_commonName, name}},
          .extensions = {{NID_basic_constraints,
                          fmt::format("critical,CA:TRUE,pathlen:{}", path_length)},
                         {NID_key_usage, "critical,keyCertSign,cRLSign"},
                         {NID_subject_key_identifier, "hash"},
                         {NID_authority_key_identifier, "keyid:always"}},
          .validity = kAuthorityValidity};
}

/// A rotation takes effect by replacing ca.crt, and then renames its key.
Status finish_key_replacement(const std::filesystem::path& directory) {
  const auto key = read_private_key(directory / "next.key");
  if (!key) return {};
  const auto certificates = FIDELIS_TRY(read_certificates(directory / "ca.crt"));
  if (has_private_key(*certificates.front(), **key) &&
      rename((directory / "next.key").c_str(), (directory / "ca.key").c_str()) != 0) {
    return make_errno_error("replace", directory / "ca.key");
  }
  return sync_directory(directory);
}

}  // namespace

CertificateAuthority::CertificateAuthority(const std::vector<CertificatePointer>& certificates,
                                           KeyPointer key)
    : key_(std::move(key)) {
  for (const CertificatePointer& certificate : certificates) {
    if (!certificate_ && has_private_key(*certificate, *key_)) certificate_ = certificate;
    (X509_self_signed(certificate.get(), 0) == 1 ? roots_ : chain_) +=
        format_certificate(*certificate);
  }
}

Result<CertificateAuthority> CertificateAuthority::open_directory(
    const std::filesystem::path& directory) {
  if (read_file(directory / "ca.crt").has_code(ErrorCode::kNotFound)) {
    const KeyPointer key = FIDELIS_TRY(open_key(directory / "ca.key"));
    const auto fields =
        make_authority_fields(fmt::format("Fidelis CA {:x}", generate_random_id()), 1);
    const auto root = FIDELIS_TRY(build_certificate(fields, key.get(), nullptr, key.get()));
    FIDELIS_TRY(write_pem(directory / "ca.crt", format_certificate(*root), 0644));
  }
  FIDELIS_TRY(finish_key_replacement(directory));
  return load_files(directory / "ca.crt", directory / "ca.key");
}

Result<CertificateAuthority> CertificateAuthority::load_files(
    const std::filesystem::path& certificate_file, const std::filesystem::path& key_file) {
  const auto certificates = FIDELIS_TRY(read_certificates(certificate_file));
  CertificateAuthority authority(certificates, FIDELIS_TRY(read_private_key(key_file)));
  if (authority.certificate_) return authority;
  return make_error(ErrorCode::kInvalidArgument, "{} is not the key of {}", key_file.string(),
                    certificate_file.string());
}

Status CertificateAuthority::rotate_root(const std::filesystem::path& directory) {
  const CertificateAuthority former = FIDELIS_TRY(open_directory(directory));
  const KeyPointer key = FIDELIS_TRY(open_key(directory / "next.key"));
  // With the same name, the link does not count towards the former root's path length.
  const auto fields = make_authority_fields(summarize_certificate(*former.certificate_).name, 1);
  const auto root = FIDELIS_TRY(build_certificate(fields, key.get(), nullptr, key.get()));
  const auto link = FIDELIS_TRY(
      build_certificate(fields, key.get(), former.certificate_.get(), former.key_.get()));
  FIDELIS_TRY(write_pem(
      directory / "ca.crt",
      format_certificate(*root) + former.roots_ + format_certificate(*link) + former.chain_, 0644));
  return finish_key_replacement(directory);
}

Status CertificateAuthority::remove_former_roots(const std::filesystem::path& directory) {
  const CertificateAuthority authority = FIDELIS_TRY(open_directory(directory));
  return write_pem(directory / "ca.crt", format_certificate(*authority.certificate_), 0644);
}

bool CertificateAuthority::allows_issuers() const {
  return X509_get_pathlen(certificate_.get()) != 0;
}

Result<std::string> CertificateAuthority::sign_public_key(const CertificateSubject& subject,
                                                          std::string_view public_key) const {
  const KeyPointer subject_key = FIDELIS_TRY(parse_public_key(public_key));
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
  const auto certificate =
      FIDELIS_TRY(build_certificate(fields, subject_key.get(), certificate_.get(), key_.get()));
  return format_certificate(*certificate) + chain_;
}

Status CertificateAuthority::issue_certificate(const CertificateSubject& subject,
                                               const TlsFiles& files) const {
  const auto public_key = FIDELIS_TRY(load_or_create_key(files.key_file));
  const auto certificate = FIDELIS_TRY(sign_public_key(subject, public_key));
  FIDELIS_TRY(write_pem(files.ca_file, roots_, 0644));
  return write_pem(files.certificate_file, certificate, 0644);
}

Status CertificateAuthority::issue_intermediate(const std::string& machine,
                                                const TlsFiles& files) const {
  const KeyPointer key = FIDELIS_TRY(open_key(files.key_file));
  CertificateFields fields = make_authority_fields(machine, 0);
  fields.subject_entries.emplace_back(NID_organizationalUnitName, "issuer");
  const auto certificate =
      FIDELIS_TRY(build_certificate(fields, key.get(), certificate_.get(), key_.get()));
  return write_pem(files.certificate_file, format_certificate(*certificate) + chain_, 0644);
}

bool CertificateAuthority::has_issued(const TlsFiles& files) const {
  const auto roots = read_file(files.ca_file);
  const auto certificate = read_file(files.certificate_file);
  std::error_code error;
  if (!roots || *roots != roots_ || !certificate || !exists(files.key_file, error)) return false;
  const size_t offset = certificate->find(kEndMarker);
  return offset != std::string::npos && certificate->substr(offset + kEndMarker.size()) == chain_;
}

Result<std::string> load_or_create_key(const std::filesystem::path& key_file) {
  const KeyPointer key = FIDELIS_TRY(open_key(key_file));
  return format_pem([&](BIO* output) { return PEM_write_bio_PUBKEY(output, key.get()); });
}

}  // namespace fidelis

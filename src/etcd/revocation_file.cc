#include "etcd/revocation_file.h"

#include <openssl/pem.h>

#include <map>
#include <set>

#include "base/files.h"
#include "base/mutex.h"
#include "rpc/pem.h"
#include "rpc/server_trust.h"

namespace fidelis {
namespace {

struct RevocationFile {
  std::set<std::string> serial_numbers;
  std::string content;
};

Result<std::string> format_revocation_list(const std::set<std::string>& serial_numbers,
                                           const TlsFiles& tls) {
  const auto certificates = FIDELIS_TRY(read_certificates(tls.certificate_file));
  const KeyPointer key = FIDELIS_TRY(read_private_key(tls.key_file));
  const std::shared_ptr<X509_CRL> list(X509_CRL_new(), X509_CRL_free);
  const std::shared_ptr<ASN1_TIME> now(X509_gmtime_adj(nullptr, 0), ASN1_TIME_free);
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(certificates.front().get()));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  for (const std::string& serial_number : serial_numbers) {
    BIGNUM* number = nullptr;
    if (BN_hex2bn(&number, serial_number.c_str()) == 0) continue;
    const std::shared_ptr<ASN1_INTEGER> integer(BN_to_ASN1_INTEGER(number, nullptr),
                                                ASN1_INTEGER_free);
    BN_free(number);
    X509_REVOKED* entry = X509_REVOKED_new();
    X509_REVOKED_set_serialNumber(entry, integer.get());
    X509_REVOKED_set_revocationDate(entry, now.get());
    X509_CRL_add0_revoked(list.get(), entry);
  }
  if (X509_CRL_sign(list.get(), key.get(), EVP_sha256()) == 0)
    return make_openssl_error("sign a CRL");
  return format_pem([&](BIO* output) { return PEM_write_bio_X509_CRL(output, list.get()); });
}

}  // namespace

std::filesystem::path get_revocation_file_path(const EtcdConfig& config) {
  return config.data_directory / "etcd_revocations.crl";
}

Status update_revocation_file(const EtcdConfig& config) {
  static Mutex mutex;
  static std::map<std::filesystem::path, RevocationFile> files FIDELIS_GUARDED_BY(mutex);
  const MutexLock lock(mutex);
  const std::filesystem::path path = get_revocation_file_path(config);
  RevocationFile& expected = files[path];
  const auto trust = get_server_trust();
  if (expected.content.empty() || expected.serial_numbers != trust->revoked_serial_numbers) {
    expected.content =
        FIDELIS_TRY(format_revocation_list(trust->revoked_serial_numbers, config.tls));
    expected.serial_numbers = trust->revoked_serial_numbers;
  }
  const auto content = read_file(path);
  return content && *content == expected.content ? Status()
                                                 : write_file_atomically(path, expected.content);
}

}  // namespace fidelis

#include "rpc/certificate.h"

#include <arpa/inet.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>

#include <array>

#include "base/bytes.h"

namespace fidelis {
namespace {

ByteSpan get_bytes(const ASN1_STRING* value) {
  return {ASN1_STRING_get0_data(value), static_cast<size_t>(ASN1_STRING_length(value))};
}

std::string get_subject_entry(const X509& certificate, int identifier) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, identifier, -1);
  if (index < 0) return "";
  return std::string(
      view_as_text(get_bytes(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)))));
}

std::string get_host(const X509& certificate) {
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  if (!names || sk_GENERAL_NAME_num(names.get()) == 0) return "";
  int type = 0;
  const void* value = GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), 0), &type);
  if (type != GEN_DNS && type != GEN_IPADD) return "";
  const ByteSpan bytes = get_bytes(static_cast<const ASN1_STRING*>(value));
  if (type == GEN_DNS) return std::string(view_as_text(bytes));
  if (bytes.size() != sizeof(in_addr) && bytes.size() != sizeof(in6_addr)) return "";
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(bytes.size() == sizeof(in_addr) ? AF_INET : AF_INET6, bytes.data(), text.data(),
            text.size());
  return text.data();
}

}  // namespace

CertificateSummary summarize_certificate(const X509& certificate) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  FIDELIS_CHECK(X509_pubkey_digest(&certificate, EVP_sha256(), digest.data(), nullptr) == 1);
  tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry);
  const ByteSpan serial_number = get_bytes(X509_get0_serialNumber(&certificate));
  return {.name = get_subject_entry(certificate, NID_commonName),
          .role_name = get_subject_entry(certificate, NID_organizationalUnitName),
          .serial_number = fmt::format("{:02X}", fmt::join(serial_number, "")),
          .key_fingerprint = fmt::format("{:02x}", fmt::join(digest, "")),
          .expiry_unix_seconds = timegm(&expiry),
          .host = get_host(certificate)};
}

Result<CertificateSummary> parse_certificate(std::string_view text) {
  return summarize_certificate(*FIDELIS_TRY(parse_certificates(text)).front());
}

Result<CertificateSummary> read_certificate(const std::filesystem::path& path) {
  return summarize_certificate(*FIDELIS_TRY(read_certificates(path)).front());
}

bool is_signed_under(std::string_view text, std::span<const CertificatePointer> roots) {
  const std::shared_ptr<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  for (const CertificatePointer& root : roots) X509_STORE_add_cert(store.get(), root.get());
  return verify_certificate_chain(text, *store) != nullptr;
}

std::shared_ptr<STACK_OF(X509)> verify_certificate_chain(std::string_view text, X509_STORE& store) {
  const auto certificates = parse_certificates(text);
  if (!certificates) return nullptr;
  const std::shared_ptr<STACK_OF(X509)> chain(sk_X509_new_null(),
                                              [](STACK_OF(X509) * stack) { sk_X509_free(stack); });
  for (const CertificatePointer& link : *certificates) sk_X509_push(chain.get(), link.get());
  const std::shared_ptr<X509_STORE_CTX> context(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  bool is_signed = false;
  if (X509_STORE_CTX_init(context.get(), &store, certificates->front().get(), chain.get()) == 1) {
    X509_STORE_CTX_set_flags(context.get(), X509_V_FLAG_NO_CHECK_TIME);
    is_signed = X509_verify_cert(context.get()) == 1;
  }
  ERR_clear_error();
  if (!is_signed) return nullptr;
  return {X509_STORE_CTX_get1_chain(context.get()),
          [](STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); }};
}

std::string format_unix_time(int64_t unix_seconds) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(unix_seconds)));
}

}  // namespace fidelis

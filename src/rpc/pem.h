#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace fidelis {

using CertificatePointer = std::shared_ptr<X509>;
using KeyPointer = std::shared_ptr<EVP_PKEY>;

/// Keeps OpenSSL from freeing its state at exit, when I/O threads may still use it. It must precede
/// the first use of OpenSSL.
void initialize_openssl();

/// Describes and clears this thread's OpenSSL errors.
std::string take_openssl_error();
/// Returns kInvalidArgument with "cannot `operation`: " and that description.
Error make_openssl_error(std::string_view operation);

/// Both return at least one certificate, in the order of the text.
Result<std::vector<CertificatePointer>> parse_certificates(std::string_view text);
Result<std::vector<CertificatePointer>> read_certificates(const std::filesystem::path& path);

Result<KeyPointer> parse_public_key(std::string_view text);
Result<KeyPointer> read_private_key(const std::filesystem::path& path);
bool has_private_key(const X509& certificate, const EVP_PKEY& key);

/// Returns the output of `write_object`, which calls one of OpenSSL's PEM_write_bio functions.
std::string format_pem(const std::function<int(BIO*)>& write_object);
std::string format_certificate(const X509& certificate);

}  // namespace fidelis

#include "rpc/crypto_library.h"

#include <openssl/core_dispatch.h>
#include <openssl/provider.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <map>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "rpc/vector_gcm.h"

namespace fidelis {
namespace {

constexpr const char* kProviderName = "fidelis";

struct OfferedAlgorithm {
  int operation_id;
  std::string_view name;
};

/// SHA-1 only identifies certificates in OpenSSL's store; it refuses SHA-1 signatures.
constexpr OfferedAlgorithm kOfferedAlgorithms[] = {
    {OSSL_OP_DIGEST, "SHA2-256"}, {OSSL_OP_DIGEST, "SHA1"},    {OSSL_OP_CIPHER, "AES-128-GCM"},
    {OSSL_OP_MAC, "HMAC"},        {OSSL_OP_KDF, "TLS13-KDF"},  {OSSL_OP_RAND, "HASH-DRBG"},
    {OSSL_OP_RAND, "SEED-SRC"},   {OSSL_OP_KEYMGMT, "EC"},     {OSSL_OP_KEYMGMT, "X25519"},
    {OSSL_OP_KEYMGMT, "HMAC"},    {OSSL_OP_KEYEXCH, "X25519"}, {OSSL_OP_SIGNATURE, "ECDSA"},
    {OSSL_OP_SIGNATURE, "HMAC"},  {OSSL_OP_DECODER, "EC"},     {OSSL_OP_DECODER, "DER"},
};

/// The default generator is built on AES, and fetching one cipher constructs all 130 of them.
OSSL_LIB_CTX* create_library_context() {
  OSSL_LIB_CTX* const context = OSSL_LIB_CTX_new();
  FIDELIS_CHECK(context != nullptr);
  FIDELIS_CHECK(RAND_set_DRBG_type(context, "HASH-DRBG", nullptr, nullptr, "SHA2-256") == 1);
  return context;
}

/// OpenSSL's default provider, and the part of its algorithm tables that is offered.
class ProviderSubset {
 public:
  ProviderSubset() : provider_(OSSL_PROVIDER_load(context_, "default")) {
    FIDELIS_CHECK(provider_ != nullptr);
    for (const OfferedAlgorithm& offered : kOfferedAlgorithms) add_implementations(offered);
    if (const OSSL_DISPATCH* const functions = get_vector_gcm_functions()) {
      tables_[OSSL_OP_CIPHER].front().implementation = functions;
    }
    for (auto& [operation_id, table] : tables_) table.emplace_back();
  }

  const OSSL_PROVIDER* get_provider() const { return provider_; }

  /// Returns a table that ends with an empty element, or null.
  const OSSL_ALGORITHM* find_table(int operation_id) const {
    const auto found = tables_.find(operation_id);
    return found == tables_.end() ? nullptr : found->second.data();
  }

 private:
  void add_implementations(const OfferedAlgorithm& offered) {
    int forbids_caching = 0;
    for (const OSSL_ALGORITHM* algorithm =
             OSSL_PROVIDER_query_operation(provider_, offered.operation_id, &forbids_caching);
         algorithm->algorithm_names != nullptr; ++algorithm) {
      const std::string_view names = algorithm->algorithm_names;
      if (names.substr(0, names.find(':')) == offered.name) {
        tables_[offered.operation_id].push_back(*algorithm);
      }
    }
    FIDELIS_CHECK(tables_.contains(offered.operation_id));
  }

  OSSL_LIB_CTX* const context_ = create_library_context();
  const OSSL_PROVIDER* const provider_;
  std::map<int, std::vector<OSSL_ALGORITHM>> tables_;
};

/// Never destroyed, because I/O threads may still use it while the process exits.
const ProviderSubset& get_provider_subset() {
  static const auto* const subset = new ProviderSubset;
  return *subset;
}

const OSSL_ALGORITHM* query_operation(void*, int operation_id, int* forbids_caching) {
  *forbids_caching = 0;
  return get_provider_subset().find_table(operation_id);
}

int get_capabilities(void*, const char* capability, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(get_provider_subset().get_provider(), capability, callback,
                                        argument);
}

int initialize_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*,
                        const OSSL_DISPATCH** functions, void** provider_context) {
  static const OSSL_DISPATCH kFunctions[] = {
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_operation),
      make_dispatch_entry(OSSL_FUNC_PROVIDER_GET_CAPABILITIES, get_capabilities),
      {}};
  *functions = kFunctions;
  // The offered algorithms receive this pointer, and expect their own provider's.
  *provider_context = OSSL_PROVIDER_get0_provider_ctx(get_provider_subset().get_provider());
  return 1;
}

OSSL_LIB_CTX* create_crypto_library() {
  // Without this OpenSSL frees its state at exit while I/O threads may still use it.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OSSL_LIB_CTX* const context = create_library_context();
  FIDELIS_CHECK(OSSL_PROVIDER_add_builtin(context, kProviderName, initialize_provider) == 1);
  FIDELIS_CHECK(OSSL_PROVIDER_load(context, kProviderName) != nullptr);
  return context;
}

}  // namespace

OSSL_LIB_CTX* get_crypto_library() {
  static OSSL_LIB_CTX* const context = create_crypto_library();
  return context;
}

void skip_openssl_defaults() {
  OPENSSL_init_crypto(
      OPENSSL_INIT_NO_ATEXIT | OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ADD_ALL_CIPHERS,
      nullptr);
}

}  // namespace fidelis

#include "rpc/vector_gcm.h"

#ifdef FIDELIS_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "codec/simd/dispatch.h"

// The header declares only the AVX2 variants, and offers these through an IMB_MGR, which links and
// initializes every algorithm of the library (journal/start-up.md).
extern "C" {
decltype(aes_gcm_pre_128_avx_gen4) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_init_128_avx_gen4) aes_gcm_init_128_vaes_avx512;
decltype(aes_gcm_enc_128_update_avx_gen4) aes_gcm_enc_128_update_vaes_avx512;
decltype(aes_gcm_dec_128_update_avx_gen4) aes_gcm_dec_128_update_vaes_avx512;
decltype(aes_gcm_enc_128_finalize_avx_gen4) aes_gcm_enc_128_finalize_vaes_avx512;
decltype(aes_gcm_dec_128_finalize_avx_gen4) aes_gcm_dec_128_finalize_vaes_avx512;
}

namespace fidelis {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

bool has_vector_instructions() {
  return codec::get_simd_level() == codec::SimdLevel::kAvx512 &&
         (imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2;
}

/// One direction of one connection. Its methods return false on a misuse or a wrong tag.
class GcmCipher {
 public:
  GcmCipher() = default;
  GcmCipher(const GcmCipher&) = delete;
  GcmCipher& operator=(const GcmCipher&) = delete;
  ~GcmCipher() {
    OPENSSL_cleanse(&key_, sizeof(key_));
    OPENSSL_cleanse(&message_, sizeof(message_));
  }

  /// A null `key` keeps the previous one. Each message needs a `nonce` of its own.
  bool initialize_message(bool is_encrypting, const uint8_t* key, size_t key_size,
                          const uint8_t* nonce, size_t nonce_size) {
    if ((key != nullptr && key_size != kKeyBytes) ||
        (nonce != nullptr && nonce_size != kNonceBytes)) {
      return false;
    }
    is_encrypting_ = is_encrypting;
    if (key != nullptr) aes_gcm_pre_128_vaes_avx512(key, &key_);
    has_key_ |= key != nullptr;
    if (nonce == nullptr) return true;
    std::copy_n(nonce, kNonceBytes, nonce_.begin());
    state_ = State::kHasNonce;
    return true;
  }

  bool start_message(const uint8_t* associated_data, size_t size_bytes) {
    if (!has_key_ || state_ != State::kHasNonce) return false;
    aes_gcm_init_128_vaes_avx512(&key_, &message_, nonce_.data(), associated_data, size_bytes);
    state_ = State::kStarted;
    return true;
  }

  bool transform_bytes(uint8_t* output, const uint8_t* input, size_t size_bytes) {
    if (state_ != State::kStarted) return false;
    is_encrypting_
        ? aes_gcm_enc_128_update_vaes_avx512(&key_, &message_, output, input, size_bytes)
        : aes_gcm_dec_128_update_vaes_avx512(&key_, &message_, output, input, size_bytes);
    return true;
  }

  /// Computes the tag, or compares it with the one from set_tag().
  bool finish_message() {
    if (std::exchange(state_, State::kIdle) != State::kStarted) return false;
    if (is_encrypting_) {
      aes_gcm_enc_128_finalize_vaes_avx512(&key_, &message_, tag_.data(), kTagBytes);
      has_tag_ = true;
      return true;
    }
    std::array<uint8_t, kTagBytes> actual_tag{};
    aes_gcm_dec_128_finalize_vaes_avx512(&key_, &message_, actual_tag.data(), kTagBytes);
    return std::exchange(has_tag_, false) &&
           CRYPTO_memcmp(actual_tag.data(), tag_.data(), kTagBytes) == 0;
  }

  bool set_tag(const OSSL_PARAM& parameter) {
    if (is_encrypting_ || parameter.data == nullptr || parameter.data_size != kTagBytes) {
      return false;
    }
    std::memcpy(tag_.data(), parameter.data, kTagBytes);
    has_tag_ = true;
    return true;
  }

  bool take_tag(OSSL_PARAM& parameter) {
    return is_encrypting_ && std::exchange(has_tag_, false) &&
           OSSL_PARAM_set_octet_string(&parameter, tag_.data(), kTagBytes) == 1;
  }

 private:
  enum class State : uint8_t { kIdle, kHasNonce, kStarted };

  /// The library needs the alignment, which its header declares only under a macro.
  alignas(64) gcm_key_data key_{};
  gcm_context_data message_{};
  std::array<uint8_t, kNonceBytes> nonce_{};
  std::array<uint8_t, kTagBytes> tag_{};
  State state_ = State::kIdle;
  bool is_encrypting_ = false;
  bool has_key_ = false;
  bool has_tag_ = false;
};

GcmCipher& get_cipher(void* context) { return *static_cast<GcmCipher*>(context); }

void* create_context(void*) { return new GcmCipher; }

void free_context(void* context) { delete static_cast<GcmCipher*>(context); }

/// Answers a query for a property of the algorithm, and ignores other queries.
bool get_constant(OSSL_PARAM& parameter) {
  static constexpr std::pair<const char*, unsigned> kConstants[] = {
      {OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
      {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
      {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes},
      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
      {OSSL_CIPHER_PARAM_AEAD, 1},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}};
  for (const auto& [name, value] : kConstants) {
    if (std::strcmp(parameter.key, name) == 0) return OSSL_PARAM_set_uint(&parameter, value) == 1;
  }
  return true;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  for (; parameters != nullptr && parameters->key != nullptr; ++parameters) {
    if (!get_constant(*parameters)) return 0;
  }
  return 1;
}

int get_context_parameters(void* context, OSSL_PARAM* parameters) {
  OSSL_PARAM* const tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  return tag != nullptr ? get_cipher(context).take_tag(*tag) : get_algorithm_parameters(parameters);
}

int set_context_parameters(void* context, const OSSL_PARAM* parameters) {
  if (const OSSL_PARAM* size = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_IVLEN)) {
    size_t size_bytes = 0;
    if (OSSL_PARAM_get_size_t(size, &size_bytes) != 1 || size_bytes != kNonceBytes) return 0;
  }
  const OSSL_PARAM* const tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  return tag == nullptr || get_cipher(context).set_tag(*tag);
}

template <bool kIsEncrypting>
int initialize_context(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                       size_t nonce_size, const OSSL_PARAM* parameters) {
  return get_cipher(context).initialize_message(kIsEncrypting, key, key_size, nonce, nonce_size) &&
         set_context_parameters(context, parameters) == 1;
}

/// A null `output` marks `input` as associated data.
int update_context(void* context, uint8_t* output, size_t* output_size, size_t output_capacity,
                   const uint8_t* input, size_t input_size) {
  *output_size = input_size;
  if (output == nullptr) return get_cipher(context).start_message(input, input_size);
  return output_capacity >= input_size &&
         get_cipher(context).transform_bytes(output, input, input_size);
}

int finish_context(void* context, uint8_t*, size_t* output_size, size_t) {
  *output_size = 0;
  return get_cipher(context).finish_message();
}

}  // namespace

const OSSL_DISPATCH* get_vector_gcm_functions() {
  static const OSSL_DISPATCH kFunctions[] = {
      make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, free_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_context<true>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_context<false>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_context_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_context_parameters),
      {}};
  return has_vector_instructions() ? kFunctions : nullptr;
}

}  // namespace fidelis

#else

const OSSL_DISPATCH* fidelis::get_vector_gcm_functions() { return nullptr; }

#endif

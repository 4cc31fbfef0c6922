#include "rpc/crypto_library.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/random.h"

namespace fidelis {
namespace {

constexpr int kTagBytes = 16;

Bytes make_random_bytes(size_t size_bytes, uint64_t seed) {
  Bytes bytes(size_bytes);
  for (size_t i = 0; i < size_bytes; ++i) bytes[i] = static_cast<uint8_t>(mix_bits(seed << 32 | i));
  return bytes;
}

struct Record {
  Bytes nonce;
  Bytes associated_data;
  Bytes body;
  Bytes tag = Bytes(kTagBytes);

  bool operator==(const Record&) const = default;
};

Record make_record(size_t size_bytes) {
  return {make_random_bytes(12, size_bytes), make_random_bytes(5, size_bytes + 1),
          make_random_bytes(size_bytes, size_bytes + 2)};
}

/// Makes the calls that OpenSSL's TLS 1.3 record layer makes, with one key for many records.
class RecordCipher {
 public:
  RecordCipher(OSSL_LIB_CTX* library, bool is_encrypting) : is_encrypting_(is_encrypting) {
    EVP_CIPHER* const cipher = EVP_CIPHER_fetch(library, "AES-128-GCM", nullptr);
    EXPECT_EQ(EVP_CipherInit_ex(context_.get(), cipher, nullptr, make_random_bytes(16, 0).data(),
                                nullptr, is_encrypting),
              1);
    EVP_CIPHER_free(cipher);
  }

  std::optional<Record> transform_record(Record record) {
    EVP_CIPHER_CTX* const context = context_.get();
    const auto transfer_tag = [&](int command) {
      return EVP_CIPHER_CTX_ctrl(context, command, kTagBytes, record.tag.data()) > 0;
    };
    const auto update = [&](uint8_t* output, const Bytes& input) {
      int size = 0;
      return EVP_CipherUpdate(context, output, &size, input.data(), std::ssize(input)) == 1;
    };
    int final_size = 0;
    const bool is_valid =
        EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, record.nonce.data(), -1) == 1 &&
        (is_encrypting_ || transfer_tag(EVP_CTRL_AEAD_SET_TAG)) &&
        update(nullptr, record.associated_data) && update(record.body.data(), record.body) &&
        EVP_CipherFinal_ex(context, record.body.data(), &final_size) == 1 &&
        (!is_encrypting_ || transfer_tag(EVP_CTRL_AEAD_GET_TAG));
    return is_valid ? std::optional(record) : std::nullopt;
  }

 private:
  const bool is_encrypting_;
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

TEST(CryptoLibrary, CipherAgreesWithOpenSslAtEverySize) {
  RecordCipher reference(nullptr, true);
  RecordCipher encryptor(get_crypto_library(), true);
  RecordCipher decryptor(get_crypto_library(), false);
  for (size_t size_bytes = 1; size_bytes <= 16385; size_bytes += size_bytes < 1601 ? 1 : 231) {
    const Record record = make_record(size_bytes);
    const Record expected = reference.transform_record(record).value_or(Record());
    ASSERT_EQ(encryptor.transform_record(record), expected) << "size_bytes=" << size_bytes;
    ASSERT_EQ(decryptor.transform_record(expected).value_or(Record()).body, record.body);
  }
}

TEST(CryptoLibrary, CipherRefusesEveryChangedByte) {
  const Record sealed =
      RecordCipher(nullptr, true).transform_record(make_record(1000)).value_or(Record());
  RecordCipher decryptor(get_crypto_library(), false);
  for (Bytes Record::* part :
       {&Record::nonce, &Record::associated_data, &Record::body, &Record::tag}) {
    for (size_t offset = 0; offset < (sealed.*part).size(); ++offset) {
      Record changed = sealed;
      (changed.*part)[offset] ^= 1;
      ASSERT_FALSE(decryptor.transform_record(changed)) << "offset=" << offset;
    }
  }
  EXPECT_TRUE(decryptor.transform_record(sealed));
}

}  // namespace
}  // namespace fidelis

#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>

#include "base/bytes.h"

struct XXH3_state_s;

namespace fidelis {

/// XXH3-128, the low half first, each half little-endian.
struct Digest {
  std::array<uint8_t, 16> bytes{};

  /// Converts from and to a protobuf `bytes` field. Any other length than 16 gives all zeros.
  static Digest parse_bytes(std::string_view text);
  std::string serialize_bytes() const { return std::string(view_as_text(bytes)); }
  std::string format_hex() const;
  auto operator<=>(const Digest&) const = default;
};

Digest compute_digest(ByteSpan bytes);

/// Computes the digest of a concatenation.
class DigestBuilder {
 public:
  DigestBuilder();
  void add_bytes(ByteSpan bytes);
  Digest get_digest() const;

 private:
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> state_;
};

/// Standard CRC32C. Pass the checksum of the preceding bytes as `previous_checksum` to continue.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous_checksum = 0);

}  // namespace fidelis

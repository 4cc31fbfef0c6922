#include "etcd/value_checksum.h"

#include "base/byte_io.h"
#include "base/digest.h"

namespace fidelis {
namespace {

constexpr std::string_view kMarker =
    "\xff\xfe"
    "CRC32C";
constexpr size_t kChecksumBytes = sizeof(uint32_t);

std::string encode_checksum(std::string_view key, std::string_view value) {
  Bytes checksum;
  append_fixed(checksum, compute_crc32c(view_as_bytes(value), compute_crc32c(view_as_bytes(key))));
  return std::string(view_as_text(checksum));
}

}  // namespace

std::string append_value_checksum(std::string_view key, std::string_view value) {
  return std::string(value).append(kMarker).append(encode_checksum(key, value));
}

Result<std::string> remove_value_checksum(std::string_view key, std::string stored_value) {
  if (stored_value.size() < kMarker.size() + kChecksumBytes) return stored_value;
  const std::string_view stored = stored_value;
  const size_t value_size = stored.size() - kMarker.size() - kChecksumBytes;
  if (stored.ends_with(encode_checksum(key, stored.substr(0, value_size)))) {
    stored_value.resize(value_size);
  } else if (stored.substr(value_size).starts_with(kMarker)) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in etcd: key={:?}", key);
  }
  return stored_value;
}

}  // namespace fidelis

#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <functional>
#include <thread>

#include "base/digest.h"
#include "base/time.h"
#include "model/stripe_record.h"
#include "tests/support/parity.h"

namespace fidelis {

inline Bytes make_random_bytes(size_t size_bytes, uint64_t seed) {
  Bytes bytes(size_bytes);
  for (size_t index = 0; index < size_bytes; ++index) {
    bytes[index] = static_cast<uint8_t>(mix_bits(mix_bits(seed) + index));
  }
  return bytes;
}

inline Bytes copy_bytes(const Buffer& buffer) { return {buffer.begin(), buffer.end()}; }

/// Removed, with its content, by the destructor.
class ScratchDirectory {
 public:
  ScratchDirectory() { std::filesystem::create_directories(path_); }
  ScratchDirectory(const ScratchDirectory&) = delete;
  ~ScratchDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  const std::filesystem::path path_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("fidelis-{:x}", generate_random_id());
};

inline void flip_file_bit(const std::filesystem::path& path, uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 1));
  ASSERT_TRUE(file.good());
}

inline bool wait_until(const std::function<bool()>& condition, Duration timeout = 30s) {
  for (const TimePoint deadline = Clock::now() + timeout; Clock::now() < deadline;) {
    if (condition()) return true;
    std::this_thread::sleep_for(2ms);
  }
  return false;
}

inline void describe_payload(ByteSpan payload, proto::Chunk& chunk) {
  chunk.set_size_bytes(payload.size());
  chunk.set_digest(compute_digest(payload).serialize_bytes());
  chunk.set_generation(1);
}

/// A stripe of site slots without locations, and the payload of each slot.
struct TestStripe {
  proto::Stripe record;
  std::vector<Bytes> payloads;
};

inline TestStripe make_test_stripe(const std::vector<size_t>& data_sizes, uint64_t seed = 1) {
  TestStripe stripe;
  for (const size_t size_bytes : data_sizes) {
    stripe.payloads.push_back(make_random_bytes(size_bytes, seed * 100 + stripe.payloads.size()));
  }
  for (const Buffer& parity :
       encode_parity(std::vector<ByteSpan>(stripe.payloads.begin(), stripe.payloads.end()))) {
    stripe.payloads.push_back(copy_bytes(parity));
  }
  stripe.record.set_attempt_id(0xa77e);
  for (const Bytes& payload : stripe.payloads) {
    const bool is_data_slot = get_slot_count(stripe.record) < data_sizes.size();
    proto::Slot& slot = *stripe.record.add_slots();
    slot.set_kind(is_data_slot ? proto::SLOT_KIND_SITE : proto::SLOT_KIND_PARITY);
    describe_payload(payload, *slot.mutable_primary());
    if (is_data_slot) describe_payload(payload, *slot.mutable_secondary());
  }
  return stripe;
}

}  // namespace fidelis

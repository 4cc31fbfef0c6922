#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "proto/stripe.pb.h"

namespace fidelis {

/// A data slot, and where its message lies in the serialized stripe.
struct SlotExtent {
  uint32_t site_group_index = 0;
  uint32_t sample_group_index = 0;
  /// Of both of its chunks.
  uint32_t version = 0;
  uint32_t offset = 0;
  /// Without `Slot.intervals`, which scans do not need.
  uint16_t size_bytes = 0;
  bool is_site = false;
};

/// A sparse slot that has a chunk, and where its message lies in the serialized stripe.
struct SparseSlotExtent {
  uint32_t slot_index = 0;
  uint32_t first_sample_group_index = 0;
  uint32_t sample_group_count = 0;
  uint32_t version = 0;
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
  /// A tile's version only rises, so this changes with any of them.
  uint64_t tile_version_sum = 0;
};

/// A stripe record, kept serialized: a parsed one takes several times the memory, and scan plans
/// copy the slots' bytes as they are.
struct StoredStripe {
  /// A record that does not parse gets no data slots.
  StoredStripe(std::string serialized_record, int64_t record_mod_revision);

  proto::Stripe parse_stripe() const;
  std::string_view get_serialized_slot(const auto& extent) const {
    return std::string_view(serialized_stripe).substr(extent.offset, extent.size_bytes);
  }

  std::string serialized_stripe;
  int64_t mod_revision;
  uint32_t version = 0;
  uint32_t erased_sample_count = 0;
  uint32_t erased_info_key_count = 0;
  bool has_redacted_fields = false;
  bool has_writer_id = false;
  /// By slot index.
  std::vector<SlotExtent> data_slots;
  std::vector<SparseSlotExtent> sparse_slots;
};

}  // namespace fidelis

#include "catalog/stored_stripe.h"

#include <limits>
#include <numeric>

#include "base/byte_io.h"

namespace fidelis {
namespace {

/// One field of a serialized protobuf message.
struct WireField {
  int number = 0;
  uint64_t varint = 0;
  ByteSpan bytes;
};

WireField read_field(ByteReader& reader) {
  enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kLengthDelimited = 2, kFixed32 = 5 };
  const uint64_t tag = reader.read_varint();
  WireField field{.number = static_cast<int>(tag >> 3)};
  switch (tag & 7) {
    case kVarint:
      field.varint = reader.read_varint();
      break;
    case kLengthDelimited:
      field.bytes = reader.read_bytes(reader.read_varint());
      break;
    default:
      reader.read_bytes((tag & 7) == kFixed64 ? sizeof(uint64_t) : sizeof(uint32_t));
  }
  return field;
}

uint32_t read_chunk_version(ByteSpan chunk) {
  for (ByteReader reader(chunk); !reader.get_remaining().empty();) {
    const WireField field = read_field(reader);
    if (field.number == proto::Chunk::kVersionFieldNumber) return field.varint;
  }
  return 0;
}

/// Returns false for a parity slot or an invalid one.
bool locate_data_slot(ByteSpan slot, SlotExtent& extent) {
  uint64_t kind = proto::SLOT_KIND_UNSPECIFIED;
  size_t size_bytes = 0;
  for (ByteReader reader(slot); !reader.get_remaining().empty();) {
    const WireField field = read_field(reader);
    if (reader.has_failed()) return false;
    if (field.number == proto::Slot::kKindFieldNumber) {
      kind = field.varint;
    } else if (field.number == proto::Slot::kSiteGroupIndexFieldNumber) {
      extent.site_group_index = field.varint;
    } else if (field.number == proto::Slot::kSampleGroupIndexFieldNumber) {
      extent.sample_group_index = field.varint;
    } else if (field.number == proto::Slot::kPrimaryFieldNumber) {
      extent.version = read_chunk_version(field.bytes);
    } else if (field.number == proto::Slot::kIntervalsFieldNumber) {
      continue;
    }
    size_bytes = slot.size() - reader.get_remaining().size();
  }
  extent.size_bytes = size_bytes;
  extent.is_site = kind == proto::SLOT_KIND_SITE;
  return (extent.is_site || kind == proto::SLOT_KIND_TILE) &&
         size_bytes <= std::numeric_limits<uint16_t>::max();
}

void add_sparse_extent(ByteSpan bytes, uint32_t offset, std::vector<SparseSlotExtent>& extents) {
  proto::SparseSlot slot;
  if (!slot.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      slot.primary().digest().empty()) {
    return;
  }
  extents.push_back(
      {slot.slot_index(), slot.first_sample_group_index(), slot.sample_group_count(),
       slot.primary().version(), offset, static_cast<uint32_t>(bytes.size()),
       std::accumulate(slot.tile_versions().begin(), slot.tile_versions().end(), uint64_t{0})});
}

}  // namespace

StoredStripe::StoredStripe(std::string serialized_record, int64_t record_mod_revision)
    : serialized_stripe(std::move(serialized_record)), mod_revision(record_mod_revision) {
  const ByteSpan bytes = view_as_bytes(serialized_stripe);
  for (ByteReader reader(bytes); !reader.get_remaining().empty();) {
    const WireField field = read_field(reader);
    SlotExtent extent;
    if (field.number == proto::Stripe::kErasedSampleCountFieldNumber) {
      erased_sample_count = field.varint;
    } else if (field.number == proto::Stripe::kErasedInfoKeyCountFieldNumber) {
      erased_info_key_count = field.varint;
    } else if (field.number == proto::Stripe::kHasRedactedFieldsFieldNumber) {
      has_redacted_fields = field.varint != 0;
    } else if (field.number == proto::Stripe::kWriterIdFieldNumber) {
      has_writer_id = true;
    } else if (field.number == proto::Stripe::kVersionFieldNumber) {
      version = field.varint;
    } else if (field.number == proto::Stripe::kSlotsFieldNumber &&
               locate_data_slot(field.bytes, extent)) {
      extent.offset = field.bytes.data() - bytes.data();
      data_slots.push_back(extent);
    } else if (field.number == proto::Stripe::kSparseSlotsFieldNumber) {
      add_sparse_extent(field.bytes, field.bytes.data() - bytes.data(), sparse_slots);
    }
  }
  data_slots.shrink_to_fit();
  sparse_slots.shrink_to_fit();
}

proto::Stripe StoredStripe::parse_stripe() const {
  proto::Stripe stripe;
  // Only Catalog::replace_stripe() writes these records, and it validates them.
  FIDELIS_CHECK(stripe.ParseFromString(serialized_stripe));
  return stripe;
}

}  // namespace fidelis

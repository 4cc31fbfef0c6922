#include "rpc/parsed_size.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/message.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <map>

#include "proto/count.pb.h"
#include "rpc/grant_signature.h"

namespace fidelis {
namespace {

using google::protobuf::Descriptor;
using Field = google::protobuf::FieldDescriptor;
using WireFormat = google::protobuf::internal::WireFormatLite;

/// The allocator's rounding, and a pointer in a list that doubles its capacity.
constexpr uint64_t kAllocationOverheadBytes = 32;

uint64_t estimate_number_size(const Field& field) {
  const Field::CppType type = field.cpp_type();
  const bool is_wide = type == Field::CPPTYPE_INT64 || type == Field::CPPTYPE_UINT64 ||
                       type == Field::CPPTYPE_DOUBLE;
  return 2 * (is_wide ? sizeof(uint64_t) : sizeof(uint32_t));
}

/// No message type contains itself, so the schema bounds the recursion.
class SizeEstimator {
 public:
  uint64_t get_max_embedded_size() const { return max_embedded_bytes_; }

  uint64_t estimate_message(const Descriptor& type, ByteSpan message) {
    google::protobuf::io::CodedInputStream input(message.data(), static_cast<int>(message.size()));
    const auto get_remaining = [&] { return message.subspan(input.CurrentPosition()); };
    uint64_t size_bytes = get_object_size(type);
    while (!get_remaining().empty()) {
      const uint32_t tag = input.ReadTagNoLastTag();
      const WireFormat::WireType wire_type = WireFormat::GetTagWireType(tag);
      const Field* field = type.FindFieldByNumber(WireFormat::GetTagFieldNumber(tag));
      if (wire_type == WireFormat::WIRETYPE_LENGTH_DELIMITED) {
        uint32_t length = 0;
        if (!input.ReadVarint32(&length) || length > get_remaining().size()) break;
        size_bytes += estimate_value(field, get_remaining().first(length));
        input.Skip(static_cast<int>(length));
        continue;
      }
      if (wire_type == WireFormat::WIRETYPE_START_GROUP || !WireFormat::SkipField(&input, tag)) {
        break;
      }
      // A field with another wire type than its own is kept as an unknown field.
      const bool is_in_object = field != nullptr && !field->is_repeated() &&
                                wire_type == WireFormat::WireTypeForFieldType(
                                                 static_cast<WireFormat::FieldType>(field->type()));
      if (!is_in_object) size_bytes += 2 * kAllocationOverheadBytes;
    }
    return size_bytes + (get_remaining().size() * kMaxParsedBytesPerByte);
  }

 private:
  /// `field` is null for an unknown field.
  uint64_t estimate_value(const Field* field, ByteSpan value) {
    const uint64_t string_bytes = sizeof(std::string) + kAllocationOverheadBytes + value.size();
    if (field == nullptr) return string_bytes + (2 * kAllocationOverheadBytes);
    if (field->message_type() != nullptr) return estimate_message(*field->message_type(), value);
    if (field->is_packable()) {
      const bool is_varint =
          WireFormat::WireTypeForFieldType(static_cast<WireFormat::FieldType>(field->type())) ==
          WireFormat::WIRETYPE_VARINT;
      const auto is_last_byte = [](uint8_t byte) { return byte < 0x80; };
      return kAllocationOverheadBytes +
             (is_varint ? std::ranges::count_if(value, is_last_byte) * estimate_number_size(*field)
                        : 2 * value.size());
    }
    max_embedded_bytes_ = std::max(estimate_embedded_message(*field, value), max_embedded_bytes_);
    return string_bytes;
  }

  uint64_t estimate_embedded_message(const Field& field, ByteSpan value) {
    if (field.name() == "derivations") {
      return estimate_message(*proto::DerivationList::descriptor(), value);
    }
    if (field.name() != "grant" || value.size() < kGrantTagBytes) return 0;
    return estimate_message(*proto::Grant::descriptor(),
                            value.first(value.size() - kGrantTagBytes));
  }

  uint64_t get_object_size(const Descriptor& type) {
    // The entry of a map has no prototype. Its key and its value are counted as fields.
    if (type.map_key() != nullptr) return 2 * kAllocationOverheadBytes;
    uint64_t& size_bytes = object_sizes_[&type];
    if (size_bytes == 0) {
      auto& factory = *google::protobuf::MessageFactory::generated_factory();
      size_bytes = factory.GetPrototype(&type)->SpaceUsedLong() + kAllocationOverheadBytes;
    }
    return size_bytes;
  }

  std::map<const Descriptor*, uint64_t> object_sizes_;
  uint64_t max_embedded_bytes_ = 0;
};

}  // namespace

uint64_t estimate_parsed_size(std::string_view type_name, ByteSpan message) {
  const Descriptor* type =
      google::protobuf::DescriptorPool::generated_pool()->FindMessageTypeByName(
          std::string(type_name));
  FIDELIS_CHECK(type != nullptr);
  SizeEstimator estimator;
  const uint64_t size_bytes = estimator.estimate_message(*type, message);
  return size_bytes + estimator.get_max_embedded_size();
}

}  // namespace fidelis

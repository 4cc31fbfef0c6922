#include "coordinator/operations/audit_entry.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/digest.h"
#include "rpc/certificate.h"
#include "rpc/message_json.h"

namespace fidelis {
namespace {

using Json = nlohmann::ordered_json;
using Field = google::protobuf::FieldDescriptor;
using google::protobuf::Message;

/// Leaves room for the other keys of a line.
constexpr size_t kMaxRequestBytes = kMaxAuditLineBytes - (2 << 10);
constexpr size_t kMaxElementCount = 64;
constexpr size_t kMaxStringBytes = 256;
constexpr size_t kMaxNameBytes = 64;

/// Leaves out what is not set, and what says nothing about the access but is large or binary.
bool is_audited(const Message& message, const Field& field) {
  const auto& reflection = *message.GetReflection();
  const bool is_set = field.is_repeated() ? reflection.FieldSize(message, &field) > 0
                                          : reflection.HasField(message, &field);
  if (!is_set) return false;
  const std::string_view name = field.name();
  if (field.containing_type()->name() == "Manifest") {
    return name == "batch_name" || name == "sample_names";
  }
  if (field.containing_type()->name() == "Stripe")
    return name == "attempt_id" || name == "stripe_index";
  if (field.containing_type()->name() == "FinishPartRequest") return name.ends_with("_id");
  return !name.ends_with("digest") && !name.ends_with("digests") && name != "public_key" &&
         name != "genes" && name != "manifest_frame" && name != "max_description_bytes";
}

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

/// Keeps `element_count` elements of each array, and adds KEY_count beside a shortened one.
Json abbreviate_value(const Json& value, size_t element_count) {
  if (value.is_string()) return value.get_ref<const std::string&>().substr(0, kMaxStringBytes);
  if (!value.is_structured()) return value;
  Json result(value.type());
  if (value.is_array()) {
    for (size_t index = 0; index < std::min(value.size(), element_count); ++index) {
      result.push_back(abbreviate_value(value[index], element_count));
    }
    return result;
  }
  for (const auto& [key, member] : value.items()) {
    result[key] = abbreviate_value(member, element_count);
    if (member.is_array() && member.size() > element_count) result[key + "_count"] = member.size();
  }
  return result;
}

Json abbreviate_request(const Json& request) {
  for (size_t element_count = kMaxElementCount; element_count > 0; element_count /= 2) {
    Json abbreviation = abbreviate_value(request, element_count);
    if (format_json(abbreviation).size() <= kMaxRequestBytes) return abbreviation;
  }
  return Json::object();
}

Json describe_call(std::time_t time, const PeerIdentity& peer, std::string_view method_name) {
  return {{"time", format_unix_time(time)},
          {"user", peer.name.substr(0, kMaxNameBytes)},
          {"role", get_role_name(peer.role)},
          {"serial_number", peer.serial_number.substr(0, kMaxNameBytes)},
          {"method", method_name.substr(method_name.rfind('.') + 1, kMaxNameBytes)}};
}

}  // namespace

AuditEntry format_request_entry(std::time_t time, const PeerIdentity& peer,
                                const Message& request) {
  AuditEntry entry;
  Json line = describe_call(time, peer, request.GetDescriptor()->name());
  line["request"] = convert_message_to_json(request, is_audited);
  if (std::string text = format_json(line["request"]); text.size() > kMaxRequestBytes) {
    entry.request_file_name = fmt::format("{}.{}.json.zst", format_audit_date(time),
                                          compute_digest(view_as_bytes(text)).format_hex());
    entry.request_json = std::move(text);
    line["request"] = abbreviate_request(line["request"]);
    line["request_file"] = entry.request_file_name;
  }
  entry.line = format_json(line) + '\n';
  return entry;
}

AuditEntry format_refusal_entry(std::time_t time, const PeerIdentity& peer,
                                std::string_view method_name, const Error& error) {
  Json line = describe_call(time, peer, method_name);
  line["refusal"] = error.message.substr(0, kMaxStringBytes);
  return {.line = format_json(line) + '\n'};
}

std::string format_audit_date(std::time_t time) { return fmt::format("{:%F}", fmt::gmtime(time)); }

}  // namespace fidelis

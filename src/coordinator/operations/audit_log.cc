#include "coordinator/operations/audit_log.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <google/protobuf/text_format.h>

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/log.h"
#include "base/metrics.h"

namespace fidelis {
namespace {

using Json = nlohmann::ordered_json;
using Field = google::protobuf::FieldDescriptor;
using google::protobuf::Message;

Json convert_message(const Message& message);

/// `index` is -1 for a field that is not repeated. Sample names are `bytes` fields, which
/// protobuf's own JSON would write as base64.
Json convert_value(const Message& message, const Field* field, int index) {
  const auto& reflection = *message.GetReflection();
  switch (field->cpp_type()) {
    case Field::CPPTYPE_STRING:
      return index < 0 ? reflection.GetString(message, field)
                       : reflection.GetRepeatedString(message, field, index);
    case Field::CPPTYPE_MESSAGE:
      return convert_message(index < 0 ? reflection.GetMessage(message, field)
                                       : reflection.GetRepeatedMessage(message, field, index));
    case Field::CPPTYPE_UINT64:
      return index < 0 ? reflection.GetUInt64(message, field)
                       : reflection.GetRepeatedUInt64(message, field, index);
    default:
      std::string text;
      google::protobuf::TextFormat::PrintFieldValueToString(message, field, index, &text);
      return Json::accept(text) ? Json::parse(text) : Json(text);
  }
}

/// Leaves out what says nothing about the access, and is large or binary.
bool is_audited(const Field* field) {
  const std::string_view name = field->name();
  if (field->containing_type()->name() == "Manifest") {
    return name == "batch_name" || name == "sample_names";
  }
  return !name.ends_with("digests") && name != "public_key" && name != "genes";
}

Json convert_message(const Message& message) {
  std::vector<const Field*> fields;
  message.GetReflection()->ListFields(message, &fields);
  Json object = Json::object();
  for (const Field* field : fields) {
    if (!is_audited(field)) continue;
    if (!field->is_repeated()) {
      object[field->name()] = convert_value(message, field, -1);
      continue;
    }
    Json& values = object[field->name()];
    for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
      values.push_back(convert_value(message, field, index));
    }
  }
  return object;
}

Status append_line(const std::filesystem::path& path, std::string_view line) {
  FIDELIS_TRY(fidelis::create_directories(path.parent_path()));
  const File file = FIDELIS_TRY(File::open_path(path, O_WRONLY | O_CREAT));
  return file.write_at(FIDELIS_TRY(file.get_size()), view_as_bytes(line));
}

}  // namespace

AuditLog::AuditLog(std::filesystem::path directory)
    : directory_(std::move(directory)),
      failure_count_(get_counter("fidelis_audit_failures_total",
                                 "Requests that the audit log could not record.")) {}

void AuditLog::record_request(const PeerIdentity& peer, const Message& request) {
  const std::tm time = fmt::gmtime(std::time(nullptr));
  const Json entry = {
      {"time", fmt::format("{:%FT%TZ}", time)},    {"user", peer.name},
      {"role", get_role_name(peer.role)},          {"serial_number", peer.serial_number},
      {"method", request.GetDescriptor()->name()}, {"request", convert_message(request)}};
  const std::string line = entry.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  const std::lock_guard lock(mutex_);
  if (const Status status = append_line(directory_ / fmt::format("{:%F}.jsonl", time), line);
      !status) {
    failure_count_.add_value();
    log_error("cannot write the audit log: {}", status.get_error().message);
  }
}

}  // namespace fidelis

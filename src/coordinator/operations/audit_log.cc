#include "coordinator/operations/audit_log.h"

#include <fcntl.h>
#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/log.h"
#include "base/metrics.h"
#include "rpc/message_json.h"

namespace fidelis {
namespace {

using Json = nlohmann::ordered_json;
using Field = google::protobuf::FieldDescriptor;
using google::protobuf::Message;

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
  return !name.ends_with("digests") && name != "public_key" && name != "genes";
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
  const Json entry = {{"time", fmt::format("{:%FT%TZ}", time)},
                      {"user", peer.name},
                      {"role", get_role_name(peer.role)},
                      {"serial_number", peer.serial_number},
                      {"method", request.GetDescriptor()->name()},
                      {"request", convert_message_to_json(request, is_audited)}};
  const std::string line = entry.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  const std::lock_guard lock(mutex_);
  if (const Status status = append_line(directory_ / fmt::format("{:%F}.jsonl", time), line);
      !status) {
    failure_count_.add_value();
    log_error("cannot write the audit log: {}", status.get_error().message);
  }
}

}  // namespace fidelis

#pragma once

#include <google/protobuf/message.h>

#include <ctime>
#include <string>

#include "base/result.h"
#include "rpc/identity.h"

namespace fidelis {

inline constexpr size_t kMaxAuditLineBytes = 8 << 10;

struct AuditEntry {
  /// JSON of at most kMaxAuditLineBytes, with its newline.
  std::string line;
  /// When `line` abbreviates the request: all of it, and the file name that `line` gives for it.
  std::string request_json;
  std::string request_file_name;
};

AuditEntry format_request_entry(std::time_t time, const PeerIdentity& peer,
                                const google::protobuf::Message& request);
AuditEntry format_refusal_entry(std::time_t time, const PeerIdentity& peer,
                                std::string_view method_name, const Error& error);

/// Returns YYYY-MM-DD in UTC, with which the name of each audit file starts.
std::string format_audit_date(std::time_t time);

}  // namespace fidelis

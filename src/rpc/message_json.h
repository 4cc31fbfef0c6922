#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json_fwd.hpp>

namespace fidelis {

using FieldFilter = bool (*)(const google::protobuf::Message&,
                             const google::protobuf::FieldDescriptor&);

/// Returns the fields, at any depth, that `includes_field` accepts. Protobuf's own JSON is not
/// used because it writes 64-bit integers as strings, and `bytes` such as sample names as base64.
nlohmann::ordered_json convert_message_to_json(const google::protobuf::Message& message,
                                               FieldFilter includes_field);

}  // namespace fidelis

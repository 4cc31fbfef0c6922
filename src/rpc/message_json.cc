#include "rpc/message_json.h"

#include <nlohmann/json.hpp>

namespace fidelis {
namespace {

using Json = nlohmann::ordered_json;
using Field = google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

/// `index` is ignored for a field that is not repeated.
Json convert_value(const Message& message, const Field* field, int index,
                   FieldFilter includes_field) {
  const Reflection& reflection = *message.GetReflection();
  const auto read_value = [&](auto get_singular, auto get_repeated) {
    return field->is_repeated() ? (reflection.*get_repeated)(message, field, index)
                                : (reflection.*get_singular)(message, field);
  };
  switch (field->cpp_type()) {
    case Field::CPPTYPE_INT32:
      return read_value(&Reflection::GetInt32, &Reflection::GetRepeatedInt32);
    case Field::CPPTYPE_INT64:
      return read_value(&Reflection::GetInt64, &Reflection::GetRepeatedInt64);
    case Field::CPPTYPE_UINT32:
      return read_value(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32);
    case Field::CPPTYPE_UINT64:
      return read_value(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64);
    case Field::CPPTYPE_FLOAT:
      return read_value(&Reflection::GetFloat, &Reflection::GetRepeatedFloat);
    case Field::CPPTYPE_DOUBLE:
      return read_value(&Reflection::GetDouble, &Reflection::GetRepeatedDouble);
    case Field::CPPTYPE_BOOL:
      return read_value(&Reflection::GetBool, &Reflection::GetRepeatedBool);
    case Field::CPPTYPE_STRING:
      return read_value(&Reflection::GetString, &Reflection::GetRepeatedString);
    case Field::CPPTYPE_ENUM:
      return read_value(&Reflection::GetEnum, &Reflection::GetRepeatedEnum)->name();
    case Field::CPPTYPE_MESSAGE:
      break;
  }
  return convert_message_to_json(field->is_repeated()
                                     ? reflection.GetRepeatedMessage(message, field, index)
                                     : reflection.GetMessage(message, field),
                                 includes_field);
}

}  // namespace

Json convert_message_to_json(const Message& message, FieldFilter includes_field) {
  Json object = Json::object();
  for (int field_index = 0; field_index < message.GetDescriptor()->field_count(); ++field_index) {
    const Field* field = message.GetDescriptor()->field(field_index);
    if (!includes_field(message, *field)) continue;
    if (!field->is_repeated()) {
      object[field->name()] = convert_value(message, field, 0, includes_field);
      continue;
    }
    Json& values = object[field->name()] = Json::array();
    for (int index = 0; index < message.GetReflection()->FieldSize(message, field); ++index) {
      values.push_back(convert_value(message, field, index, includes_field));
    }
  }
  return object;
}

}  // namespace fidelis

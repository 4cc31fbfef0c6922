#pragma once

#include <string>

#include "catalog/history_merge.h"

namespace fidelis {

template <typename Message>
Message parse_message(const std::string& value) {
  Message message;
  message.ParseFromString(value);
  return message;
}

/// An absent key gives the default message.
template <typename Message>
Message parse_value(const EventValues& values, const std::string& key) {
  const auto found = values.find(key);
  return found == values.end() ? Message() : parse_message<Message>(found->second);
}

}  // namespace fidelis

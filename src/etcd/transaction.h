#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace fidelis {

/// Returns the least key that is greater than every key with `prefix`, which must be ASCII.
inline std::string get_prefix_end(std::string prefix) {
  ++prefix.back();
  return prefix;
}

/// Writes that take effect together, and only if every guard holds. etcd allows 128 guards, 128
/// operations and 10 MiB, and refuses two writes to one key.
struct Transaction {
  struct Guard {
    std::string key;
    int64_t mod_revision = 0;
    bool is_negated = false;
  };
  struct Put {
    std::string key;
    std::string value;
  };
  struct Deletion {
    std::string key;
    std::string range_end;
  };

  /// `mod_revision` 0 requires that `key` is absent.
  Transaction& require_revision(std::string key, int64_t mod_revision) {
    guards.push_back({std::move(key), mod_revision});
    return *this;
  }
  Transaction& require_presence(std::string key) {
    guards.push_back({std::move(key), 0, true});
    return *this;
  }
  Transaction& put_value(std::string key, std::string value) {
    puts.push_back({std::move(key), std::move(value)});
    return *this;
  }
  Transaction& delete_key(std::string key) {
    deletions.push_back({std::move(key), ""});
    return *this;
  }
  Transaction& delete_prefix(const std::string& prefix) {
    deletions.push_back({prefix, get_prefix_end(prefix)});
    return *this;
  }
  /// Marks the last transaction of the write that this thread executes. Every other copy of the
  /// request is then answered with `serialized_response`.
  Transaction& set_response(std::string serialized_response = "") {
    response = std::move(serialized_response);
    return *this;
  }

  std::vector<Guard> guards;
  std::vector<Put> puts;
  std::vector<Deletion> deletions;
  std::optional<std::string> response;
};

}  // namespace fidelis

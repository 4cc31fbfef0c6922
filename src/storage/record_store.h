#pragma once

#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace fidelis {

/// Small, durable, checksummed files by name. Thread-safe. A name must match [a-z0-9_.-]{1,200},
/// else the error is kInvalidArgument.
class RecordStore {
 public:
  /// `directory` is created by the first write.
  explicit RecordStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Replaces the record atomically; it is durable on success.
  Status put_record(const std::string& name, ByteSpan content);
  /// Errors: kNotFound; kCorruption.
  Result<Buffer> get_record(const std::string& name) const;
  Result<std::vector<std::string>> list_records() const;
  /// Removes each record whose checksum is wrong, so that a coordinator writes it again.
  Status remove_corrupt_records();

 private:
  Result<std::filesystem::path> get_record_path(const std::string& name) const;

  const std::filesystem::path directory_;
  std::mutex write_mutex_;
};

}  // namespace fidelis

#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace fidelis {

/// A parsed TOML file. Keys are dotted paths such as "tls.key_file". A getter without a default
/// fails when its key is absent. Errors name the file and the key. Not thread-safe.
class ConfigFile {
 public:
  static Result<ConfigFile> load_file(const std::filesystem::path& path);

  const std::filesystem::path& get_file_path() const;
  Result<std::string> get_string(std::string_view key,
                                 std::optional<std::string> default_value = {}) const;
  /// Resolves a relative path against the directory of the file.
  Result<std::filesystem::path> get_path(std::string_view key,
                                         std::optional<std::string> default_value = {}) const;
  /// Refuses negative values.
  Result<uint64_t> get_unsigned(std::string_view key,
                                std::optional<uint64_t> default_value = {}) const;
  Result<double> get_number(std::string_view key, std::optional<double> default_value = {}) const;
  Result<bool> get_boolean(std::string_view key, std::optional<bool> default_value = {}) const;
  /// An absent key gives an empty list.
  Result<std::vector<std::string>> get_strings(std::string_view key) const;

  /// Fails on a key that no getter has asked for, which is usually a misspelling.
  Status check_unknown_keys() const;

 private:
  struct State;
  explicit ConfigFile(std::shared_ptr<State> state) : state_(std::move(state)) {}
  std::shared_ptr<State> state_;
};

}  // namespace fidelis

#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "rpc/identity.h"

namespace fidelis {

/// Builds a TOML file from dotted keys. A later value replaces an earlier one.
class TomlWriter {
 public:
  /// `value` is TOML text.
  void set_value(std::string_view key, std::string value);
  void set_string(std::string_view key, const std::string& value);
  void set_strings(std::string_view key, const std::vector<std::string>& values);
  /// Sets ca_file, certificate_file and key_file of `table` to the files' names alone, so that the
  /// directory can be moved.
  void set_tls_files(std::string_view table, const TlsFiles& files);

  std::string format_document() const;

 private:
  std::map<std::string, std::map<std::string, std::string>> tables_;
};

/// Returns `text` when it is a TOML number, boolean, string or array, and quotes it otherwise.
std::string convert_to_toml_value(const std::string& text);

}  // namespace fidelis

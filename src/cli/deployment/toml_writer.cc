#include "cli/deployment/toml_writer.h"

#include <fmt/format.h>

#include <cstdlib>

namespace fidelis {
namespace {

std::string quote_string(std::string_view text) {
  std::string quoted = "\"";
  for (const char character : text) {
    const bool needs_escape = character == '"' || character == '\\' || std::iscntrl(character) != 0;
    quoted += needs_escape ? fmt::format("\\u{:04X}", int{character}) : std::string(1, character);
  }
  return quoted + '"';
}

}  // namespace

void TomlWriter::set_value(std::string_view key, std::string value) {
  const size_t dot_index = key.rfind('.');
  const std::string table(dot_index == std::string_view::npos ? "" : key.substr(0, dot_index));
  tables_[table][std::string(key.substr(dot_index + 1))] = std::move(value);
}

void TomlWriter::set_string(std::string_view key, const std::string& value) {
  set_value(key, quote_string(value));
}

void TomlWriter::set_strings(std::string_view key, const std::vector<std::string>& values) {
  std::string lines;
  for (const std::string& value : values) lines += fmt::format("\n  {},", quote_string(value));
  set_value(key, values.empty() ? "[]" : fmt::format("[{}\n]", lines));
}

void TomlWriter::set_tls_files(std::string_view table, const TlsFiles& files) {
  set_string(fmt::format("{}.ca_file", table), files.ca_file.filename());
  set_string(fmt::format("{}.certificate_file", table), files.certificate_file.filename());
  set_string(fmt::format("{}.key_file", table), files.key_file.filename());
}

std::string TomlWriter::format_document() const {
  std::string document;
  for (const auto& [table, values] : tables_) {
    if (!table.empty()) document += fmt::format("\n[{}]\n", table);
    for (const auto& [key, value] : values) document += fmt::format("{} = {}\n", key, value);
  }
  return document;
}

std::string convert_to_toml_value(const std::string& text) {
  std::string digits = text;
  std::erase(digits, '_');
  char* end = nullptr;
  std::strtod(digits.c_str(), &end);
  const bool is_number = !digits.empty() && *end == '\0';
  const bool is_literal = is_number || text == "true" || text == "false" || text.starts_with('"') ||
                          text.starts_with('[');
  return is_literal ? text : quote_string(text);
}

}  // namespace fidelis

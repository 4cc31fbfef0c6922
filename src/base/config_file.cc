#include "base/config_file.h"

#include <toml++/toml.h>

#include <set>

#include "base/files.h"

namespace fidelis {

struct ConfigFile::State {
  std::filesystem::path path;
  toml::table table;
  std::set<std::string, std::less<>> requested_keys;

  const toml::node* find_node(std::string_view key) {
    requested_keys.emplace(key);
    return table.at_path(key).node();
  }

  Error make_key_error(std::string_view key, std::string_view problem) const {
    return make_error(ErrorCode::kInvalidArgument, "{}: key {} {}", path.string(), key, problem);
  }

  template <typename T>
  Result<T> get_value(std::string_view key, std::optional<T> default_value,
                      std::string_view type_name) {
    const toml::node* node = find_node(key);
    const std::optional<T> value = node ? node->value<T>() : std::move(default_value);
    if (value) return *value;
    return make_key_error(key, node ? fmt::format("must be {}", type_name) : "is missing");
  }

  Status check_table(const toml::table& parent, const std::string& prefix) const {
    for (const auto& [name, node] : parent) {
      const std::string key = prefix + std::string(name.str());
      if (node.is_table()) {
        FIDELIS_TRY(check_table(*node.as_table(), key + "."));
      } else if (!requested_keys.contains(key)) {
        return make_key_error(key, "is unknown");
      }
    }
    return {};
  }
};

Result<ConfigFile> ConfigFile::load_file(const std::filesystem::path& path) {
  const std::string text = FIDELIS_TRY(read_file(path));
  try {
    return ConfigFile(std::make_shared<State>(path, toml::parse(text)));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(),
                      error.source().begin.line, error.description());
  }
}

const std::filesystem::path& ConfigFile::get_file_path() const { return state_->path; }

Result<std::string> ConfigFile::get_string(std::string_view key,
                                           std::optional<std::string> default_value) const {
  return state_->get_value(key, std::move(default_value), "a string");
}

Result<std::filesystem::path> ConfigFile::get_path(std::string_view key,
                                                   std::optional<std::string> default_value) const {
  const std::string text = FIDELIS_TRY(get_string(key, std::move(default_value)));
  if (text.empty()) return std::filesystem::path();
  return (std::filesystem::absolute(state_->path).parent_path() / text).lexically_normal();
}

Result<uint64_t> ConfigFile::get_unsigned(std::string_view key,
                                          std::optional<uint64_t> default_value) const {
  return state_->get_value(key, default_value, "a non-negative integer");
}

Result<double> ConfigFile::get_number(std::string_view key,
                                      std::optional<double> default_value) const {
  return state_->get_value(key, default_value, "a number");
}

Result<bool> ConfigFile::get_boolean(std::string_view key,
                                     std::optional<bool> default_value) const {
  return state_->get_value(key, default_value, "true or false");
}

Result<std::vector<std::string>> ConfigFile::get_strings(std::string_view key) const {
  std::vector<std::string> strings;
  const toml::node* node = state_->find_node(key);
  if (node == nullptr) return strings;
  const toml::array* array = node->as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous(toml::node_type::string))) {
    return state_->make_key_error(key, "must be a list of strings");
  }
  for (const toml::node& element : *array) strings.push_back(element.as_string()->get());
  return strings;
}

Status ConfigFile::check_unknown_keys() const { return state_->check_table(state_->table, ""); }

}  // namespace fidelis

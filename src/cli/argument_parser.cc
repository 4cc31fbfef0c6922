#include "cli/argument_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <string_view>
#include <vector>

namespace fidelis {
namespace {

/// Returns the option of `command` with which `argument` begins, or null.
const CLI::Option* find_option(const CLI::App& command, std::string_view argument) {
  if (argument.size() < 2 || argument[0] != '-') return nullptr;
  const size_t name_size = argument.starts_with("--") ? argument.find('=') : 2;
  return command.get_option_no_throw(std::string(argument.substr(0, name_size)));
}

/// Returns "-o" for "-Ho".
std::string remove_leading_flags(const CLI::App& command, std::string argument) {
  while (argument.size() > 2 && argument[1] != '-' && argument[2] != '-') {
    const CLI::Option* option = find_option(command, argument);
    if (option == nullptr || option->get_items_expected_max() != 0) break;
    argument.erase(1, 1);
  }
  return argument;
}

[[noreturn]] void refuse_value(const CLI::Option& option, std::string_view problem) {
  throw CLI::ParseError(fmt::format("{}: the value is {}", option.get_name(), problem),
                        EXIT_FAILURE);
}

/// An unset shell variable leaves an option without its value, for which CLI11 would take the next
/// argument, even another option.
void check_option_values(const CLI::App& command, std::span<const char* const> arguments) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string argument = remove_leading_flags(command, arguments[index]);
    if (argument == "--") return;
    for (const CLI::App* subcommand : command.get_subcommands({})) {
      if (subcommand->get_name() != argument) continue;
      check_option_values(*subcommand, arguments.subspan(index + 1));
      return;
    }
    const CLI::Option* option = find_option(command, argument);
    if (option == nullptr) continue;
    const bool is_long = argument.starts_with("--");
    const size_t equals_offset = argument.find('=');
    if (is_long && equals_offset == argument.size() - 1) refuse_value(*option, "empty");
    const bool has_value = is_long ? equals_offset != std::string_view::npos : argument.size() > 2;
    if (has_value || option->get_items_expected_max() == 0 || ++index == arguments.size()) continue;
    const std::string value = arguments[index];
    if (value.empty()) refuse_value(*option, "empty (\"\")");
    if (value == "--" || find_option(command, value) != nullptr) {
      refuse_value(*option, fmt::format("missing before {0}; if that is the value, write {1}={0}",
                                        value, option->get_name()));
    }
  }
}

std::string remove_leading_zeros(std::string text) {
  const size_t start = std::min(text.find_first_not_of(" \t+-"), text.size());
  const size_t end = std::min(text.find_first_not_of("0123456789", start), text.size());
  if (start < end) text.erase(start, std::min(text.find_first_not_of('0', start), end - 1) - start);
  return text;
}

/// CLI11 reads an integer with a leading zero as octal.
void select_decimal_integers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string description = option->get_type_name();
    const std::string type_name = description.substr(0, description.find(':'));
    if (type_name == "INT" || type_name == "UINT") option->transform(remove_leading_zeros);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) select_decimal_integers(*subcommand);
}

}  // namespace

void parse_arguments(CLI::App& application, std::span<const char* const> arguments) {
  check_option_values(application, arguments.subspan(1));
  select_decimal_integers(application);
  // CLI11 takes them in reverse order.
  std::vector<std::string> texts(arguments.rbegin(), std::prev(arguments.rend()));
  const bool is_view = std::ranges::count(texts, "view") > 0;
  for (std::string& text : texts) {
    // bcftools' spelling. CLI11 gives a short flag no value.
    if (is_view && text.starts_with("-W=")) text.replace(0, 2, "--write-index");
  }
  application.parse(texts);
}

}  // namespace fidelis

#include "cli/help_formatter.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

namespace fidelis {
namespace {

std::string format_option_names(const std::string& label, const std::set<CLI::Option*>& options) {
  if (options.empty()) return {};
  std::multiset<std::string> names;
  for (const CLI::Option* option : options) names.insert(option->get_name());
  return fmt::format(" {}: {}", label, fmt::join(names, " "));
}

}  // namespace

std::string HelpFormatter::make_option_opts(const CLI::Option* option) const {
  std::string text = CLI::Formatter::make_option_opts(option);
  if (!option->get_option_text().empty()) return text;
  // CLI11's text ends with the same two lists.
  const std::string lists = format_option_names(get_label("Needs"), option->get_needs()) +
                            format_option_names(get_label("Excludes"), option->get_excludes());
  return text.replace(text.size() - lists.size(), lists.size(), lists);
}

}  // namespace fidelis

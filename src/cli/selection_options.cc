#include "cli/selection_options.h"

namespace fidelis {
namespace {

/// Removes the "^" that turns a sample list into an exclusion.
std::string take_exclusion_prefix(const std::string& text, Selection& selection) {
  selection.excludes_samples = text.starts_with('^');
  return text.substr(selection.excludes_samples ? 1 : 0);
}

}  // namespace

void add_selection_options(CLI::App& command, Selection& selection) {
  // CLI11 leaves a std::optional empty for an empty argument, which would select everything.
  const auto add_option = [&](const std::string& name, const std::string& value_name,
                              const std::string& description,
                              const std::function<void(const std::string&)>& store_value) {
    command.add_option_function<std::string>(name, store_value, description)
        ->type_name(value_name)
        ->group("Selection");
  };
  add_option("-r,--regions", "REGIONS", "Comma-separated regions, such as chr17:43.0M-43.2M",
             [&](const auto& text) { selection.regions = text; });
  add_option("-R,--regions-file", "FILE", "Regions in a BED file or a table",
             [&](const auto& text) { selection.regions_file = text; });
  add_option("--gene", "NAMES", "Comma-separated genes from `fidelis genes import`",
             [&](const auto& text) { selection.gene_names = split_name_list(text); });
  add_option("-s,--samples", "[^]NAMES", "Comma-separated samples in output order; ^ excludes",
             [&](const auto& text) {
               selection.sample_names = split_name_list(take_exclusion_prefix(text, selection));
             });
  add_option(
      "-S,--samples-file", "[^]FILE", "List or table of samples; ^ excludes",
      [&](const auto& text) { selection.samples_file = take_exclusion_prefix(text, selection); });
  command
      .add_flag("--force-samples", selection.ignores_unknown_samples,
                "Only warn about listed samples that are unknown or withdrawn")
      ->group("Selection");
  add_option("--batch", "NAMES", "The samples of these batches",
             [&](const auto& text) { selection.batch_names = split_name_list(text); });
  add_option("--freeze", "NAME", "The batches of this freeze",
             [&](const auto& text) { selection.freeze_name = text; });
}

}  // namespace fidelis

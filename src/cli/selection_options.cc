#include "cli/selection_options.h"

#include <iostream>

#include "matrix/frequency_filter.h"
#include "query/output/query_estimate.h"

namespace fidelis {
namespace {

/// Removes the "^" that turns a sample list into an exclusion.
std::string take_exclusion_prefix(const std::string& text, Selection& selection) {
  selection.excludes_samples = text.starts_with('^');
  return text.substr(selection.excludes_samples ? 1 : 0);
}

/// The validator refuses an empty argument, which CLI11 would convert to 0.
template <typename Number>
void add_number_option(CLI::App& command, const std::string& name, std::optional<Number>& value,
                       const std::string& description) {
  command.add_option_function<Number>(
             name, [&](Number parsed) { value = parsed; }, description)
      ->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; })
      ->group("Selection");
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
  add_option("--regions-format", "bed|table", "Whether -R is 0-based or 1-based; needed for a pipe",
             [&](const auto& text) { selection.regions_format = text; });
  add_option("--gene", "NAMES", "Comma-separated genes from `fidelis genes import`",
             [&](const auto& text) { selection.gene_names = split_name_list(text); });
  add_option("--variants", "LIST", "Comma-separated CHROM:POS:REF:ALT or IDs; gives split rows",
             [&](const auto& text) { selection.variant_names = split_name_list(text); });
  add_option("--variants-file", "FILE",
             "The same from a list or table, or a VCF, .pvar, .bim, VEP or PGS Catalog file",
             [&](const auto& text) { selection.variants_file = text; });
  command
      .add_flag("--force-variants", selection.ignores_unknown_variants,
                "Only warn about listed variants that no batch has")
      ->group("Selection");
  command
      .add_flag("--all-sites", selection.includes_all_sites,
                "The rows of all batches, whichever samples are selected")
      ->group("Selection");
  add_option("-s,--samples", "[^]NAMES",
             "Comma-separated samples, whose order view keeps; ^ excludes", [&](const auto& text) {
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
  add_option("--shard", "I/N", "Part I, from 1, of N consecutive row ranges; needs --freeze",
             [&](const auto& text) { selection.shard = text; });
}

CLI::Option* add_unlisted_option(CLI::App& command, std::optional<Unlisted>& unlisted,
                                 const std::string& description) {
  return command
      .add_option_function<std::string>(
          "--unlisted", [&](const std::string& text) { unlisted = *parse_unlisted(text); },
          description)
      ->type_name("missing|reference")
      ->check([](const std::string& text) {
        const auto parsed = parse_unlisted(text);
        return parsed ? "" : parsed.get_error().message;
      });
}

void add_matrix_options(CLI::App& command, MatrixOptions& options) {
  add_unlisted_option(command, options.unlisted,
                      "What a sample is where its batch has no record; default: as ingested")
      ->group("Selection");
  command
      .add_option_function<std::string>(
          "-f,--apply-filters",
          [&](const std::string& text) { options.filter_names = split_name_list(text); },
          "Use only the records whose FILTER has one of these names, such as PASS,.")
      ->type_name("LIST")
      ->group("Selection");
  add_number_option(command, "--min-gq", options.mask.min_quality,
                    "Make a call missing if its GQ is lower or missing");
  add_number_option(command, "--min-dp", options.mask.min_depth,
                    "Make a call missing if its DP is lower or missing");
  command
      .add_option_function<std::string>(
          "--absent-mask-field",
          [&](const std::string& text) {
            options.mask.absent_field = *parse_absent_mask_field(text);
          },
          "What those two do with a record that lacks the field; default: fail")
      ->type_name("keep|mask")
      ->check([](const std::string& text) {
        const auto parsed = parse_absent_mask_field(text);
        return parsed ? "" : parsed.get_error().message;
      })
      ->group("Selection");
  const auto add_bound = [&](const std::string& name, const char* value_name,
                             const std::string& description) {
    const auto set_bound = [&options, name](const std::string& text) {
      const Status status = set_frequency_bound(name, text, options.frequency_filter);
      if (!status) throw CLI::ValidationError(status.get_error().message);
    };
    command.add_option_function<std::string>("--" + name, set_bound, description)
        ->type_name(value_name)
        ->group("Selection");
  };
  add_bound("min-af", "X[:minor]", "Keep the rows with at least this AF in the selected samples");
  add_bound("max-af", "X[:minor]", "Keep the rows with at most this AF");
  add_bound("min-ac", "N[:minor]", "Keep the rows with at least this AC");
  add_bound("max-ac", "N[:minor]", "Keep the rows with at most this AC");
  add_bound("max-missing-fraction", "X",
            "Keep the rows with at most this fraction of samples without a call");
}

CLI::Option* add_dry_run_option(CLI::App& command, bool& is_dry_run) {
  return command
      .add_flag("--dry-run", is_dry_run, "Only print the rows and estimated bytes, as JSON")
      ->excludes("--stats");
}

Status print_estimate(const Result<QueryEstimate>& estimate) {
  if (!estimate) return estimate.get_error();
  std::cout << format_estimate_json(*estimate);
  return {};
}

void add_memory_limit_option(CLI::App& command, size_t& memory_limit_bytes) {
  command
      .add_option(
          "--memory-limit", memory_limit_bytes,
          "Bound on the buffered data, such as 512M; default: a quarter of the process's memory")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
}

}  // namespace fidelis

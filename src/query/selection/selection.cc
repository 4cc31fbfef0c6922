#include "query/selection/selection.h"

#include <algorithm>
#include <unordered_set>

#include "base/log.h"
#include "base/text.h"
#include "executor/catalog_queries.h"
#include "formats/tables/region_table.h"
#include "formats/tables/variant_table.h"
#include "proto/genes.pb.h"
#include "query/selection/shard_selection.h"
#include "query/selection/store_assembly.h"
#include "query/selection/variant_selection.h"

namespace fidelis {
namespace {

using Intervals = std::vector<proto::Interval>;

Error make_empty_list_error(std::string_view kind) {
  return make_error(ErrorCode::kInvalidArgument, "the {} list is empty", kind);
}

Result<Intervals> resolve_regions(Session& session, std::string_view text,
                                  const std::string& freeze_name) {
  if (!needs_contig_names(text)) return parse_regions(text);
  std::vector<std::string> contig_names;
  for (const proto::Contig& contig : FIDELIS_TRY(list_contigs(session, freeze_name)))
    contig_names.push_back(contig.name());
  return parse_regions(text, contig_names);
}

Result<Intervals> find_gene_intervals(Session& session, const std::vector<std::string>& names,
                                      const std::string& freeze_name) {
  if (names.empty()) return make_empty_list_error("gene");
  proto::FindGenesRequest request;
  request.set_freeze_name(freeze_name);
  request.mutable_names()->Add(names.begin(), names.end());
  const auto response = FIDELIS_TRY(session.call_coordinator<proto::FindGenesResponse>(request));
  return Intervals(response.intervals().begin(), response.intervals().end());
}

/// Points to --variants-file if the file has alleles.
Result<StatedAssembly> read_regions_file(const std::string& path, RegionsFormat format,
                                         const std::function<void(proto::Interval)>& add_interval) {
  bool has_alleles = false;
  Result<StatedAssembly> assembly = visit_regions_file(path, format, add_interval, &has_alleles);
  if (assembly && has_alleles) {
    log_warning("-R ignores REF and ALT of {}; --variants-file selects only those alleles", path);
  }
  std::error_code error;
  if (assembly || !std::filesystem::is_regular_file(path, error)) return assembly;
  VariantList list;
  if (!read_variant_file(path, nullptr, list) || !list.has_alleles()) return assembly;
  return make_error(assembly.get_error().code, "{}; the file has alleles, so use --variants-file",
                    assembly.get_error().message);
}

Result<std::optional<RegionSet>> resolve_rows(Session& session, const Selection& selection,
                                              uint64_t& listed_region_count) {
  const int source_count = selection.regions.has_value() + selection.regions_file.has_value() +
                           selection.gene_names.has_value();
  if (selection.regions_format && !selection.regions_file) {
    return make_error(ErrorCode::kInvalidArgument, "a regions format needs a regions file");
  }
  if (source_count == 0) return std::nullopt;
  if (source_count > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "regions, a regions file and genes exclude each other");
  }
  const std::string freeze_name = selection.freeze_name.value_or("");
  RegionSet::RangesByContig ranges;
  const auto add_interval = [&](const proto::Interval& interval) {
    const int64_t start = interval.end() == 0 ? -1 : static_cast<int64_t>(interval.start());
    ++listed_region_count;
    ranges[interval.contig()].push_back({start, static_cast<int64_t>(interval.end())});
  };
  if (selection.regions_file) {
    const RegionsFormat format = selection.regions_format
                                     ? FIDELIS_TRY(parse_regions_format(*selection.regions_format))
                                     : RegionsFormat::kDetected;
    const StatedAssembly assembly =
        FIDELIS_TRY(read_regions_file(*selection.regions_file, format, add_interval));
    if (!assembly.is_empty()) {
      const Status status = check_store_assembly(session, assembly);
      if (!status) return status.get_error().add_context(*selection.regions_file);
    }
  } else {
    const Intervals intervals = FIDELIS_TRY(
        selection.regions ? resolve_regions(session, *selection.regions, freeze_name)
                          : find_gene_intervals(session, *selection.gene_names, freeze_name));
    std::ranges::for_each(intervals, add_interval);
  }
  return RegionSet(std::move(ranges));
}

Result<std::vector<std::string>> resolve_sample_names(Session& session, const Selection& selection,
                                                      ScanRequest& request) {
  if (!selection.sample_names && !selection.samples_file) return std::vector<std::string>();
  if (selection.sample_names && selection.samples_file) {
    return make_error(ErrorCode::kInvalidArgument,
                      "sample names and a samples file exclude each other");
  }
  std::vector<std::string> names = selection.sample_names.value_or(std::vector<std::string>());
  if (selection.samples_file) {
    const SampleColumns columns = selection.loads_pedigrees && !selection.excludes_samples
                                      ? SampleColumns::kNameAndPedigree
                                      : SampleColumns::kName;
    SampleList table = FIDELIS_TRY(load_sample_table(session, *selection.samples_file, columns,
                                                     selection.freeze_name.value_or("")));
    if (!table.pedigrees.empty()) {
      const auto pedigrees = std::make_shared<PedigreeTable>();
      for (size_t index = 0; index < table.pedigrees.size(); ++index)
        pedigrees->rows.emplace(table.names[index], std::move(table.pedigrees[index]));
      request.pedigrees = pedigrees;
    }
    names = std::move(table.names);
  }
  if (names.empty()) return make_empty_list_error("sample");
  std::unordered_set<std::string_view> seen_names;
  for (const std::string& name : names) {
    if (!seen_names.insert(name).second && !selection.excludes_samples) {
      return make_error(ErrorCode::kInvalidArgument, "sample \"{}\" is listed twice", name);
    }
  }
  return names;
}

Status remove_unknown_samples(Session& session, ScanRequest& request) {
  std::vector<std::string>& names = request.sample_names;
  const std::vector<size_t> unknown_indexes =
      FIDELIS_TRY(find_unknown_samples(session, names, request.batch_names, request.freeze_name));
  if (unknown_indexes.empty()) return {};
  const std::string message =
      fmt::format("{} of {} listed samples are unknown, such as \"{}\"", unknown_indexes.size(),
                  names.size(), names[unknown_indexes.front()]);
  std::unordered_set<std::string> unknown_names;
  for (const size_t index : unknown_indexes) unknown_names.insert(names[index]);
  std::erase_if(names, [&](const std::string& name) { return unknown_names.contains(name); });
  // An empty list would select every sample.
  if (request.sample_names.empty() && !request.excludes_samples) {
    return Error{ErrorCode::kNotFound, message};
  }
  log_warning("{}", message);
  return {};
}

}  // namespace

std::vector<std::string> split_name_list(std::string_view text) {
  std::vector<std::string> names;
  for (const std::string_view part : split_text(text, ',')) {
    if (const auto name = trim_whitespace(part); !name.empty()) names.emplace_back(name);
  }
  return names;
}

Result<std::optional<Layout>> parse_layout(std::string_view text) {
  if (text == "auto") return std::nullopt;
  if (text == "position") return Layout::kPositionMajor;
  if (text == "sample") return Layout::kSampleMajor;
  return make_error(ErrorCode::kInvalidArgument, "layout \"{}\" is not auto, position or sample",
                    text);
}

Result<ScanRequest> resolve_selection(Session& session, const Selection& selection) {
  if (selection.batch_names && selection.batch_names->empty()) {
    return make_empty_list_error("batch");
  }
  if (selection.freeze_name && selection.freeze_name->empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the freeze name is empty");
  }
  ScanRequest request;
  request.sample_names = FIDELIS_TRY(resolve_sample_names(session, selection, request));
  request.excludes_samples = selection.excludes_samples && !request.sample_names.empty();
  request.regions = FIDELIS_TRY(resolve_rows(session, selection, request.listed_region_count));
  if (selection.batch_names) request.batch_names = *selection.batch_names;
  request.freeze_name = selection.freeze_name.value_or("");
  if (selection.ignores_unknown_samples && !request.sample_names.empty()) {
    FIDELIS_TRY(remove_unknown_samples(session, request));
  }
  request.includes_all_sites = selection.includes_all_sites;
  const std::shared_ptr<VariantQuery> query =
      FIDELIS_TRY(select_variants(session, selection, request));
  if (!selection.shard) return request;
  RegionSet other_shard_ranges = FIDELIS_TRY(select_shard(session, *selection.shard, request));
  if (query) query->other_shard_ranges = std::move(other_shard_ranges);
  if (request.includes_all_sites) add_shard_option("all_sites", "1", request);
  if (request.variant_query)
    add_shard_option("variants", request.variant_query->list.compute_digest().format_hex(),
                     request);
  return request;
}

}  // namespace fidelis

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
#include "query/selection/variant_selection.h"

namespace fidelis {
namespace {

using Intervals = std::vector<proto::Interval>;

Error make_empty_list_error(std::string_view kind) {
  return make_error(ErrorCode::kInvalidArgument, "the {} list is empty", kind);
}

void add_region(const proto::Interval& interval, RegionSet::RangesByContig& ranges) {
  const int64_t start = interval.end() == 0 ? -1 : static_cast<int64_t>(interval.start());
  ranges[interval.contig()].push_back({start, static_cast<int64_t>(interval.end())});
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

}  // namespace

Status remove_unknown_samples(Session& session, ScanRequest& request) {
  std::vector<std::string>& names = request.sample_names;
  const std::vector<size_t> unknown_indexes = FIDELIS_TRY(find_unknown_samples(
      session, names, request.batch_names, request.freeze_name, request.query_snapshot.get()));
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

Status SelectionResolver::parse_rows() {
  const int source_count = selection_.regions.has_value() + selection_.regions_file.has_value() +
                           selection_.gene_names.has_value();
  if (selection_.regions_format && !selection_.regions_file) {
    return make_error(ErrorCode::kInvalidArgument, "a regions format needs a regions file");
  }
  if (source_count > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "regions, a regions file and genes exclude each other");
  }
  if (selection_.gene_names && selection_.gene_names->empty()) return make_empty_list_error("gene");
  if (!selection_.regions_file) return {};
  const RegionsFormat format = selection_.regions_format
                                   ? FIDELIS_TRY(parse_regions_format(*selection_.regions_format))
                                   : RegionsFormat::kDetected;
  RegionSet::RangesByContig ranges;
  regions_assembly_ = FIDELIS_TRY(
      read_regions_file(*selection_.regions_file, format, [&](const proto::Interval& interval) {
        ++parsed_request_.listed_region_count;
        add_region(interval, ranges);
      }));
  parsed_request_.regions = RegionSet(std::move(ranges));
  return {};
}

Status SelectionResolver::parse_inputs() {
  if (selection_.batch_names && selection_.batch_names->empty()) {
    return make_empty_list_error("batch");
  }
  if (selection_.freeze_name && selection_.freeze_name->empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the freeze name is empty");
  }
  ScanRequest& request = parsed_request_;
  request.sample_names = FIDELIS_TRY(resolve_sample_names(session_, selection_, request));
  request.excludes_samples = selection_.excludes_samples && !request.sample_names.empty();
  if (selection_.batch_names) request.batch_names = *selection_.batch_names;
  request.freeze_name = selection_.freeze_name.value_or("");
  request.includes_all_sites = selection_.includes_all_sites;
  FIDELIS_TRY(parse_rows());
  variant_query_ = FIDELIS_TRY(parse_variants(selection_, variants_assembly_));
  return {};
}

bool SelectionResolver::needs_store_state() const {
  return selection_.ignores_unknown_samples || selection_.gene_names || variant_query_ ||
         !regions_assembly_.is_empty() ||
         (selection_.regions && needs_contig_names(*selection_.regions));
}

Status SelectionResolver::check_stated_assembly(const StatedAssembly& assembly,
                                                const std::string& source) const {
  if (assembly.is_empty()) return {};
  const std::vector<proto::Contig> contigs(state_->contigs().begin(), state_->contigs().end());
  const Status status = check_assembly(
      assembly, contigs, {state_->assembly_names().begin(), state_->assembly_names().end()});
  if (!status) return status.get_error().add_context(source);
  return {};
}

Result<Intervals> SelectionResolver::resolve_intervals(const ScanRequest& request) const {
  if (selection_.regions) {
    if (!needs_contig_names(*selection_.regions)) return parse_regions(*selection_.regions);
    std::vector<std::string> contig_names;
    for (const proto::Contig& contig : state_->contigs()) contig_names.push_back(contig.name());
    return parse_regions(*selection_.regions, contig_names);
  }
  proto::FindGenesRequest message;
  message.set_freeze_name(request.freeze_name);
  message.mutable_names()->Add(selection_.gene_names->begin(), selection_.gene_names->end());
  *message.mutable_query_snapshot() = *request.query_snapshot;
  const auto response = FIDELIS_TRY(session_.call_coordinator<proto::FindGenesResponse>(message));
  return Intervals(response.intervals().begin(), response.intervals().end());
}

Result<ScanRequest> SelectionResolver::resolve_request() {
  ScanRequest request;
  if (needs_store_state()) {
    request = parsed_request_;
    state_ = FIDELIS_TRY(fetch_store_state(session_, request.freeze_name));
    request.query_snapshot = std::make_shared<proto::QuerySnapshot>(
        get_query_snapshot(*state_, /*uses_genes=*/selection_.gene_names.has_value()));
  } else {
    // The plan is the only lookup, so no further call follows.
    request = std::move(parsed_request_);
  }
  FIDELIS_TRY(check_stated_assembly(regions_assembly_, selection_.regions_file.value_or("")));
  if (selection_.regions || selection_.gene_names) {
    const Intervals intervals = FIDELIS_TRY(resolve_intervals(request));
    RegionSet::RangesByContig ranges;
    for (const proto::Interval& interval : intervals) add_region(interval, ranges);
    request.listed_region_count = intervals.size();
    request.regions = RegionSet(std::move(ranges));
  }
  if (selection_.ignores_unknown_samples && !request.sample_names.empty()) {
    FIDELIS_TRY(remove_unknown_samples(session_, request));
  }
  FIDELIS_TRY(check_stated_assembly(variants_assembly_,
                                    selection_.variants_file.value_or("the data frame")));
  if (variant_query_) select_variants(variant_query_, state_->contigs(), request);
  request.contig_order = selection_.contig_order;
  if (!selection_.shard) return request;
  RegionSet other_shard_ranges = FIDELIS_TRY(select_shard(session_, *selection_.shard, request));
  if (variant_query_) variant_query_->other_shard_ranges = std::move(other_shard_ranges);
  return request;
}

bool SelectionResolver::is_outdated_error(const Error& error) const {
  if (!state_) return false;
  if (error.code == ErrorCode::kConflict) return true;
  // A name may have been withdrawn, or committed, since the lookup.
  if (error.code != ErrorCode::kNotFound ||
      (!selection_.ignores_unknown_samples && !parsed_request_.names_samples()))
    return false;
  const auto state = fetch_store_state(session_, parsed_request_.freeze_name);
  return state &&
         state->query_snapshot().content_digest() != state_->query_snapshot().content_digest();
}

Result<ScanRequest> resolve_selection(Session& session, const Selection& selection) {
  SelectionResolver resolver(session, selection);
  FIDELIS_TRY(resolver.parse_inputs());
  return resolver.resolve_request();
}

}  // namespace fidelis

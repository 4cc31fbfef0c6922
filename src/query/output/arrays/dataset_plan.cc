#include "query/output/arrays/dataset_plan.h"

#include <algorithm>
#include <map>
#include <set>

#include "executor/batch_description.h"
#include "executor/catalog_queries.h"
#include "executor/snapshot_token.h"
#include "matrix/known_ploidies.h"
#include "model/info_keys.h"
#include "model/sample_runs.h"
#include "query/plan/renamed_keys.h"

namespace fidelis {
namespace {

/// A chunk returns stored counts only with all remaining samples, on which it depends anyway.
void add_info_dependencies(const View& view, proto::CheckSnapshotRequest& dependencies) {
  const std::vector<ScanBatch>& batches = view.scan->get_snapshot().batches;
  std::set<std::string_view> returned_names;
  for (int index = 0; index < dependencies.batches_size(); ++index) {
    for (const proto::KeyDefinition& key : batches[index].manifest->info_keys()) {
      if (!view.plan.options.includes_info_key(key.name()) || is_recomputed_info_key(key.name()))
        continue;
      dependencies.mutable_batches(index)->add_info_keys(key.name());
      returned_names.insert(key.name());
    }
  }
  for (int index = 0; index < dependencies.batches_size(); ++index) {
    for (const std::string& name : batches[index].manifest->hidden_info_keys()) {
      if (returned_names.contains(name))
        dependencies.mutable_batches(index)->add_hidden_info_keys(name);
    }
  }
}

/// Omits the INFO keys and the contigs that a chunk does not read.
std::shared_ptr<const SnapshotToken> narrow_token(proto::CheckSnapshotRequest dependencies,
                                                  const ScanRequest& request,
                                                  const ViewOptions& options) {
  const auto is_unread = [&](const std::string& name) { return !options.includes_info_key(name); };
  for (proto::BatchDependencies& batch : *dependencies.mutable_batches()) {
    for (auto* const names : {batch.mutable_info_keys(), batch.mutable_hidden_info_keys()})
      names->erase(std::remove_if(names->begin(), names->end(), is_unread), names->end());
  }
  if (request.regions) {
    for (const auto& [contig, ranges] : request.regions->get_contigs()) {
      if (!ranges.empty()) dependencies.add_ploidy_contigs(contig);
    }
  }
  return std::make_shared<SnapshotToken>(std::move(dependencies));
}

/// Whether `options` names an INFO key of Type String, which may hold nearly all of the site bytes.
bool selects_string_info_key(const ScanSnapshot& snapshot, const ViewOptions& options) {
  if (!options.includes_info || !options.info_key_names) return false;
  return std::ranges::any_of(snapshot.batches, [&](const ScanBatch& batch) {
    return std::ranges::any_of(batch.manifest->info_keys(), [&](const proto::KeyDefinition& key) {
      return key.type() == "String" &&
             std::ranges::count(*options.info_key_names, key.name()) > 0 &&
             std::ranges::count(kRequiredInfoKeyNames, key.name()) == 0;
    });
  });
}

Status check_renamed_keys(const View& view, const ViewOptions& options, const DatasetPlan& plan) {
  const ScanSnapshot& snapshot = view.scan->get_snapshot();
  FIDELIS_TRY(fidelis::check_renamed_keys(snapshot, KeyKind::kFormat, options.field_names,
                                          plan.renamed_key_names));
  if (!options.includes_info) return {};
  return fidelis::check_renamed_keys(snapshot, KeyKind::kInfo, options.info_key_names,
                                     plan.renamed_key_names);
}

Result<View> open_exact_view(ScanClient& client, ScanRequest request, const ViewOptions& options,
                             const DatasetPlan& plan) {
  request.snapshot_token = narrow_token(plan.dependencies, request, options);
  request.contig_order = plan.contig_order;
  request.stored_ploidy_batch_names = plan.stored_ploidy_batch_names;
  request.key_versions = plan.key_versions;
  request.private_site_keys = plan.private_site_keys;
  request.variants = plan.variants;
  if (plan.variants || request.includes_all_sites) {
    request.includes_all_sites = true;
    request.known_attempt_ids.emplace();
    for (const proto::BatchDependencies& batch : plan.dependencies.batches())
      request.known_attempt_ids->push_back(batch.attempt_id());
    std::ranges::sort(*request.known_attempt_ids);
  }
  ViewOptions part_options = options;
  part_options.is_dataset_part = true;
  part_options.has_implicit_info_keys = plan.has_implicit_info_keys;
  Result<View> view = plan_view(client, std::move(request), std::move(part_options));
  if (view && !check_renamed_keys(*view, options, plan))
    return Error{ErrorCode::kConflict, "a withdrawal has renamed an INFO or FORMAT key"};
  // Every key of the request was valid for the dataset.
  if (view.has_code(ErrorCode::kInvalidArgument)) {
    return make_error(ErrorCode::kConflict, "selected data has been withdrawn: {}",
                      view.get_error().message);
  }
  if (!view) return view;
  // An empty `batch_names` also selects later batches.
  if (std::ssize(view->scan->get_snapshot().batches) != plan.dependencies.batches_size())
    return Error{ErrorCode::kConflict, "a batch has been committed since the dataset was opened"};
  // A chunk's sites may be larger than the dataset's mean because of annotations that it omits.
  std::span<const double> max_site_sizes = plan.stored_site_sizes;
  if (selects_string_info_key(view->scan->get_snapshot(), options)) max_site_sizes = {};
  FIDELIS_TRY(check_view_memory(*view, options, max_site_sizes));
  return view;
}

/// Removes the optional batches that have been withdrawn from `plan`, and returns whether it had
/// any.
Result<bool> remove_withdrawn_batches(Session& session, DatasetPlan& plan) {
  std::set<uint64_t> withdrawn_ids = plan.optional_attempt_ids;
  for (const proto::BatchSummary& batch : FIDELIS_TRY(list_batches(session)))
    withdrawn_ids.erase(batch.attempt_id());
  for (int index = plan.dependencies.batches_size() - 1; index >= 0; --index) {
    const uint64_t attempt_id = plan.dependencies.batches(index).attempt_id();
    if (!withdrawn_ids.contains(attempt_id)) continue;
    plan.optional_attempt_ids.erase(attempt_id);
    plan.dependencies.mutable_batches()->DeleteSubrange(index, 1);
    plan.stored_site_sizes.erase(plan.stored_site_sizes.begin() + index);
  }
  return !withdrawn_ids.empty();
}

/// Gives the contigs and filters of `view` the indexes of the dataset, whose header also had those
/// of the batches that have been withdrawn.
void restore_header_indexes(const DatasetPlan& plan, View& view) {
  OutputHeader& header = view.plan.header;
  std::map<std::string_view, int32_t> contig_indexes;
  for (const std::string& name : plan.contig_order)
    contig_indexes.emplace(name, static_cast<int32_t>(contig_indexes.size()));
  for (int32_t& index : view.plan.contig_indexes) {
    if (index != kNoKey) index = contig_indexes.at(header.contig_names[index]);
  }
  header.contig_names = plan.contig_order;
  std::map<std::string, int32_t> key_indexes;
  std::erase_if(header.lines, [&](const HeaderLine& line) {
    if (line.get_kind() != "FILTER") return false;
    key_indexes.emplace(line.find_attribute("ID"), line.dictionary_index);
    return true;
  });
  for (const std::string& name : plan.filter_names) {
    const auto [entry, is_new] =
        key_indexes.emplace(name, static_cast<int32_t>(header.key_names.size()));
    if (is_new) header.key_names.push_back(name);
    header.lines.push_back({fmt::format("##FILTER=<ID={}>", name), entry->second});
  }
  view.plan.info_actions.resize(header.key_names.size(), InfoAction::kDrop);
  view.plan.info_dependences.resize(header.key_names.size());
}

}  // namespace

DatasetPlan make_dataset_plan(const View& view) {
  const std::vector<ScanBatch>& batches = view.scan->get_snapshot().batches;
  DatasetPlan plan{.contig_order = view.plan.header.contig_names,
                   .has_implicit_info_keys = !view.plan.options.info_key_names,
                   .variants = view.plan.matrix->variants};
  for (size_t index = 0; index < batches.size(); ++index) {
    const ScanBatch& batch = batches[index];
    // The coordinator compares the ploidies with those of the stored contigs.
    const proto::Manifest& manifest = batch.description->get_manifest();
    proto::BatchDependencies& dependencies =
        add_batch_dependency(manifest.attempt_id(), manifest.batch_name(), plan.dependencies);
    *dependencies.mutable_sample_runs() = encode_sample_runs(batch.sample_indexes);
    dependencies.set_reads_cells(true);
    plan.key_versions[manifest.batch_name()] = {batch.withdrawn_sample_count,
                                                batch.has_unerased_samples};
    if (batch.private_site_keys)
      plan.private_site_keys[manifest.batch_name()] = batch.private_site_keys;
    if (!batch.sample_indexes.empty() && view.plan.genotype_key_index != kNoKey &&
        (batches.size() > 1 || view.plan.matrix->has_block_lengths()))
      dependencies.set_is_fully_phased(manifest.is_fully_phased());
    if (batches.size() == 1) continue;
    if (batch.withdrawn_sample_count == 0)
      plan.stored_ploidy_batch_names.push_back(manifest.batch_name());
    if (!view.plan.matrix->batches[index].assumption || batch.sample_indexes.empty()) continue;
    proto::PloidyDependencies& ploidies = *dependencies.mutable_ploidies();
    for (const auto& [contig, ranges] : list_known_ploidies(manifest, manifest.ploidy_zones())) {
      proto::KnownPloidies& known = *ploidies.add_contigs();
      known.set_contig(contig);
      known.set_ranges(ranges);
    }
  }
  add_info_dependencies(view, plan.dependencies);
  plan.renamed_key_names = list_renamed_keys(view.scan->get_snapshot());
  return plan;
}

void add_span_dependencies(const ScanSnapshot& snapshot, const RowBlock& block, DatasetPlan& plan) {
  for (int index = 0; index < plan.dependencies.batches_size(); ++index) {
    const ScanBatch& batch = snapshot.batches[index];
    proto::BatchDependencies& dependencies = *plan.dependencies.mutable_batches(index);
    const auto field_id = find_field_id(*batch.manifest, "LEN");
    if (!field_id || batch.ignores_block_lengths || !dependencies.ignores_spans()) continue;
    const SiteBlock& sites = *block.batches[index].sites;
    const auto has_length = [&](const RecordFormat& format) {
      return std::ranges::count(format, *field_id, &RecordField::field_id) > 0;
    };
    const bool has_formats = sites.format_indexes.size() == sites.get_site_count();
    if (has_formats && std::ranges::none_of(sites.formats, has_length)) continue;
    dependencies.set_ignores_spans(false);
    dependencies.set_withdrawn_sample_count(batch.withdrawn_sample_count);
  }
}

void find_optional_batches(const ScanSnapshot& snapshot, const std::vector<bool>& has_records,
                           DatasetPlan& plan) {
  // One batch's definition of a key decides how the values of the others are returned.
  std::map<std::string_view, std::set<std::pair<std::string_view, std::string_view>>> definitions;
  for (const ScanBatch& batch : snapshot.batches) {
    for (const proto::KeyDefinition& key : batch.manifest->info_keys())
      definitions[key.name()].emplace(key.number(), key.type());
  }
  for (int index = 0; index < plan.dependencies.batches_size(); ++index) {
    const proto::BatchDependencies& batch = plan.dependencies.batches(index);
    if (!has_records[index] && batch.sample_runs().empty() && batch.hidden_info_keys().empty() &&
        std::ranges::all_of(batch.info_keys(),
                            [&](const std::string& name) { return definitions[name].size() == 1; }))
      plan.optional_attempt_ids.insert(batch.attempt_id());
  }
}

Result<View> open_dataset_view(ScanClient& client, ScanRequest request, const ViewOptions& options,
                               const DatasetPlan& plan) {
  if (plan.optional_attempt_ids.empty())
    return open_exact_view(client, std::move(request), options, plan);
  Result<View> view = open_exact_view(client, request, options, plan);
  DatasetPlan remaining_plan = plan;
  ViewOptions merged_options = options;
  merged_options.merges_sites = true;
  while (view.has_code(ErrorCode::kConflict) &&
         FIDELIS_TRY(remove_withdrawn_batches(client.get_session(), remaining_plan))) {
    view = open_exact_view(client, request, merged_options, remaining_plan);
    if (view) restore_header_indexes(plan, *view);
  }
  return view;
}

}  // namespace fidelis

#include "query/output/view/view_plan.h"

#include <algorithm>
#include <unordered_map>

#include "executor/batch_description.h"
#include "model/info_keys.h"
#include "query/rows/header_merger.h"
#include "query/selection/shard_selection.h"

namespace fidelis {
namespace {

/// Omits the thousands of contig lines that an earlier batch has too, which would add nothing.
std::string format_batch_header(const ScanSnapshot& snapshot, const ScanBatch& batch) {
  const auto get_contigs = [](const ScanBatch& other) { return &other.description->get_contigs(); };
  const bool is_first =
      !snapshot.contigs.empty() &&
      &*std::ranges::find(snapshot.batches, get_contigs(batch), get_contigs) == &batch;
  return is_first ? batch.description->format_header_text() : batch.manifest->header_text();
}

BatchMapping map_batch(const ScanSnapshot& snapshot, const ScanBatch& batch,
                       const ViewOptions& options, HeaderMerger& merger) {
  const proto::Manifest& manifest = *batch.manifest;
  BatchMapping mapping{.key_indexes = merger.add_header(format_batch_header(snapshot, batch)),
                       .depth_field_id = find_field_id(manifest, "DP"),
                       .min_depth_field_id = find_field_id(manifest, kMinDepthFieldName),
                       .quality_field_id = find_field_id(manifest, "GQ"),
                       .sample_count = static_cast<uint32_t>(batch.sample_indexes.size())};
  for (const proto::KeyDefinition& key : manifest.format_keys()) {
    mapping.fields.push_back({kNoColumn, merger.find_key_index(key.name()),
                              get_format_dependence(key, manifest, snapshot)});
  }
  for (uint32_t column_index = 0; column_index < batch.field_ids.size(); ++column_index) {
    const FieldId field_id = batch.field_ids[column_index];
    if (options.includes_field(manifest.format_keys(field_id).name())) {
      mapping.fields[field_id].column_index = column_index;
    }
  }
  return mapping;
}

SiteMode choose_site_mode(const ScanSnapshot& snapshot, const ViewOptions& options) {
  if (snapshot.batches.size() > 1 || options.changes_stored_rows()) return SiteMode::kMerged;
  if (snapshot.batches.empty()) return SiteMode::kUnchanged;
  const ScanBatch& batch = snapshot.batches[0];
  if (converts_local_genotypes(*batch.manifest, options)) return SiteMode::kMerged;
  if (!options.includes_info) return SiteMode::kUnchanged;
  const bool has_counts =
      std::ranges::any_of(batch.manifest->info_keys(), [&](const proto::KeyDefinition& key) {
        return std::ranges::count(kComputedInfoKeyNames, key.name()) > 0 &&
               options.includes_info_key(key.name());
      });
  return batch.reads_stored_counts || !has_counts ? SiteMode::kUnchanged : SiteMode::kSubset;
}

/// `name` satisfies is_recomputed_info_key().
InfoAction get_count_action(std::string_view name) {
  if (name == "AC") return InfoAction::kAlleleCounts;
  return name == "AN" ? InfoAction::kAlleleNumber : InfoAction::kAlleleFrequencies;
}

InfoAction choose_info_action(const HeaderLine& line, const ViewPlan& plan) {
  const std::string_view name = line.find_attribute("ID");
  if (std::ranges::count(kRequiredInfoKeyNames, name) > 0) return InfoAction::kCopy;
  if (!plan.options.includes_info_key(name)) return InfoAction::kDrop;
  if (plan.site_mode == SiteMode::kUnchanged) return InfoAction::kCopy;
  if (is_recomputed_info_key(name)) return get_count_action(name);
  // The N_UNLISTED of an ingested export describes the samples of that export.
  if (std::ranges::count(kComputedInfoKeyNames, name) > 0) return InfoAction::kDrop;
  return plan.site_mode == SiteMode::kSubset ? InfoAction::kCopy : InfoAction::kCopyIfAgreed;
}

/// Gives each recomputed key a definition of the type that is written for it.
void define_computed_keys(ViewPlan& plan, HeaderMerger& merger) {
  const bool is_merged = plan.site_mode == SiteMode::kMerged;
  const auto define_key = [&](std::string_view name, std::string_view number, std::string_view type,
                              std::string_view description) {
    if (!plan.options.includes_info_key(name)) return kNoKey;
    const HeaderLine* const line = merger.find_line("INFO", name);
    const bool is_required = is_merged || (line != nullptr && line->find_attribute("Type") != type);
    return is_required ? merger.define_info_key(name, number, type, description) : kNoKey;
  };
  plan.allele_counts_key_index =
      define_key("AC", "A", "Integer", "Count of each ALT allele in the selected samples");
  plan.allele_number_key_index =
      define_key("AN", "1", "Integer", "Number of called alleles in the selected samples");
  plan.allele_frequencies_key_index =
      define_key("AF", "A", "Float", "Frequency of each ALT allele in the selected samples");
  if (!is_merged) return;
  plan.unlisted_count_key_index = define_key(
      "N_UNLISTED", "1", "Integer",
      "Number of selected samples that are missing because their batch lacks this record");
}

/// Finds the keys that rows across batches treat specially.
void map_merged_keys(ViewPlan& plan, const ScanSnapshot& snapshot, const HeaderMerger& merger) {
  const auto find_returned_field = [&](const std::string& name) {
    const bool is_returned =
        plan.options.includes_field(name) && merger.find_line("FORMAT", name) != nullptr;
    return is_returned ? merger.find_key_index(name) : kNoKey;
  };
  plan.genotype_key_index = find_returned_field("GT");
  plan.dosage_key_index = find_returned_field("DS");
  plan.depth_key_index = find_returned_field("DP");
  plan.quality_key_index = find_returned_field("GQ");
  plan.end_key_index = merger.find_key_index("END");
  plan.info_dependences.resize(plan.header.key_names.size());
  for (const ScanBatch& batch : snapshot.batches) {
    for (const proto::KeyDefinition& key : batch.manifest->info_keys()) {
      const AlleleDependence dependence = get_info_dependence(key);
      if (dependence == AlleleDependence::kNone) continue;
      if (const int32_t index = merger.find_key_index(key.name()); index != kNoKey) {
        plan.info_dependences[index] = dependence;
      }
    }
  }
}

/// Chooses the INFO actions, and removes the definitions of keys that no record will have.
void select_header_keys(ViewPlan& plan) {
  plan.info_actions.resize(plan.header.key_names.size(), InfoAction::kDrop);
  std::erase_if(plan.header.lines, [&](const HeaderLine& line) {
    if (line.get_kind() == "FORMAT") return !plan.options.includes_field(line.find_attribute("ID"));
    if (line.get_kind() != "INFO" || line.dictionary_index == kNoKey ||
        line.dictionary_index == plan.unlisted_count_key_index) {
      return false;
    }
    InfoAction action = choose_info_action(line, plan);
    if (action >= InfoAction::kAlleleCounts && !plan.counts_alleles) action = InfoAction::kDrop;
    plan.info_actions[line.dictionary_index] = action;
    return action == InfoAction::kDrop;
  });
}

std::vector<NamedCountKey> list_named_count_keys(const ViewPlan& plan) {
  std::vector<NamedCountKey> keys;
  if (plan.site_mode == SiteMode::kMerged || !plan.options.info_key_names) return keys;
  if (plan.options.has_implicit_info_keys) return keys;
  for (const HeaderLine& line : plan.header.lines) {
    if (line.get_kind() != "INFO" || line.dictionary_index == kNoKey) continue;
    const std::string_view name = line.find_attribute("ID");
    if (!is_recomputed_info_key(name)) continue;
    keys.push_back({line.dictionary_index, get_count_action(name),
                    line.find_attribute("Type") == (name == "AF" ? "Float" : "Integer")});
  }
  return keys;
}

void order_samples(ViewPlan& plan, const ScanSnapshot& snapshot,
                   const std::vector<std::string>& requested_names) {
  std::vector<std::string>& names = plan.header.sample_names;
  for (const ScanBatch& batch : snapshot.batches) {
    for (const std::string_view name : batch.sample_names) names.emplace_back(name);
  }
  // Output without a header loads no names, and needs only their number.
  names.resize(plan.sample_count);
  if (requested_names.empty()) return;
  std::unordered_map<std::string_view, uint32_t> sample_indexes;
  for (uint32_t index = 0; index < names.size(); ++index) sample_indexes[names[index]] = index;
  std::vector<std::string> ordered_names;
  for (const std::string& name : requested_names) {
    // A batch filter may leave out a requested sample.
    const auto found = sample_indexes.find(name);
    if (found == sample_indexes.end()) continue;
    plan.sample_order.push_back(found->second);
    ordered_names.push_back(name);
  }
  FIDELIS_CHECK(ordered_names.size() == names.size());
  names = std::move(ordered_names);
  if (std::ranges::is_sorted(plan.sample_order)) plan.sample_order.clear();
}

void mark_phase_prefixes(ViewPlan& plan, const ScanSnapshot& snapshot) {
  const auto has_prefixes = [](const ScanBatch& batch) {
    return batch.manifest->has_phase_prefixes();
  };
  if (std::ranges::none_of(snapshot.batches, has_prefixes)) return;
  std::vector<bool> flags;
  for (const ScanBatch& batch : snapshot.batches)
    flags.insert(flags.end(), batch.sample_indexes.size(), has_prefixes(batch));
  plan.header.has_phase_prefixes = flags;
  for (size_t index = 0; index < plan.sample_order.size(); ++index)
    plan.header.has_phase_prefixes[index] = flags[plan.sample_order[index]];
}

void build_header(ViewPlan& plan, const ScanSnapshot& snapshot, const HeaderMerger& merger) {
  std::vector<std::string> contig_order;
  contig_order.reserve(snapshot.contigs.size());
  for (const proto::Contig& contig : snapshot.contigs) contig_order.push_back(contig.name());
  plan.header = merger.build_header(contig_order);
  for (HeaderLine& line : parse_header_lines(format_shard_header(plan.matrix->shard))) {
    // A batch may have been ingested from a shard.
    std::erase_if(plan.header.lines,
                  [&](const HeaderLine& stored) { return stored.get_kind() == line.get_kind(); });
    plan.header.lines.push_back(std::move(line));
  }
  size_t next_index = 0;
  for (const std::string& name : contig_order) {
    const std::vector<std::string>& defined_names = plan.header.contig_names;
    const bool is_defined = next_index < defined_names.size() && defined_names[next_index] == name;
    plan.contig_indexes.push_back(is_defined ? static_cast<int32_t>(next_index++) : kNoKey);
  }
}

}  // namespace

Status ViewPlan::check_contig_index(uint32_t snapshot_index) const {
  if (contig_indexes[snapshot_index] != kNoKey) return {};
  return make_error(ErrorCode::kCorruption, "no batch header defines contig_index={}",
                    snapshot_index);
}

bool converts_local_genotypes(const proto::Manifest& manifest, const ViewOptions& options) {
  if (!find_field_id(manifest, "LGT")) return false;
  if (options.field_names) return options.includes_field(kGenotypeFieldName);
  return options.returns_arrays && find_field_id(manifest, kGenotypeFieldName);
}

ViewPlan make_view_plan(const ScanSnapshot& snapshot, std::shared_ptr<const MatrixPlan> matrix,
                        const ViewOptions& options, const std::vector<std::string>& sample_names) {
  ViewPlan plan{.options = options,
                .matrix = std::move(matrix),
                .site_mode = choose_site_mode(snapshot, options)};
  HeaderMerger merger;
  uint32_t max_sample_count = 0;
  for (const ScanBatch& batch : snapshot.batches) {
    plan.batches.push_back(map_batch(snapshot, batch, options, merger));
    plan.sample_count += plan.batches.back().sample_count;
    max_sample_count = std::max(max_sample_count, plan.batches.back().sample_count);
  }
  // Adjacent batches that lack a row share one run of up to this many cells.
  constexpr uint32_t kSharedRunSampleCount = 4096;
  plan.missing_cells = std::make_shared<MissingCells>(
      plan.has_short_runs()
          ? plan.sample_count
          : std::max(max_sample_count, std::min(plan.sample_count, kSharedRunSampleCount)));
  const bool reads_genotypes =
      options.reads_genotypes() &&
      std::ranges::any_of(plan.matrix->batches, [](const BatchRules& batch) {
        return batch.schema.fields.has_genotypes();
      });
  if (reads_genotypes && plan.site_mode == SiteMode::kMerged &&
      merger.find_line("FORMAT", "GT") == nullptr) {
    // All batches have LGT instead, from which these rows get their GT.
    merger.add_header("##FORMAT=<ID=GT,Number=1,Type=String,Description=\"Genotype\",IDX=1>\n");
  }
  plan.counts_alleles = reads_genotypes && plan.site_mode != SiteMode::kUnchanged &&
                        std::ranges::any_of(kComputedInfoKeyNames, [&](std::string_view name) {
                          return options.includes_info_key(name);
                        });
  if (plan.counts_alleles) define_computed_keys(plan, merger);
  build_header(plan, snapshot, merger);
  select_header_keys(plan);
  plan.named_count_keys = list_named_count_keys(plan);
  plan.recounts_batch = snapshot.batches.size() == 1 &&
                        snapshot.batches[0].withdrawn_sample_count > 0 &&
                        snapshot.batches[0].selects_remaining_samples();
  if (plan.site_mode != SiteMode::kUnchanged || plan.recounts_batch)
    plan.header.rounded_info_key_index = merger.find_key_index("AF");
  if (plan.site_mode == SiteMode::kMerged) map_merged_keys(plan, snapshot, merger);
  if (!options.field_names || !options.field_names->empty()) {
    order_samples(plan, snapshot, sample_names);
    mark_phase_prefixes(plan, snapshot);
  }
  return plan;
}

}  // namespace fidelis

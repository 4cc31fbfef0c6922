#include "query/view/view_plan.h"

#include <algorithm>
#include <unordered_map>

#include "query/view/header_merger.h"

namespace fidelis {
namespace {

AlleleDependence get_allele_dependence(std::string_view name, std::string_view number) {
  if (name == "GT") return AlleleDependence::kGenotype;
  if (name == "LAA") return AlleleDependence::kAlleleIndexes;
  if (number == "A") return AlleleDependence::kPerAlternate;
  if (number == "R") return AlleleDependence::kPerAllele;
  return number == "G" ? AlleleDependence::kPerGenotype : AlleleDependence::kNone;
}

BatchMapping map_batch(const ScanBatch& batch, const ViewOptions& options, HeaderMerger& merger) {
  BatchMapping mapping{.key_indexes = merger.add_header(batch.manifest->header_text()),
                       .fields = std::vector<FieldMapping>(batch.manifest->format_keys_size()),
                       .sample_count = static_cast<uint32_t>(batch.sample_indexes.size())};
  for (uint32_t column_index = 0; column_index < batch.field_ids.size(); ++column_index) {
    const FieldId field_id = batch.field_ids[column_index];
    const proto::KeyDefinition& key = batch.manifest->format_keys(field_id);
    if (key.name() == "GT") mapping.genotype_column_index = column_index;
    if (!options.includes_field(key.name())) continue;
    mapping.fields[field_id] = {column_index, merger.find_key_index(key.name()),
                                get_allele_dependence(key.name(), key.number())};
  }
  return mapping;
}

SiteMode choose_site_mode(const ScanSnapshot& snapshot, const ViewOptions& options) {
  if (snapshot.batches.size() > 1) return SiteMode::kMerged;
  if (snapshot.batches.empty() || !options.includes_info) return SiteMode::kUnchanged;
  const ScanBatch& batch = snapshot.batches[0];
  const bool is_whole = batch.selects_all_samples() && !batch.has_unerased_samples;
  const bool has_counts =
      std::ranges::any_of(batch.manifest->info_keys(), [](const proto::KeyDefinition& key) {
        return key.name() == "AC" || key.name() == "AN" || key.name() == "AF";
      });
  return is_whole || !has_counts ? SiteMode::kUnchanged : SiteMode::kSubset;
}

InfoAction choose_info_action(const HeaderLine& line, const ViewPlan& plan,
                              const ScanSnapshot& snapshot) {
  const std::string_view name = line.find_attribute("ID");
  if (name == "END" || name == "SVLEN" || name == "SVTYPE") return InfoAction::kCopy;
  if (!plan.options.includes_info) return InfoAction::kDrop;
  if (plan.site_mode == SiteMode::kUnchanged) return InfoAction::kCopy;
  if (name == "AC") return InfoAction::kAlleleCounts;
  if (name == "AN") return InfoAction::kAlleleNumber;
  if (plan.site_mode == SiteMode::kSubset) {
    // The stored AF would reveal the genotype of a withdrawn sample by subtraction.
    const bool is_stale = name == "AF" && snapshot.batches[0].has_unerased_samples;
    return is_stale ? InfoAction::kAlleleFrequencies : InfoAction::kCopy;
  }
  const std::string_view type = line.find_attribute("Type");
  if (type == "Integer" || type == "Float" || name == "AF") return InfoAction::kDrop;
  const bool is_per_allele =
      get_allele_dependence({}, line.find_attribute("Number")) != AlleleDependence::kNone;
  return is_per_allele ? InfoAction::kCopyIfSameAlleles : InfoAction::kCopyIfAgreed;
}

/// Gives each recomputed key a definition of the type that is written for it.
void define_computed_keys(ViewPlan& plan, const ScanSnapshot& snapshot, HeaderMerger& merger) {
  const bool is_merged = plan.site_mode == SiteMode::kMerged;
  const auto define_key = [&](std::string_view name, std::string_view number, std::string_view type,
                              std::string_view description) {
    const HeaderLine* const line = merger.find_line("INFO", name);
    const bool is_required = is_merged || (line != nullptr && line->find_attribute("Type") != type);
    return is_required ? merger.define_info_key(name, number, type, description) : kNoKey;
  };
  plan.allele_counts_key_index =
      define_key("AC", "A", "Integer", "Count of each ALT allele in the selected samples");
  plan.allele_number_key_index =
      define_key("AN", "1", "Integer", "Number of called alleles in the selected samples");
  if (is_merged) {
    plan.unlisted_count_key_index = define_key(
        "N_UNLISTED", "1", "Integer", "Number of selected samples whose batch lacks this record");
  } else if (snapshot.batches[0].has_unerased_samples) {
    define_key("AF", "A", "Float", "Frequency of each ALT allele in the selected samples");
  }
}

/// Chooses the INFO actions, and removes the definitions of keys that no record will have.
void select_header_keys(ViewPlan& plan, const ScanSnapshot& snapshot) {
  plan.info_actions.resize(plan.header.key_names.size(), InfoAction::kDrop);
  std::erase_if(plan.header.lines, [&](const HeaderLine& line) {
    if (line.get_kind() == "FORMAT") return !plan.options.includes_field(line.find_attribute("ID"));
    if (line.get_kind() != "INFO" || line.dictionary_index == kNoKey ||
        line.dictionary_index == plan.unlisted_count_key_index) {
      return false;
    }
    InfoAction action = choose_info_action(line, plan, snapshot);
    if (action >= InfoAction::kAlleleCounts && !plan.counts_alleles) action = InfoAction::kDrop;
    plan.info_actions[line.dictionary_index] = action;
    return action == InfoAction::kDrop;
  });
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

void build_header(ViewPlan& plan, const ScanSnapshot& snapshot, const HeaderMerger& merger) {
  std::vector<std::string> contig_order;
  contig_order.reserve(snapshot.contigs.size());
  for (const proto::Contig& contig : snapshot.contigs) contig_order.push_back(contig.name());
  plan.header = merger.build_header(contig_order);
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

ViewPlan make_view_plan(const ScanSnapshot& snapshot, const ViewOptions& options,
                        const std::vector<std::string>& sample_names) {
  ViewPlan plan{.options = options, .site_mode = choose_site_mode(snapshot, options)};
  HeaderMerger merger;
  bool reads_genotypes = false;
  uint32_t max_sample_count = 0;
  for (const ScanBatch& batch : snapshot.batches) {
    plan.batches.push_back(map_batch(batch, options, merger));
    plan.sample_count += plan.batches.back().sample_count;
    max_sample_count = std::max(max_sample_count, plan.batches.back().sample_count);
    reads_genotypes |= plan.batches.back().genotype_column_index != kNoColumn;
  }
  plan.missing_cells = std::make_shared<MissingCells>(max_sample_count);
  plan.counts_alleles =
      reads_genotypes && options.includes_info && plan.site_mode != SiteMode::kUnchanged;
  if (plan.counts_alleles) define_computed_keys(plan, snapshot, merger);
  build_header(plan, snapshot, merger);
  select_header_keys(plan, snapshot);
  if (!options.field_names || !options.field_names->empty()) {
    order_samples(plan, snapshot, sample_names);
  }
  return plan;
}

}  // namespace fidelis

#include "matrix/split_chromosome.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "matrix/ploidy_zones.h"
#include "model/profile_version.h"

namespace fidelis {
namespace {

/// The records of one batch on one contig.
struct ContigRecords {
  SplitChromosome::Part part;
  std::string normal_form;
  /// For X, whether its first or its last record may be in a pseudoautosomal region.
  bool may_be_pseudoautosomal = false;
  bool has_unknown_borders = false;
};

/// Returns the normal form of each name that may share its bases with another one. It takes the
/// numbers for PLINK's codes, unless a contig shows that there are more autosomes.
std::map<std::string_view, std::string> list_shared_names(
    std::span<const proto::Manifest* const> manifests, std::span<const proto::Contig> contigs) {
  std::set<std::string_view> names;
  ContigNaming naming;
  const auto add_contig = [&](const proto::Contig& contig) {
    if (contig.name().size() > kMaxChromosomeNameSize) return;
    names.insert(contig.name());
    naming.add_contig(contig.name(), contig.length());
  };
  std::ranges::for_each(contigs, add_contig);
  std::ranges::for_each(manifests.back()->contigs(), add_contig);
  const auto normalize_name = [&](std::string_view name) {
    return (naming.has_more_autosomes() ? naming : ContigNaming()).normalize_name(name);
  };
  std::map<std::string, std::vector<std::string_view>> names_by_chromosome;
  for (const std::string_view name : names) {
    const std::string form = normalize_name(name);
    // chrM and MT can be different sequences.
    if (form != "m")
      names_by_chromosome[is_pseudoautosomal_contig(form) ? "x" : form].push_back(name);
  }
  std::map<std::string_view, std::string> forms;
  for (const auto& [chromosome, spellings] : names_by_chromosome) {
    if (spellings.size() == 1) continue;
    for (const std::string_view name : spellings) forms[name] = normalize_name(name);
  }
  return forms;
}

bool share_bases(const ContigRecords& first, const ContigRecords& second) {
  if (first.part.manifest == second.part.manifest || first.part.contig == second.part.contig)
    return false;
  if (first.normal_form == second.normal_form) return true;
  return first.may_be_pseudoautosomal && second.may_be_pseudoautosomal &&
         !(first.normal_form.starts_with("par") && second.normal_form.starts_with("par"));
}

}  // namespace

std::string SplitChromosome::describe_parts() const {
  return fmt::format(
      "batch \"{}\" has records on contig \"{}\" that batch \"{}\" would have on contig \"{}\"",
      second.manifest->batch_name(), second.contig, first.manifest->batch_name(), first.contig);
}

bool SplitChromosome::has_accepted_autosome(std::span<const proto::Contig> contigs) const {
  const auto is_number = [](const Part& part) {
    return ContigNaming::may_be_code(normalize_contig_name(part.contig));
  };
  return is_number(first) != is_number(second) && !ContigNaming(contigs).has_known_length() &&
         std::max(first.manifest->profile_version(), second.manifest->profile_version()) >=
             kCheckedCodesProfileVersion;
}

bool has_autosome_beside_letter(std::span<const proto::Manifest* const> manifests) {
  return std::ranges::any_of(manifests, [](const proto::Manifest* manifest) {
    const ContigNaming naming(manifest->contigs());
    const std::set<std::string_view> used_names = list_contigs_with_records(*manifest);
    const auto is_autosome = [&](const proto::Contig& contig) {
      return contig.length() != 0 && used_names.contains(contig.name()) &&
             ContigNaming::may_be_code(naming.normalize_name(contig.name()));
    };
    return std::ranges::any_of(manifest->contigs(), is_autosome) &&
           !CodeUsage(*manifest).sex_chromosome.empty();
  });
}

std::optional<SplitChromosome> find_split_chromosome(
    std::span<const proto::Manifest* const> manifests, std::span<const proto::Contig> contigs,
    const std::function<bool(const SplitChromosome&)>& is_selected) {
  if (manifests.size() < 2) return std::nullopt;
  const std::map<std::string_view, std::string> forms = list_shared_names(manifests, contigs);
  if (forms.empty()) return std::nullopt;
  // Another batch's header may have the length of X.
  std::map<std::string_view, uint64_t> lengths;
  for (const proto::Contig& contig : contigs) {
    if (forms.contains(contig.name())) lengths[contig.name()] = contig.length();
  }
  const bool has_more_autosomes = has_autosome_beside_letter(manifests);
  const bool is_human = ContigNaming(contigs).has_known_length() ||
                        ContigNaming(manifests.back()->contigs()).has_known_length();
  std::map<std::string, std::vector<ContigRecords>> records_by_chromosome;
  for (const proto::Manifest* manifest : manifests) {
    const CodeUsage usage(*manifest);
    const bool has_codes =
        is_human || (!has_more_autosomes && (!usage.code.empty() || !usage.ambiguous_code.empty()));
    std::map<std::string_view, ContigRecords> batch_records;
    for (const proto::SiteGroup& group : manifest->site_groups()) {
      for (const proto::SiteSpan& span : group.spans()) {
        const proto::Contig& contig = manifest->contigs().at(static_cast<int>(span.contig_index()));
        const auto form = forms.find(contig.name());
        if (form == forms.end()) continue;
        // The number is an autosome in this batch.
        if (!has_codes && form->second != normalize_contig_name(contig.name())) continue;
        ContigRecords& records =
            batch_records
                .try_emplace(contig.name(), ContigRecords{{manifest, contig.name()}, form->second})
                .first->second;
        const auto stored = lengths.find(contig.name());
        const PloidyZones zones(
            form->second, std::max(contig.length(), stored == lengths.end() ? 0 : stored->second));
        records.has_unknown_borders = zones.has_unknown_borders();
        records.may_be_pseudoautosomal |= is_pseudoautosomal_contig(form->second) ||
                                          zones.may_be_pseudoautosomal(span.first_position()) ||
                                          zones.may_be_pseudoautosomal(span.last_position());
      }
    }
    // Where the borders are unknown, a batch with pseudoautosomal contigs has none of their bases
    // on X.
    const bool separates_regions = std::ranges::any_of(batch_records, [](const auto& entry) {
      return is_pseudoautosomal_contig(entry.second.normal_form);
    });
    for (auto& [name, records] : batch_records) {
      const std::string& form = records.normal_form;
      if (separates_regions && records.has_unknown_borders) records.may_be_pseudoautosomal = false;
      std::vector<ContigRecords>& others =
          records_by_chromosome[is_pseudoautosomal_contig(form) ? "x" : form];
      for (const ContigRecords& other : others) {
        const SplitChromosome split{other.part, records.part};
        if (share_bases(other, records) && is_selected(split)) return split;
      }
      // One batch stands for all that have the same records, so the search stays linear.
      const auto is_equal = [&](const ContigRecords& other) {
        return other.part.contig == name &&
               other.may_be_pseudoautosomal == records.may_be_pseudoautosomal;
      };
      if (std::ranges::none_of(others, is_equal)) others.push_back(records);
    }
  }
  return std::nullopt;
}

}  // namespace fidelis

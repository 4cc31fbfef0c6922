#include "catalog/batch_compatibility.h"

#include <algorithm>
#include <map>
#include <optional>
#include <unordered_map>

#include "codec/site_chunk.h"
#include "matrix/reference_conflict.h"
#include "matrix/split_chromosome.h"
#include "model/annotation_assembly.h"
#include "model/contig_name.h"
#include "model/name_index.h"

namespace fidelis {
namespace {

Status check_key_types(std::string_view column,
                       const google::protobuf::RepeatedPtrField<proto::KeyDefinition>& keys,
                       const std::vector<proto::KeyDefinition>& stored_keys) {
  const auto keys_by_name = index_by_name(stored_keys);
  for (const proto::KeyDefinition& key : keys) {
    const auto stored = keys_by_name.find(key.name());
    if (stored != keys_by_name.end() && stored->second->type() != key.type()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} key {} has Type={}, but earlier batches have Type={}", column,
                        key.name(), key.type(), stored->second->type());
    }
  }
  return {};
}

Status check_contigs(const proto::Manifest& manifest,
                     const std::vector<proto::Contig>& stored_contigs) {
  std::unordered_map<std::string_view, uint64_t> lengths;
  std::unordered_map<std::string, std::string_view> names_by_normal_form;
  const ContigNaming stored_naming(stored_contigs);
  const ContigNaming naming(manifest.contigs());
  const bool has_more_autosomes = naming.has_more_autosomes() || stored_naming.has_more_autosomes();
  const auto normalize_name = [&](const ContigNaming& own_naming, const std::string& name) {
    return has_more_autosomes ? normalize_contig_name(name) : own_naming.normalize_name(name);
  };
  for (const proto::Contig& contig : stored_contigs) {
    lengths.emplace(contig.name(), contig.length());
    names_by_normal_form.emplace(normalize_name(stored_naming, contig.name()), contig.name());
  }
  const std::set<std::string_view> used_names = list_contigs_with_records(manifest);
  // Records on it beside those on its letter show that a stored number is no code.
  const auto is_shown_autosome = [&](std::string_view name) {
    const auto own = std::ranges::find(manifest.contigs(), name, &proto::Contig::name);
    return used_names.contains(name) && own->length() != 0 && own->length() == lengths.at(name) &&
           ContigNaming::may_be_code(naming.normalize_name(name)) &&
           !stored_naming.confirms_codes() && has_autosome_beside_letter(std::array{&manifest});
  };
  for (const proto::Contig& contig : manifest.contigs()) {
    if (const auto length = lengths.find(contig.name()); length != lengths.end()) {
      if (contig.length() == 0 || length->second == 0 || contig.length() == length->second)
        continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "contig \"{}\" has length={}, but earlier batches have length={}; is it "
                        "another reference assembly?",
                        contig.name(), contig.length(), length->second);
    }
    const auto alias = names_by_normal_form.find(normalize_name(naming, contig.name()));
    // A header may declare both spellings, if its records have the store's.
    if (alias != names_by_normal_form.end() && !is_shown_autosome(alias->second) &&
        (used_names.contains(contig.name()) ||
         std::ranges::count(manifest.contigs(), alias->second, &proto::Contig::name) == 0)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "contig \"{}\" is named \"{}\" in earlier batches; rename it with "
                        "`bcftools annotate --rename-chrs`",
                        contig.name(), alias->second);
    }
  }
  return {};
}

/// Records on a letter such as Y would turn the store's 23 into an autosome, and the reverse. The
/// last of `manifests` is compared with the others, which have `contigs`.
Status check_contig_codes(std::span<const proto::Manifest* const> manifests,
                          std::span<const proto::Contig> contigs,
                          const ManifestPredicate& is_compared) {
  const CodeUsage usage(*manifests.back());
  const auto has_one_naming = [](const CodeUsage& batch_usage) {
    return batch_usage.code.empty() != batch_usage.sex_chromosome.empty();
  };
  if (!has_one_naming(usage) || ContigNaming(manifests.back()->contigs()).has_more_autosomes() ||
      ContigNaming(contigs).has_more_autosomes() || has_autosome_beside_letter(manifests))
    return {};
  for (const proto::Manifest* stored : manifests.first(manifests.size() - 1)) {
    if (!is_compared(*stored)) continue;
    const CodeUsage other(*stored);
    if (!has_one_naming(other) || usage.code.empty() == other.code.empty()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "contig \"{}{}\" and contig \"{}{}\" of batch \"{}\" mix PLINK's codes and "
                      "letters; rename the former with `bcftools annotate --rename-chrs`",
                      usage.code, usage.sex_chromosome, other.code, other.sex_chromosome,
                      stored->batch_name());
  }
  return {};
}

/// The arguments are those of check_contig_codes().
Status check_pseudoautosomal_contigs(std::span<const proto::Manifest* const> manifests,
                                     std::span<const proto::Contig> contigs,
                                     const ManifestPredicate& is_compared) {
  const std::optional<SplitChromosome> split =
      find_split_chromosome(manifests, contigs, [&](const SplitChromosome& found) {
        return found.second.manifest == manifests.back() && is_compared(*found.first.manifest);
      });
  if (!split) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}, so a variant of both would have two rows; use the stored batch's contig, "
                    "as with `plink2 --merge-par` or `--split-par`. If X has no pseudoautosomal "
                    "records, declare its length in the header",
                    split->describe_parts());
}

/// Compares the REF alleles of two batches.
class ReferenceComparison {
 public:
  ReferenceComparison(const proto::Manifest& own, const proto::Manifest& other,
                      const SiteChunkLoader& load_chunk)
      : own_(own), other_(other), load_chunk_(load_chunk) {}

  Status compare_batches() const {
    for (int own_index = 0; own_index < own_.site_groups_size(); ++own_index) {
      std::optional<SiteChunk> own_chunk;
      for (int other_index = 0; other_index < other_.site_groups_size(); ++other_index) {
        if (!do_groups_overlap(own_.site_groups(own_index), other_.site_groups(other_index))) {
          continue;
        }
        if (!own_chunk) own_chunk = FIDELIS_TRY(open_chunk(own_, own_index));
        FIDELIS_TRY(compare_chunks(*own_chunk, FIDELIS_TRY(open_chunk(other_, other_index))));
      }
    }
    return {};
  }

 private:
  struct SiteChunk {
    Result<SiteBlock> decode_page(uint32_t page_index) const {
      return reader->decode_page(page_index, {kSiteAlleles}, fragments);
    }

    std::shared_ptr<const SiteChunkReader> reader;
    ChunkFragments fragments;
  };

  Result<SiteChunk> open_chunk(const proto::Manifest& manifest, int site_group_index) const {
    const Buffer chunk = FIDELIS_TRY(load_chunk_(manifest.attempt_id(), site_group_index));
    return SiteChunk{FIDELIS_TRY(SiteChunkReader::open_index(chunk)), ChunkFragments(chunk)};
  }

  bool do_pages_overlap(const SitePage& own, const SitePage& other) const {
    return own.first_position <= other.last_position && other.first_position <= own.last_position &&
           own_.contigs(static_cast<int>(own.contig_index)).name() ==
               other_.contigs(static_cast<int>(other.contig_index)).name();
  }

  bool do_groups_overlap(const proto::SiteGroup& own, const proto::SiteGroup& other) const {
    const auto get_extent = [](const proto::SiteSpan& span) {
      return SitePage{.contig_index = span.contig_index(),
                      .first_position = span.first_position(),
                      .last_position = span.last_position()};
    };
    for (const proto::SiteSpan& own_span : own.spans()) {
      for (const proto::SiteSpan& other_span : other.spans()) {
        if (do_pages_overlap(get_extent(own_span), get_extent(other_span))) return true;
      }
    }
    return false;
  }

  Status compare_chunks(const SiteChunk& own, const SiteChunk& other) const {
    const std::vector<SitePage>& own_pages = own.reader->get_pages();
    const std::vector<SitePage>& other_pages = other.reader->get_pages();
    for (uint32_t own_index = 0; own_index < own_pages.size(); ++own_index) {
      const SitePage& page = own_pages[own_index];
      for (uint32_t other_index = 0; other_index < other_pages.size(); ++other_index) {
        if (!do_pages_overlap(page, other_pages[other_index])) continue;
        const SiteBlock own_sites = FIDELIS_TRY(own.decode_page(own_index));
        const SiteBlock other_sites = FIDELIS_TRY(other.decode_page(other_index));
        const auto conflict = find_reference_conflict(own_sites, other_sites);
        if (!conflict) continue;
        return make_error(ErrorCode::kFailedPrecondition,
                          "{}:{} has REF={:.60}, but earlier batches have REF={:.60}",
                          own_.contigs(static_cast<int>(page.contig_index)).name(),
                          conflict->position + 1, conflict->own_reference,
                          conflict->other_reference);
      }
    }
    return {};
  }

  const proto::Manifest& own_;
  const proto::Manifest& other_;
  const SiteChunkLoader& load_chunk_;
};

}  // namespace

Status check_definitions(const proto::Manifest& manifest, const std::vector<proto::Contig>& contigs,
                         const std::vector<proto::KeyDefinition>& format_keys,
                         const std::vector<proto::KeyDefinition>& info_keys) {
  FIDELIS_TRY(check_contigs(manifest, contigs));
  FIDELIS_TRY(check_key_types("FORMAT", manifest.format_keys(), format_keys));
  return check_key_types("INFO", manifest.info_keys(), info_keys);
}

Status check_contig_spellings(const proto::Manifest& manifest) {
  if (const std::string_view name = CodeUsage(manifest).ambiguous_code; !name.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "contig \"{}\" may be PLINK's code or an autosome, because the header also "
                      "declares a sex chromosome without records; rename the contig with `bcftools "
                      "annotate --rename-chrs`, or declare an autosome's length",
                      name);
  }
  const ContigNaming naming(manifest.contigs());
  const std::set<std::string> assemblies = find_header_assemblies(manifest.header_text());
  std::unordered_map<std::string, std::string_view> names_by_normal_form;
  for (const std::string_view name : list_contigs_with_records(manifest)) {
    if (!assemblies.empty() && ContigNaming::may_be_code(naming.normalize_name(name)) &&
        naming.has_more_autosomes()) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "contig \"{}\" is PLINK's code in {}, which the header names, but an "
          "autosome by the header's contig numbers or lengths; rename the contig with "
          "`bcftools annotate --rename-chrs`, or correct the header",
          name, *assemblies.begin());
    }
    const auto [entry, is_new] = names_by_normal_form.emplace(naming.normalize_name(name), name);
    // chrM and MT can be different sequences.
    if (is_new || entry->first == "m") continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "contigs \"{}\" and \"{}\" are one chromosome, and both have records; rename "
                      "one with `bcftools annotate --rename-chrs`",
                      entry->second, name);
  }
  return {};
}

Status compare_contig_names(const proto::Manifest& manifest,
                            std::vector<const proto::Manifest*> stored,
                            std::span<const proto::Contig> contigs,
                            const ManifestPredicate& is_compared) {
  stored.push_back(&manifest);
  FIDELIS_TRY(check_contig_codes(stored, contigs, is_compared));
  return check_pseudoautosomal_contigs(stored, contigs, is_compared);
}

Status compare_contig_names(const proto::Manifest& manifest, const proto::Manifest& earlier,
                            std::span<const proto::Manifest* const> other_batches) {
  // First, because find_split_chromosome() lets one batch stand for the later ones like it.
  std::vector<const proto::Manifest*> stored = {&earlier};
  stored.insert(stored.end(), other_batches.begin(), other_batches.end());
  std::map<std::string_view, const proto::Contig*> contigs_by_name;
  for (const proto::Manifest* batch : stored) {
    for (const proto::Contig& contig : batch->contigs()) {
      const proto::Contig*& known = contigs_by_name[contig.name()];
      if (known == nullptr || known->length() == 0) known = &contig;
    }
  }
  std::vector<proto::Contig> contigs;
  for (const auto& [name, contig] : contigs_by_name) contigs.push_back(*contig);
  return compare_contig_names(manifest, std::move(stored), contigs,
                              [&](const proto::Manifest& other) { return &other == &earlier; });
}

Status compare_manifests(const proto::Manifest& manifest, const proto::Manifest& earlier) {
  const std::vector<proto::Contig> contigs(earlier.contigs().begin(), earlier.contigs().end());
  FIDELIS_TRY(check_definitions(manifest, contigs,
                                {earlier.format_keys().begin(), earlier.format_keys().end()},
                                {earlier.info_keys().begin(), earlier.info_keys().end()}));
  return check_batch_assembly(manifest, contigs, find_header_assemblies(earlier.header_text()));
}

Status compare_stored_batches(const proto::Manifest& manifest, const proto::Manifest& earlier,
                              const SiteChunkLoader& load_chunk) {
  FIDELIS_TRY(compare_manifests(manifest, earlier));
  return ReferenceComparison(manifest, earlier, load_chunk).compare_batches();
}

}  // namespace fidelis

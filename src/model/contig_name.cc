#include "model/contig_name.h"

#include <algorithm>
#include <charconv>
#include <locale>
#include <unordered_map>
#include <utility>

#include "model/assembly_lengths.h"
#include "model/refseq_chromosomes.h"

namespace fidelis {
namespace {

constexpr uint64_t kFirstCode = 23;
constexpr std::string_view kCodedNames[] = {"x", "y", "xy", "m"};
constexpr uint64_t kLastCode = kFirstCode + std::size(kCodedNames) - 1;
/// PLINK writes the last position + 1 as a length. These bound that of Y, of XY with only PAR1, and
/// of MT. XY with PAR2 is longer than kMaxAutosomeLength.
constexpr uint64_t kMaxCodedLengths[] = {UINT64_MAX, 62'500'000, 3'000'000, 1'000'000};
constexpr uint64_t kMaxAutosomeLength = 150'000'000;
constexpr uint64_t kPseudoautosomalCode = 25;
/// Genotyping arrays also assign XY to the X-transposed region, at 88 to 94 Mb.
constexpr uint64_t kMinTransposedLength = 80'000'000;
/// Autosomes are numbered by their size, so that 23 of this length need a genome of over 3 Gb.
constexpr uint64_t kMinCodedXLength = 130'000'000;
/// The last variant of a human chr1.
constexpr uint64_t kMinHumanFirstLength = 240'000'000;
constexpr uint64_t kMaxHumanFirstLength = 249'250'622;

/// Returns 0 unless `text` is a number.
uint64_t parse_number(std::string_view text) {
  uint64_t number = 0;
  return std::from_chars(text.begin(), text.end(), number).ptr == text.end() ? number : 0;
}

bool is_sex_chromosome(std::string_view normal_form) {
  return normal_form == "x" || normal_form == "y" || normal_form == "z" || normal_form == "w";
}

std::string decode_name(std::string_view normal_form) {
  if (!ContigNaming::may_be_code(normal_form)) return std::string(normal_form);
  return std::string(kCodedNames[parse_number(normal_form) - kFirstCode]);
}

}  // namespace

std::string normalize_contig_name(std::string_view name) {
  std::string form(name);
  for (char& character : form) character = std::tolower(character, std::locale::classic());
  if (form.starts_with("nc_")) {
    const uint64_t number = parse_number(std::string_view(form).substr(3, form.find('.') - 3));
    // The rCRS, and the mitochondrion of hg19.
    if (number == 12920 || number == 1807) return "m";
    if (number >= 1 && number <= 24) return decode_name(std::to_string(number));
  }
  if (form.starts_with("chr")) form.erase(0, 3);
  if (form.size() == 2 && form[0] == '0' && parse_number(form) != 0) form.erase(0, 1);
  return form == "mt" ? "m" : form;
}

bool is_pseudoautosomal_contig(std::string_view normal_form) {
  return normal_form == "xy" || normal_form == "par1" || normal_form == "par2";
}

bool ContigNaming::may_be_code(std::string_view normal_form) {
  const uint64_t number = normal_form.size() == 2 ? parse_number(normal_form) : 0;
  return number >= kFirstCode && number <= kLastCode;
}

void ContigNaming::add_contig(std::string_view name, uint64_t length) {
  if (name.size() > kMaxChromosomeNameSize) return;
  const std::string form = normalize_contig_name(name);
  const uint64_t number = parse_number(form);
  has_named_sex_chromosome_ |= is_sex_chromosome(form);
  has_known_length_ |= !find_length_assembly(form, length).empty();
  has_more_autosomes_ |= number > kLastCode;
  const bool is_mitochondrial =
      number == kLastCode && length != 0 && length <= kMaxCodedLengths[kLastCode - kFirstCode];
  has_mitochondrial_length_ |= is_mitochondrial;
  // A header of placeholders may have the true length of MT.
  if (number >= 1 && number <= kLastCode && length != 0 && !is_mitochondrial) {
    if (first_length_ == 0) {
      first_length_ = length;
      first_number_ = number;
    }
    has_repeated_length_ |= number != first_number_ && length == first_length_;
    has_unequal_lengths_ |= length != first_length_;
  }
  if (number >= 1 && number < kFirstCode)
    autosome_lengths_[number - 1] = std::max(autosome_lengths_[number - 1], length);
  if (!may_be_code(form)) return;
  const bool has_autosome_length = length > kMaxCodedLengths[number - kFirstCode];
  if (number == kPseudoautosomalCode) {
    has_long_pseudoautosomal_code_ |= has_autosome_length && length < kMinTransposedLength;
  } else {
    has_autosome_length_ |= has_autosome_length && length < kMaxAutosomeLength;
  }
  has_x_length_ |= number == kFirstCode && !find_length_assembly("x", length).empty();
  has_long_first_code_ |= number == kFirstCode && length >= kMinCodedXLength;
}

bool ContigNaming::has_other_species_lengths() const {
  // PLINK's lengths end at a contig's last variant. That is unlikely to lie between these two
  // bounds on every human autosome.
  constexpr uint64_t kMinLength = 5'000'000;
  constexpr uint64_t kMinLongestHumanLength = 100'000'000;
  // Above those of chr21 and chr22 in all human assemblies.
  constexpr uint64_t kMaxShortestHumanLength = 55'000'000;
  const auto [shortest, longest] = std::ranges::minmax(autosome_lengths_);
  // Equal lengths are placeholders.
  if (has_known_length_ || has_x_length_ || shortest < kMinLength || shortest == longest)
    return false;
  return longest < kMinLongestHumanLength ||
         std::ranges::max(std::span(autosome_lengths_).last(2)) > kMaxShortestHumanLength;
}

bool ContigNaming::has_more_autosomes() const {
  if (has_more_autosomes_) return true;
  return !has_placeholder_lengths() && (has_autosome_length_ || has_other_species_lengths() ||
                                        (has_long_pseudoautosomal_code_ && !confirms_codes()));
}

bool ContigNaming::confirms_codes() const {
  if (has_placeholder_lengths()) return has_known_length_ || has_x_length_;
  return has_known_length_ || has_long_first_code_ || has_mitochondrial_length_ ||
         (autosome_lengths_[0] >= kMinHumanFirstLength &&
          autosome_lengths_[0] <= kMaxHumanFirstLength);
}

std::string ContigNaming::normalize_name(std::string_view name) const {
  std::string form = normalize_contig_name(name);
  if (!may_be_code(form)) return form;
  const bool is_code = has_x_length_ || (!has_more_autosomes() &&
                                         (!has_named_sex_chromosome_ || has_known_length_ ||
                                          (has_mitochondrial_length_ && decode_name(form) == "m")));
  return is_code ? decode_name(form) : form;
}

std::shared_ptr<const proto::Manifest> add_store_autosomes(
    std::shared_ptr<const proto::Manifest> manifest, std::span<const proto::Contig> store_contigs) {
  const ContigNaming naming(manifest->contigs());
  if (naming.has_more_autosomes()) return manifest;
  const auto may_be_code = [](std::string_view name) {
    return ContigNaming::may_be_code(normalize_contig_name(name));
  };
  if (std::ranges::none_of(manifest->contigs(), may_be_code, &proto::Contig::name)) return manifest;
  const ContigNaming store_naming(store_contigs);
  const bool adds_letters = !store_naming.has_more_autosomes();
  const auto is_misread = [&](std::string_view name) {
    return ContigNaming::may_be_code(store_naming.normalize_name(name)) &&
           !ContigNaming::may_be_code(naming.normalize_name(name));
  };
  if (adds_letters && std::ranges::none_of(manifest->contigs(), is_misread, &proto::Contig::name))
    return manifest;
  auto extended = std::make_shared<proto::Manifest>(*manifest);
  auto& contigs = *extended->mutable_contigs();
  for (const proto::Contig& contig : store_contigs) {
    const std::string form = normalize_contig_name(contig.name());
    if (adds_letters ? !is_sex_chromosome(form) : parse_number(form) == 0) continue;
    const auto own = std::ranges::find(contigs, contig.name(), &proto::Contig::name);
    (own == contigs.end() ? *contigs.Add() : *own) = contig;
  }
  return extended;
}

std::set<std::string_view> list_contigs_with_records(const proto::Manifest& manifest) {
  std::set<std::string_view> names;
  for (const proto::SiteGroup& group : manifest.site_groups()) {
    for (const proto::SiteSpan& span : group.spans()) {
      if (std::cmp_less(span.contig_index(), manifest.contigs_size()))
        names.insert(manifest.contigs(static_cast<int>(span.contig_index())).name());
    }
  }
  return names;
}

CodeUsage::CodeUsage(const proto::Manifest& manifest) {
  const ContigNaming naming(manifest.contigs());
  const std::set<std::string_view> used_names = list_contigs_with_records(manifest);
  for (const proto::Contig& contig : manifest.contigs()) {
    if (!used_names.contains(contig.name())) continue;
    const std::string form = normalize_contig_name(contig.name());
    if (is_sex_chromosome(form)) sex_chromosome = contig.name();
    if (!ContigNaming::may_be_code(form)) continue;
    if (naming.normalize_name(contig.name()) != form) {
      // A mitochondrion is known by its length, and decides nothing about 23 and 24.
      if (decode_name(form) != "m") code = contig.name();
    } else if (contig.length() == 0 && !naming.has_more_autosomes()) {
      ambiguous_code = contig.name();
    }
  }
  if (!sex_chromosome.empty()) ambiguous_code = {};
}

std::set<std::string> list_unused_spellings(std::span<const proto::Contig> contigs,
                                            std::span<const proto::Manifest* const> manifests) {
  const ContigNaming naming(contigs);
  std::unordered_map<std::string, std::vector<std::string_view>> spellings;
  for (const proto::Contig& contig : contigs)
    spellings[naming.normalize_name(contig.name())].push_back(contig.name());
  // chrM and MT can be different sequences.
  std::erase_if(spellings,
                [](const auto& entry) { return entry.second.size() == 1 || entry.first == "m"; });
  const bool has_codes =
      !naming.has_more_autosomes() &&
      std::ranges::any_of(contigs,
                          [&](const proto::Contig& contig) {
                            return ContigNaming::may_be_code(normalize_contig_name(contig.name()));
                          }) &&
      std::ranges::any_of(manifests, [](const proto::Manifest* manifest) {
        return !CodeUsage(*manifest).code.empty();
      });
  if (spellings.empty() && !has_codes) return {};
  std::set<std::string_view> used_names;
  for (const proto::Manifest* manifest : manifests)
    used_names.merge(list_contigs_with_records(*manifest));
  const auto is_used = [&](std::string_view name) { return used_names.contains(name); };
  std::set<std::string> unused_names;
  for (const proto::Contig& contig : contigs) {
    if (has_codes && is_sex_chromosome(normalize_contig_name(contig.name())) &&
        !is_used(contig.name()))
      unused_names.insert(contig.name());
  }
  for (const auto& [form, names] : spellings) {
    if (std::ranges::none_of(names, is_used)) continue;
    for (const std::string_view name : names) {
      if (!is_used(name)) unused_names.emplace(name);
    }
  }
  return unused_names;
}

std::span<const proto::Contig* const> ContigFinder::get_contigs(
    std::string_view normal_form) const {
  const auto found = contigs_.find(normal_form);
  return found == contigs_.end() ? std::span<const proto::Contig* const>() : found->second;
}

std::span<const proto::Contig* const> ContigFinder::find_spellings(std::string_view name) const {
  std::string form = normalize_contig_name(name);
  // pandas writes a numeric column with missing values as floats.
  if (form.ends_with(".0") && !contigs_.contains(form)) form.resize(form.size() - 2);
  if (!contigs_.contains(form) && !naming_.has_more_autosomes()) form = decode_name(form);
  if (!contigs_.contains(form) && (form == "par1" || form == "par2")) form = "xy";
  if (!contigs_.contains(form) && form == "xy") form = "x";
  const std::span<const proto::Contig* const> contigs = get_contigs(form);
  // An accession also states the assembly.
  const std::optional<Chromosome> chromosome = find_refseq_chromosome(name);
  if (!chromosome || contigs.empty() || contigs[0]->name() == name) return contigs;
  const uint64_t length = contigs[0]->length();
  const bool is_same_sequence = length == 0 || length == chromosome->length ||
                                (form != "m" && find_length_assembly(form, length).empty());
  return contigs.first(is_same_sequence ? contigs.size() : 0);
}

std::string ContigFinder::find_name(std::string_view name) const {
  const std::span<const proto::Contig* const> contigs = find_spellings(name);
  if (contigs.empty()) return "";
  return std::ranges::count(contigs, name, &proto::Contig::name) != 0 ? std::string(name)
                                                                      : contigs[0]->name();
}

std::vector<const proto::Contig*> ContigFinder::list_contigs(std::string_view name) const {
  const std::span<const proto::Contig* const> spellings = find_spellings(name);
  std::vector<const proto::Contig*> contigs(spellings.begin(), spellings.end());
  const std::string form = naming_.normalize_name(name);
  if (form == "m") {
    // chrM and MT can be different sequences.
    const std::string own_name = find_name(name);
    std::erase_if(contigs, [&](const proto::Contig* contig) { return contig->name() != own_name; });
  }
  // `name` may be a code that selects X, or an accession of another assembly's X that does not.
  const bool selects_x = spellings.empty() ? form == "x" && get_contigs("x").empty()
                                           : naming_.normalize_name(spellings[0]->name()) == "x";
  if (!selects_x) return contigs;
  for (const std::string_view part : {"xy", "par1", "par2"})
    std::ranges::copy(get_contigs(part), std::back_inserter(contigs));
  return contigs;
}

std::vector<std::string> ContigFinder::list_variant_contigs(std::string_view name) const {
  std::vector<std::string> names = {find_name(name)};
  const std::string form = naming_.normalize_name(names[0]);
  std::erase(names, "");
  for (const proto::Contig* contig : list_contigs(is_pseudoautosomal_contig(form) ? "X" : name)) {
    if (std::ranges::count(names, contig->name()) == 0) names.push_back(contig->name());
  }
  return names;
}

}  // namespace fidelis

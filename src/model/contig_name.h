#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "proto/manifest.pb.h"

/// Decides which names are one contig (docs/reference/querying.md).
namespace fidelis {

/// That of "NC_000023.11". Most scaffolds have longer names.
inline constexpr size_t kMaxChromosomeNameSize = 12;

/// Gives the names of a contig one form, such as "17", "x" or "m", whatever their case, "chr"
/// prefix and leading zeros. It also knows the RefSeq accessions of human chromosomes, but not
/// PLINK's codes, whose meaning depends on the other contigs.
std::string normalize_contig_name(std::string_view name);

bool is_pseudoautosomal_contig(std::string_view normal_form);

/// Tells from the contigs of a header or store whether 23 to 26 are PLINK's codes for X, Y, XY and
/// MT, or another species' autosomes.
class ContigNaming {
 public:
  ContigNaming() = default;
  explicit ContigNaming(const std::ranges::range auto& contigs) {
    for (const proto::Contig& contig : contigs) add_contig(contig.name(), contig.length());
  }

  /// `length` is 0 if it is unknown.
  void add_contig(std::string_view name, uint64_t length);

  /// As normalize_contig_name(), with the codes, for one of the added contigs.
  std::string normalize_name(std::string_view name) const;
  /// Whether the contigs show that their species has over 22 autosomes.
  bool has_more_autosomes() const;
  /// Whether a length shows that the codes which normalize_name() reads are not autosomes.
  bool confirms_codes() const;
  /// Whether an autosome or X has its length in a known assembly.
  bool has_known_length() const { return has_known_length_; }

  /// Whether the meaning of a result of normalize_contig_name() depends on the other contigs.
  static bool may_be_code(std::string_view normal_form);

 private:
  /// Whether the numbers 1 to 22 all have lengths, and those cannot be of human chromosomes.
  bool has_other_species_lengths() const;
  /// Whether several of the numbers 1 to 26 have a length, and all have the same one.
  bool has_placeholder_lengths() const { return has_repeated_length_ && !has_unequal_lengths_; }

  /// Whether a number above 26 exists.
  bool has_more_autosomes_ = false;
  /// Whether 24 or 26 is too long for its code, and whether 25 is too long for PAR1.
  bool has_autosome_length_ = false;
  bool has_long_pseudoautosomal_code_ = false;
  /// The first of the numbers 1 to 26 with a length, and how the later ones compare with it.
  uint64_t first_number_ = 0;
  uint64_t first_length_ = 0;
  bool has_repeated_length_ = false;
  bool has_unequal_lengths_ = false;
  /// Of the contigs 1 to 22.
  std::array<uint64_t, 22> autosome_lengths_{};
  bool has_named_sex_chromosome_ = false;
  /// Whether an autosome or X has its length in a known assembly, none of which has over 22
  /// autosomes.
  bool has_known_length_ = false;
  /// Whether 23 has the length of a human chrX, and 26 that of a mitochondrion.
  bool has_x_length_ = false;
  bool has_mitochondrial_length_ = false;
  /// Whether 23 is longer than the 23rd autosome of any species.
  bool has_long_first_code_ = false;
};

/// For a batch of a species with over 22 autosomes, whose own contigs do not show that: returns a
/// copy of `manifest` with the numbered ones of `store_contigs`, or with their sex chromosomes if
/// only those show it. Otherwise returns `manifest`.
std::shared_ptr<const proto::Manifest> add_store_autosomes(
    std::shared_ptr<const proto::Manifest> manifest, std::span<const proto::Contig> store_contigs);

/// The result refers to `manifest`.
std::set<std::string_view> list_contigs_with_records(const proto::Manifest& manifest);

/// How a batch uses the names 23 to 26. The names refer to its manifest.
struct CodeUsage {
  explicit CodeUsage(const proto::Manifest& manifest);

  /// A contig with records that is PLINK's code, or "".
  std::string_view code;
  /// One without a length that is an autosome only by a sex chromosome without records, or "".
  std::string_view ambiguous_code;
  /// X, Y, Z or W, if the batch has records there, or "".
  std::string_view sex_chromosome;
};

/// Returns those of a store's `contigs` that have no records in `manifests`, while another spelling
/// has. bcftools declares both if a file's records and header differ. Beside records on PLINK's
/// codes, that includes the letters of all sex chromosomes.
std::set<std::string> list_unused_spellings(std::span<const proto::Contig> contigs,
                                            std::span<const proto::Manifest* const> manifests);

/// Finds a store's contigs by the names of a query or file. `contigs` must outlive it.
class ContigFinder {
 public:
  explicit ContigFinder(const std::ranges::range auto& contigs) : naming_(contigs) {
    for (const proto::Contig& contig : contigs)
      contigs_[naming_.normalize_name(contig.name())].push_back(&contig);
  }

  /// Returns the store's spelling, or "". That is `name` if the store has it.
  std::string find_name(std::string_view name) const;
  /// Returns every contig that may have records of the chromosome: each spelling that an earlier
  /// release accepted, and for X the pseudoautosomal contigs XY, PAR1 and PAR2.
  std::vector<const proto::Contig*> list_contigs(std::string_view name) const;
  /// Returns find_name(), unless that is "", and then the other contigs that may have a listed
  /// variant of `name`. X and its pseudoautosomal contigs have the same positions.
  std::vector<std::string> list_variant_contigs(std::string_view name) const;

 private:
  std::span<const proto::Contig* const> get_contigs(std::string_view normal_form) const;
  std::span<const proto::Contig* const> find_spellings(std::string_view name) const;

  ContigNaming naming_;
  /// By normal form.
  std::map<std::string, std::vector<const proto::Contig*>, std::less<>> contigs_;
};

}  // namespace fidelis

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/result.h"
#include "matrix/allele.h"

namespace fidelis {

/// In a VariantPattern, any base. At the start of ALT, the first base of REF.
inline constexpr char kUnknownBase = '?';

/// Leaves room for the length of any allele.
inline constexpr uint64_t kMaxVariantPosition = INT64_MAX / 2;

/// One way in which an entry of a variant list may describe a split row.
struct VariantPattern {
  /// Unless it is empty, it replaces the contig and the position.
  std::string_view id;
  std::string_view contig;
  /// Zero-based.
  int64_t position = 0;
  /// An empty one matches any allele.
  std::string_view reference;
  std::string_view alternate;
  /// As in VariantMatch.
  bool is_swapped = false;
  /// It counts only if no other pattern of its entry matches a row.
  bool is_fallback = false;
};

/// Parses CHROM:POS:REF:ALT, also with "-", "_", "/" or ">" between the parts. Any other `text` is
/// an ID. The result refers to `text`.
VariantPattern parse_variant_identifier(std::string_view text);

/// Whether `text` has only A, C, G, T and N, in either case, and is not empty.
bool is_base_sequence(std::string_view text);

/// The entries of --variants or of a variants file, in 32 bytes per pattern besides its text.
class VariantList {
 public:
  struct StoredPattern {
    /// The normalized position, or the hash of the ID.
    int64_t key = 0;
    uint32_t contig_index = 0;
    uint32_t entry_index = 0;
    uint64_t text_offset = 0;
    bool is_swapped = false;
    bool is_fallback = false;
  };
  static constexpr uint32_t kIdContigIndex = UINT32_MAX;

  /// Adds an entry with at least one pattern.
  void add_entry(std::span<const VariantPattern> patterns);
  /// Call it once, after the last entry. `find_store_name` returns "" for an unknown contig.
  void index_patterns(const std::function<std::string(const std::string&)>& find_store_name);

  uint32_t get_entry_count() const { return entry_count_; }
  /// False for a list of only IDs.
  bool has_alleles() const { return has_alleles_; }
  /// Ascending by contig index and key.
  std::span<const StoredPattern> get_patterns() const { return patterns_; }
  std::span<const StoredPattern> get_id_patterns() const;
  /// Returns the store's name, or "" for an unknown contig.
  const std::string& get_store_contig(uint32_t contig_index) const {
    return store_contigs_[contig_index];
  }
  std::optional<uint32_t> find_contig_index(std::string_view store_contig) const;
  Digest compute_digest() const;

  /// These return the candidates for matches_row().
  std::span<const StoredPattern> find_patterns(uint32_t contig_index, int64_t position) const;
  std::span<const StoredPattern> find_id_patterns(std::string_view id) const;
  /// `id` is that of the row's record for a candidate of find_id_patterns(), and otherwise empty.
  bool matches_row(const StoredPattern& pattern, std::string_view id,
                   const NormalizedAllele& allele) const;

  /// Returns the ID, or CHROM:POS:REF:ALT, of the entry's first pattern. Takes linear time.
  std::string describe_entry(uint32_t entry_index) const;

 private:
  VariantPattern read_pattern(const StoredPattern& stored) const;

  uint32_t entry_count_ = 0;
  bool has_alleles_ = false;
  std::vector<StoredPattern> patterns_;
  /// For each pattern its ID, REF and ALT, each followed by a NUL.
  std::string text_;
  /// As the entries spell them, and as the store does.
  std::map<std::string, uint32_t, std::less<>> contig_indexes_;
  std::vector<std::string> store_contigs_;
  std::map<std::string, uint32_t, std::less<>> store_contig_indexes_;
};

}  // namespace fidelis

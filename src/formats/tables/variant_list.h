#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/result.h"
#include "fidelis/data_types.h"
#include "matrix/allele.h"

namespace fidelis {

/// In a VariantPattern, any base. At the start of ALT, the first base of REF.
inline constexpr char kUnknownBase = '?';

/// Leaves room for the length of any allele.
inline constexpr uint64_t kMaxVariantPosition = INT64_MAX / 2;

/// How the rows that a pattern matches count for its entry.
struct PatternFlags {
  /// As in VariantMatch.
  bool is_swapped = false;
  /// It counts only if no other pattern of its entry matches a row.
  bool is_fallback = false;
  /// The ID that an entry such as "1:100:A:G" may also be.
  bool is_id_reading = false;
  /// That ID may be the number of the table's row, so the entry is ambiguous if only it matches.
  bool may_be_row_number = false;
  /// The entry does not state REF, so that it may fit both an insertion and a deletion. A record
  /// with another ID of the same form then does not match.
  bool is_unordered = false;
  /// The entry is ambiguous if it matches several rows.
  bool requires_one_row = false;
  /// The effect allele is REF, as opposed to all of several ALT alleles.
  bool counts_reference = false;
  /// REF and ALT are compared with those of the record, without trimming. After an unknown padding
  /// base, the record must be multiallelic.
  bool has_record_spelling = false;
};

/// One way in which an entry of a variant list may describe a split row.
struct VariantPattern {
  /// Without a contig, the records are found by it. With one, it chooses among the matching rows.
  std::string_view id;
  std::string_view contig;
  /// Zero-based.
  int64_t position = 0;
  /// An empty one matches any allele. The other is then spelled as in the record, without trimming.
  std::string_view reference;
  std::string_view alternate;
  /// END of a symbolic allele, or 0 for any.
  int64_t end = 0;
  PatternFlags flags;
  /// SVLEN of a symbolic allele without its sign, or 0 for any.
  int64_t sv_length = 0;
};

/// A stored record. Its texts must outlive it.
struct RecordAlleles {
  /// Zero-based and half-open.
  PositionRange span;
  std::vector<std::string_view> ids;
  /// As the record spells them, from REF on.
  std::vector<std::string_view> texts;
  /// One for each ALT allele.
  std::vector<NormalizedAllele> alleles;
  /// The SVLEN of each without its sign, or 0. It may be empty if none is symbolic.
  std::vector<int64_t> sv_lengths;
};

/// Ascending by preference, from kFallback on.
enum class MatchKind : uint8_t {
  kIdReading,
  /// A reading with PatternFlags::may_be_row_number.
  kNumberReading,
  /// The alleles fit, but the record has another ID.
  kContradicted,
  kFallback,
  kPrimary,
  /// As kFallback and kPrimary, if the record also has the entry's ID.
  kIdentifiedFallback,
  kIdentified,
};

struct PatternMatch {
  uint32_t entry_index = 0;
  /// Into RecordAlleles::alleles.
  uint32_t allele_index = 0;
  MatchKind kind = MatchKind::kPrimary;
  PatternFlags flags;
  /// Whether the entry names an allele of a record, by its ID or without another allele, and not a
  /// split row.
  bool names_record = false;
};

/// Parses CHROM:POS:REF:ALT, also with "-", "_", "/" or ">" between the parts, and with ":END"
/// after it, as in the IDs of a PGEN. Any other `text` is an ID. The result refers to `text`.
VariantPattern parse_variant_identifier(std::string_view text);

/// Returns the one or two readings of `text`: as for parse_variant_identifier(), and as an ID.
std::vector<VariantPattern> list_identifier_patterns(std::string_view text);

/// Replaces each run of digits by one 0, so that the IDs of one scheme are equal.
std::string make_id_form(std::string_view id);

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
    PatternFlags flags;
  };
  static constexpr uint32_t kIdContigIndex = UINT32_MAX;

  /// Adds an entry with at least one pattern.
  void add_entry(std::span<const VariantPattern> patterns);
  /// Call it after the last entry, and again for another state of the store. `list_store_names`
  /// returns the store's contigs that may have a contig's records. A pattern is repeated for each.
  void index_patterns(
      const std::function<std::vector<std::string>(const std::string&)>& list_store_names);

  uint32_t get_entry_count() const { return entry_count_; }
  uint64_t get_text_size() const { return text_.size(); }
  /// False for a list of only IDs.
  bool has_alleles() const { return has_alleles_; }
  /// Whether some entry can be found only by its ID.
  bool has_plain_ids() const { return has_plain_ids_; }
  /// Whether some pattern has both a position and an ID, or a position and only one allele.
  bool compares_record_ids() const { return compares_record_ids_; }
  /// Ascending by contig index and key.
  std::span<const StoredPattern> get_patterns() const { return patterns_; }
  std::span<const StoredPattern> get_id_patterns() const;
  /// Returns the store's name, or "" for an unknown contig.
  const std::string& get_store_contig(uint32_t contig_index) const {
    return store_contigs_[contig_index];
  }
  std::optional<uint32_t> find_contig_index(std::string_view store_contig) const;
  Digest compute_digest() const;

  /// For a pattern with a position, returns the end of its rows unless that depends on the record.
  std::optional<int64_t> find_pattern_end(const StoredPattern& stored) const;

  /// False only if match_ids() would find nothing.
  bool may_list_ids(std::span<const std::string_view> ids) const;
  /// These append the matches of the patterns with a position, and of those without one.
  void match_position(uint32_t contig_index, const RecordAlleles& record,
                      std::vector<PatternMatch>& matches) const;
  void match_ids(const RecordAlleles& record, std::vector<PatternMatch>& matches) const;

  /// Returns the ID, or CHROM:POS:REF:ALT, of the entry's first pattern. Takes linear time.
  std::string describe_entry(uint32_t entry_index) const;

 private:
  std::span<const StoredPattern> find_patterns(uint32_t contig_index, int64_t key) const;
  VariantPattern read_pattern(const StoredPattern& stored) const;
  /// Returns the patterns to their state before index_patterns().
  void remove_store_contigs();

  uint32_t entry_count_ = 0;
  bool has_alleles_ = false;
  bool has_plain_ids_ = false;
  bool compares_record_ids_ = false;
  std::vector<StoredPattern> patterns_;
  /// For each pattern its ID, REF, ALT, END or END:SVLEN, and the index of its contig in
  /// `contig_indexes_`, each followed by a NUL.
  std::string text_;
  /// As the entries spell them, and as the store does.
  std::map<std::string, uint32_t, std::less<>> contig_indexes_;
  std::vector<std::string> store_contigs_;
  std::map<std::string, uint32_t, std::less<>> store_contig_indexes_;
};

}  // namespace fidelis

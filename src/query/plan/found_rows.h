#pragma once

#include "matrix/variant_matches.h"
#include "query/selection/variant_selection.h"

/// Decides which of the rows that fit a variant list it selects (docs/reference/variants.md).
namespace fidelis {

/// A split row that a pattern matches in some batch.
struct FoundRow {
  auto get_row() const { return std::tuple(contig_index, position, allele_hash); }

  uint32_t entry_index = 0;
  /// Into FoundRows::contigs.
  uint32_t contig_index = 0;
  int64_t position = 0;
  uint64_t allele_hash = 0;
  bool is_swapped = false;
  MatchRole role = MatchRole::kOwn;
  MatchKind kind = MatchKind::kPrimary;
  /// As in PatternFlags.
  bool requires_one_row = false;
  bool counts_reference = false;
  /// Whether the first base of the row is only padding.
  bool is_padded = false;
  /// False only during select_found_rows(), for a weight of another region or shard.
  bool is_selected = true;
  /// Whether the entry counts REF, and a batch has several records at the position of its record.
  /// The scorer may then refuse it.
  bool has_separate_records = false;
  /// Equal for the alleles of one record, or 0 if the entry names a split row.
  uint32_t record_key = 0;
  /// The bases of the row.
  uint32_t length = 0;
  /// How far the row starts after the record.
  uint32_t record_offset = 0;

  auto operator<=>(const FoundRow&) const = default;
};

enum class EntryOutcome : uint8_t { kMissing, kFound, kAmbiguous };

struct FoundRows {
  uint32_t add_contig(const std::string& name);

  std::vector<std::string> contigs;
  std::vector<FoundRow> rows;
  /// By entry.
  std::vector<EntryOutcome> outcomes;

 private:
  std::map<std::string, uint32_t> contig_indexes_;
};

/// Keeps the distinct rows of each entry's best reading that are in the regions and the shard,
/// ascending by entry, and sets the outcomes. An ambiguous entry keeps no row, and is kAmbiguous
/// only if one of its rows would be selected.
void select_found_rows(const VariantQuery& query, FoundRows& found);

VariantMatches make_variant_matches(FoundRows found);

}  // namespace fidelis

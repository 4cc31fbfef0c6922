#include "query/plan/found_rows.h"

#include <algorithm>
#include <set>

#include "base/log.h"

namespace fidelis {
namespace {

using Rows = std::vector<FoundRow>;

bool has_equal_effect(const FoundRow& left, const FoundRow& right) {
  return left.get_row() == right.get_row() && left.is_swapped == right.is_swapped;
}

/// Leaves the rows of the best kind. Returns false if the entry as an ID names other rows, or if
/// only a possible row number matches; then those remain too. `rows` are sorted, and those of one
/// entry.
bool choose_reading(Rows& rows) {
  Rows id_rows;
  Rows contradicted_rows;
  MatchKind best_kind = MatchKind::kFallback;
  for (const FoundRow& row : rows) {
    if (row.kind <= MatchKind::kNumberReading) id_rows.push_back(row);
    if (row.kind == MatchKind::kContradicted) contradicted_rows.push_back(row);
  }
  std::erase_if(rows, [&](const FoundRow& row) {
    return row.kind < MatchKind::kIdentifiedFallback &&
           std::ranges::count(contradicted_rows, row.get_row(), &FoundRow::get_row) != 0;
  });
  for (const FoundRow& row : rows) best_kind = std::max(best_kind, row.kind);
  std::erase_if(rows, [&](const FoundRow& row) { return row.kind != best_kind; });
  const bool has_same_rows = std::ranges::all_of(rows, [&](const FoundRow& row) {
    return std::ranges::any_of(id_rows, std::bind_front(has_equal_effect, row));
  });
  if (id_rows.empty() || (has_same_rows && !rows.empty())) return true;
  rows.insert(rows.end(), id_rows.begin(), id_rows.end());
  return has_same_rows && id_rows[0].kind == MatchKind::kIdReading;
}

/// `rows` are distinct, and those of one entry.
bool is_one_variant(const VariantQuery& query, const Rows& rows) {
  const FoundRow& first = rows[0];
  if (!query.has_weights) {
    return !first.requires_one_row || first.get_row() == rows.back().get_row();
  }
  return rows.size() == 1 || std::ranges::all_of(rows, [&](const FoundRow& row) {
           return row.is_swapped && row.counts_reference &&
                  row.contig_index == first.contig_index &&
                  row.position - row.record_offset == first.position - first.record_offset;
         });
}

/// Equal for the rows of one variant on a contig.
std::pair<int64_t, uint32_t> get_variant(const FoundRow& row) {
  return {row.position - row.record_offset, row.record_key};
}

/// Joins the keys of the records that one entry matches, which are one variant.
class RecordKeys {
 public:
  /// Returns the key that stands for all those joined with `key`.
  uint32_t find_key(uint32_t key) const {
    for (auto parent = parents_.find(key); parent != parents_.end(); parent = parents_.find(key))
      key = parent->second;
    return key;
  }
  /// Returns one of their keys, or 0 if no row has one.
  uint32_t join_keys(const Rows& rows) {
    uint32_t joined_key = 0;
    const bool may_be_refused = std::ranges::any_of(rows, &FoundRow::has_separate_records);
    for (const FoundRow& row : rows) {
      if (may_be_refused && row.get_row() != rows[0].get_row()) continue;
      const uint32_t key = find_key(row.record_key);
      if (key != 0 && joined_key != 0 && key != joined_key)
        parents_[std::min(key, joined_key)] = std::max(key, joined_key);
      joined_key = std::max(key, joined_key);
    }
    return joined_key;
  }

 private:
  std::map<uint32_t, uint32_t> parents_;
};

/// Gives all weights of a variant the FoundRow::is_selected of the one that changes its first base.
/// Adds the entries that this deselects to `boundary_entries`. Leaves the rows sorted.
void select_whole_variants(Rows& rows, std::vector<uint32_t>& boundary_entries) {
  if (std::ranges::all_of(rows, &FoundRow::is_selected)) return;
  const auto get_key = [](const FoundRow& row) {
    return std::pair(row.contig_index, get_variant(row));
  };
  std::ranges::sort(rows, {}, [&](const FoundRow& row) {
    return std::tuple(get_key(row), row.position, row.is_padded);
  });
  const FoundRow* first = nullptr;
  for (FoundRow& row : rows) {
    if (row.record_key == 0) continue;
    if (first == nullptr || get_key(*first) != get_key(row)) first = &row;
    if (row.is_selected && !first->is_selected) boundary_entries.push_back(row.entry_index);
    row.is_selected = first->is_selected;
  }
  // A weight of a split row counts with the variant that has that row.
  std::ranges::sort(rows, {},
                    [](const FoundRow& row) { return std::pair(row.get_row(), ~row.record_key); });
  for (size_t index = 1; index < rows.size(); ++index) {
    FoundRow& row = rows[index];
    const FoundRow& previous = rows[index - 1];
    if (row.record_key != 0 || row.get_row() != previous.get_row()) continue;
    if (row.is_selected && !previous.is_selected) boundary_entries.push_back(row.entry_index);
    row.is_selected = previous.is_selected;
  }
  std::ranges::sort(rows);
}

/// Removes the unselected weights, and refuses those that have the row and the effect allele of
/// one, as a query of both would. Leaves the rows sorted.
void remove_unselected_weights(FoundRows& found) {
  Rows& rows = found.rows;
  if (std::ranges::all_of(rows, &FoundRow::is_selected)) return;
  std::ranges::sort(rows, {}, [](const FoundRow& row) {
    return std::tuple(row.get_row(), row.is_swapped, row.is_selected);
  });
  const FoundRow* unselected = nullptr;
  for (const FoundRow& row : rows) {
    if (!row.is_selected) {
      unselected = &row;
    } else if (unselected != nullptr && has_equal_effect(*unselected, row)) {
      found.outcomes[row.entry_index] = EntryOutcome::kAmbiguous;
    }
  }
  std::erase_if(rows, [&](const FoundRow& row) {
    return !row.is_selected || found.outcomes[row.entry_index] == EntryOutcome::kAmbiguous;
  });
  std::ranges::sort(rows);
}

/// Returns the entries that have the row and the effect allele of another, and are not scored.
/// Reorders `rows`, which are those of one contig.
std::set<uint32_t> find_repeated_entries(std::span<FoundRow> rows) {
  const auto get_effect = [](const FoundRow& row) {
    return std::tuple(row.role == MatchRole::kSibling, row.get_row(), row.is_swapped);
  };
  std::ranges::sort(rows, {}, get_effect);
  std::set<uint32_t> entries;
  for (size_t index = 1; index < rows.size() && rows[index].role != MatchRole::kSibling; ++index) {
    if (get_effect(rows[index - 1]) == get_effect(rows[index]))
      entries.insert({rows[index - 1].entry_index, rows[index].entry_index});
  }
  return entries;
}

/// Gives the rows of one variant the same number at its first position, and kCountedVariantNumber
/// at the others. `rows` are those of one contig.
void add_matches(std::span<FoundRow> rows, std::vector<VariantMatch>& matches) {
  const std::set<uint32_t> repeated_entries = std::ranges::any_of(rows, &FoundRow::record_key)
                                                  ? find_repeated_entries(rows)
                                                  : std::set<uint32_t>();
  // A variant counts with a weight that is scored.
  std::ranges::sort(rows, {}, [&](const FoundRow& row) {
    return std::tuple(get_variant(row), repeated_entries.contains(row.entry_index),
                      row.has_separate_records, row.position, row.is_padded, row.allele_hash,
                      row.entry_index);
  });
  matches.reserve(rows.size());
  const FoundRow* first = nullptr;
  uint16_t number = 0;
  for (const FoundRow& row : rows) {
    if (first == nullptr || get_variant(*first) != get_variant(row)) {
      first = &row;
      number = number % (kCountedVariantNumber - 1) + 1;
    }
    const bool is_counted = row.position == first->position;
    const uint16_t variant_number =
        row.record_key == 0 ? 0 : (is_counted ? number : kCountedVariantNumber);
    matches.push_back(
        {row.position, row.allele_hash, row.entry_index, row.is_swapped, row.role, variant_number});
  }
}

/// Removes the rows outside the regions or the shard. Those of a weight stay together, and only
/// lose FoundRow::is_selected. Returns whether the weight overlaps the regions, but belongs to
/// another.
bool remove_unselected_rows(const VariantQuery& query, std::span<const std::string> contigs,
                            bool is_one_weight, Rows& rows) {
  const auto is_selected = [&](const FoundRow& row, bool partitions_regions) {
    const int64_t first_base = row.position + (row.is_padded ? 1 : 0);
    return query.is_in_shard(contigs[row.contig_index], row.position) &&
           query.overlaps_regions(contigs[row.contig_index],
                                  partitions_regions
                                      ? PositionRange{first_base, first_base + 1}
                                      : PositionRange{row.position, row.position + row.length});
  };
  if (!is_one_weight) {
    std::erase_if(rows, [&](const FoundRow& row) { return !is_selected(row, false); });
    return false;
  }
  // The longest row at the first position covers the others there.
  const FoundRow first = *std::ranges::min_element(rows, {}, [&](const FoundRow& row) {
    return std::tuple(row.position, query.partitions_regions && row.is_padded, ~row.length);
  });
  if (is_selected(first, query.partitions_regions)) return false;
  for (FoundRow& row : rows) row.is_selected = false;
  // No other query has the variants outside the genes, so they count with their selected weights.
  if (!query.partitions_regions &&
      !query.overlaps_regions(contigs[first.contig_index],
                              {first.position, first.position + first.length}))
    rows.clear();
  return is_selected(first, false);
}

}  // namespace

uint32_t FoundRows::add_contig(const std::string& name) {
  const auto [entry, is_new] = contig_indexes_.try_emplace(name, contigs.size());
  if (is_new) contigs.push_back(name);
  return entry->second;
}

void select_found_rows(const VariantQuery& query, FoundRows& found) {
  found.outcomes.assign(query.list.get_entry_count(), EntryOutcome::kMissing);
  std::ranges::sort(found.rows);
  auto output = found.rows.begin();
  std::vector<uint32_t> boundary_entries;
  RecordKeys record_keys;
  Rows rows;
  for (auto start = found.rows.begin(); start != found.rows.end();) {
    const uint32_t entry_index = start->entry_index;
    for (rows.clear(); start != found.rows.end() && start->entry_index == entry_index; ++start)
      rows.push_back(*start);
    const bool has_one_reading = choose_reading(rows);
    if (rows.empty()) continue;
    const Rows matched_rows = query.has_weights ? rows : Rows();
    rows.erase(std::ranges::unique(rows, has_equal_effect).begin(), rows.end());
    const bool is_ambiguous = !has_one_reading || !is_one_variant(query, rows);
    const uint32_t record_key = is_ambiguous ? 0 : record_keys.join_keys(matched_rows);
    if (remove_unselected_rows(query, found.contigs, query.has_weights && !is_ambiguous, rows))
      boundary_entries.push_back(entry_index);
    found.outcomes[entry_index] =
        is_ambiguous && !rows.empty() ? EntryOutcome::kAmbiguous : EntryOutcome::kFound;
    if (is_ambiguous) continue;
    const bool has_separate_records = std::ranges::any_of(rows, &FoundRow::has_separate_records);
    for (FoundRow& row : rows) {
      row.has_separate_records = has_separate_records;
      row.record_key = record_key;
      if (query.has_weights && row.position != rows[0].position) row.role = MatchRole::kShifted;
      *output++ = row;
    }
  }
  found.rows.erase(output, found.rows.end());
  for (FoundRow& row : found.rows) row.record_key = record_keys.find_key(row.record_key);
  select_whole_variants(found.rows, boundary_entries);
  remove_unselected_weights(found);
  std::erase_if(boundary_entries, [&](uint32_t entry_index) {
    return std::ranges::binary_search(found.rows, entry_index, {}, &FoundRow::entry_index);
  });
  std::ranges::sort(boundary_entries);
  boundary_entries.erase(std::ranges::unique(boundary_entries).begin(), boundary_entries.end());
  if (boundary_entries.empty()) return;
  log_warning(
      "{} weights overlap the regions, but the first base that their variant changes is outside, "
      "such as {}; they are scored with the region of that base",
      boundary_entries.size(), query.list.describe_entry(boundary_entries[0]));
}

VariantMatches make_variant_matches(FoundRows found) {
  std::ranges::sort(found.rows, {}, &FoundRow::contig_index);
  VariantMatches::MatchesByContig matches;
  for (uint32_t index = 0; index < found.contigs.size(); ++index) {
    const auto rows = std::ranges::equal_range(found.rows, index, {}, &FoundRow::contig_index);
    if (!rows.empty()) add_matches(rows, matches[found.contigs[index]]);
  }
  std::vector<bool> counts_reference(found.outcomes.size());
  for (const FoundRow& row : std::exchange(found.rows, {}))
    counts_reference[row.entry_index] = row.is_swapped && row.counts_reference;
  VariantMatches result(std::move(matches));
  result.counts_reference = std::move(counts_reference);
  return result;
}

}  // namespace fidelis

#include "query/plan/sibling_alleles.h"

#include <algorithm>
#include <set>

namespace fidelis {
namespace {

/// The records of one stored row, which have the same alleles.
struct StoredRow {
  uint32_t row_index = 0;
  std::vector<NormalizedAllele> alleles;
  std::vector<uint64_t> hashes;
};

std::pair<uint32_t, int64_t> get_locus(const FoundRow* row) {
  return {row->contig_index, row->position};
}

bool shares_batch(const RowBlock& block, const StoredRow& left, const StoredRow& right) {
  return std::ranges::any_of(block.batches, [&](const BatchRows& rows) {
    return rows.site_indexes[left.row_index] != kNoSite &&
           rows.site_indexes[right.row_index] != kNoSite;
  });
}

/// Whether `stored` has one of the `entry_rows` at their first position.
bool is_own_row(std::span<const FoundRow> entry_rows, const StoredRow& stored) {
  return std::ranges::any_of(entry_rows, [&](const FoundRow& row) {
    return row.role == MatchRole::kOwn && std::ranges::count(stored.hashes, row.allele_hash) != 0;
  });
}

/// Whether `stored` has an allele at `position` of the type of one of the `entry_rows` there. As
/// for `bcftools merge -m both`, a SNP and an indel in separate records are separate variants.
bool has_own_type(std::span<const FoundRow> entry_rows, std::span<const StoredRow> stored_rows,
                  int64_t position, const StoredRow& stored) {
  for (const StoredRow& other : stored_rows) {
    for (size_t index = 0; index < other.alleles.size(); ++index) {
      const NormalizedAllele& own = other.alleles[index];
      const auto has_type = [&](const NormalizedAllele& allele) {
        return allele.position == position && allele.kind == own.kind &&
               is_indel(allele) == is_indel(own);
      };
      if (own.position == position && std::ranges::any_of(stored.alleles, has_type) &&
          std::ranges::count(entry_rows, other.hashes[index], &FoundRow::allele_hash) != 0)
        return true;
    }
  }
  return false;
}

/// Whether a batch lists `stored` beside the entry's record.
bool is_separate_row(std::span<const FoundRow> entry_rows, const RowBlock& block,
                     std::span<const StoredRow> stored_rows, const StoredRow& stored) {
  return !is_own_row(entry_rows, stored) &&
         std::ranges::any_of(stored_rows, [&](const StoredRow& other) {
           return is_own_row(entry_rows, other) && shares_batch(block, stored, other);
         });
}

/// `stored_rows` are those with an allele at the position of `entry_rows[0]`.
void find_siblings(std::span<const FoundRow> entry_rows, const RowBlock& block,
                   std::span<const StoredRow> stored_rows, SiblingSearch::Findings& findings) {
  const FoundRow& first = entry_rows[0];
  for (const StoredRow& stored : stored_rows) {
    if (!is_own_row(entry_rows, stored) &&
        !has_own_type(entry_rows, stored_rows, first.position, stored))
      continue;
    const bool is_separate = is_separate_row(entry_rows, block, stored_rows, stored);
    for (size_t index = 0; index < stored.alleles.size(); ++index) {
      const NormalizedAllele& allele = stored.alleles[index];
      if (allele.is_symbolic() || allele.kind == AlleleKind::kUnspecified ||
          allele.position != first.position ||
          std::ranges::count(entry_rows, stored.hashes[index], &FoundRow::allele_hash) != 0) {
        continue;
      }
      FoundRow& row =
          (is_separate ? findings.separate_rows : findings.siblings).emplace_back(first);
      row.allele_hash = stored.hashes[index];
      row.role = MatchRole::kSibling;
      // It must not precede the rows that decide where the variant counts.
      row.is_padded = true;
    }
  }
}

/// Whether a record without an own row has the allele of `shifted`, or a sibling of it. Its copies
/// could not be subtracted from those of REF. `stored_rows` have an allele at that position.
bool has_detached_allele(std::span<const FoundRow> entry_rows, const FoundRow& shifted,
                         const RowBlock& block, std::span<const StoredRow> stored_rows) {
  return std::ranges::any_of(stored_rows, [&](const StoredRow& stored) {
    if (is_own_row(entry_rows, stored)) return false;
    return std::ranges::count(stored.hashes, shifted.allele_hash) != 0 ||
           (has_own_type(entry_rows, stored_rows, shifted.position, stored) &&
            !is_separate_row(entry_rows, block, stored_rows, stored));
  });
}

}  // namespace

bool is_indel(const NormalizedAllele& allele) {
  return allele.kind != AlleleKind::kUnspecified &&
         allele.reference.size() != allele.alternate.size();
}

SiblingSearch::SiblingSearch(FoundRows& found) : found_(found) {
  for (const FoundRow& row : found.rows) {
    if (row.is_swapped && row.counts_reference) rows_.push_back(&row);
  }
  std::ranges::sort(rows_, {}, get_locus);
}

RegionSet SiblingSearch::list_positions() const {
  RegionSet::RangesByContig ranges;
  for (const FoundRow* row : rows_)
    ranges[found_.contigs[row->contig_index]].push_back({row->position, row->position + 1});
  return RegionSet(std::move(ranges));
}

SiblingSearch::Findings SiblingSearch::search_block(const std::string& contig,
                                                    const RowBlock& block,
                                                    std::span<const RecordSchema> schemas) const {
  const auto contig_index =
      static_cast<uint32_t>(std::ranges::find(found_.contigs, contig) - found_.contigs.begin());
  const auto find_rows = [&](int64_t position) {
    return std::ranges::equal_range(rows_, std::pair(contig_index, position), {}, get_locus);
  };
  const auto get_entry_rows = [&](const FoundRow* row) -> std::span<const FoundRow> {
    return std::ranges::equal_range(found_.rows, row->entry_index, {}, &FoundRow::entry_index);
  };
  std::map<int64_t, std::vector<StoredRow>> rows_by_position;
  for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
    if (block.is_private_row(row_index)) continue;
    for (size_t index = 0; index < block.batches.size(); ++index) {
      const BatchRows& rows = block.batches[index];
      if (rows.site_indexes[row_index] == kNoSite) continue;
      const Record record{*rows.sites, rows.site_indexes[row_index], schemas[index]};
      StoredRow stored{row_index};
      record.normalize_alleles(stored.alleles);
      std::set<int64_t> positions;
      for (const NormalizedAllele& allele : stored.alleles) {
        stored.hashes.push_back(allele.compute_hash());
        if (block.owns_position(allele.position)) positions.insert(allele.position);
      }
      for (const int64_t position : positions) rows_by_position[position].push_back(stored);
      break;
    }
  }
  Findings findings;
  for (const auto& [position, stored_rows] : rows_by_position) {
    for (const FoundRow* row : find_rows(position)) {
      const std::span<const FoundRow> entry_rows = get_entry_rows(row);
      if (row == entry_rows.data()) find_siblings(entry_rows, block, stored_rows, findings);
      if (row->role == MatchRole::kShifted &&
          has_detached_allele(entry_rows, *row, block, stored_rows))
        findings.ambiguous_entries.push_back(row->entry_index);
    }
  }
  return findings;
}

void SiblingSearch::add_findings(const Findings& findings) {
  std::ranges::copy(findings.siblings, std::back_inserter(findings_.siblings));
  std::ranges::copy(findings.separate_rows, std::back_inserter(findings_.separate_rows));
  std::ranges::copy(findings.ambiguous_entries, std::back_inserter(findings_.ambiguous_entries));
}

void SiblingSearch::finish_search() {
  rows_.clear();
  std::vector<FoundRow>& siblings = findings_.siblings;
  std::ranges::sort(siblings);
  siblings.erase(std::ranges::unique(siblings).begin(), siblings.end());
  std::ranges::sort(findings_.separate_rows);
  std::ranges::set_difference(siblings, findings_.separate_rows, std::back_inserter(found_.rows));
  std::ranges::sort(findings_.ambiguous_entries);
  const auto is_ambiguous = [&](const FoundRow& row) {
    return std::ranges::binary_search(findings_.ambiguous_entries, row.entry_index);
  };
  // A weight that repeats a row of those is refused too, as it is if they are in another region.
  const auto get_effect = [](const FoundRow& row) {
    return std::pair(row.get_row(), row.is_swapped);
  };
  std::set<decltype(get_effect(FoundRow()))> effects;
  for (const FoundRow& row : found_.rows) {
    if (row.role != MatchRole::kSibling && is_ambiguous(row)) effects.insert(get_effect(row));
  }
  for (const FoundRow& row : found_.rows) {
    if (row.role != MatchRole::kSibling && effects.contains(get_effect(row)))
      found_.outcomes[row.entry_index] = EntryOutcome::kAmbiguous;
  }
  std::erase_if(found_.rows, [&](const FoundRow& row) {
    return found_.outcomes[row.entry_index] == EntryOutcome::kAmbiguous;
  });
}

}  // namespace fidelis

#include "query/plan/sibling_alleles.h"

#include <algorithm>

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

bool is_indel(const NormalizedAllele& allele) {
  return allele.reference.size() != allele.alternate.size();
}

/// As for `bcftools merge -m both`, a SNP and an indel in separate records are separate variants.
bool has_own_type(std::span<const FoundRow> entry_rows, std::span<const StoredRow> stored_rows,
                  const NormalizedAllele& allele) {
  for (const StoredRow& stored : stored_rows) {
    for (size_t index = 0; index < stored.alleles.size(); ++index) {
      if (stored.alleles[index].kind == allele.kind &&
          is_indel(stored.alleles[index]) == is_indel(allele) &&
          std::ranges::count(entry_rows, stored.hashes[index], &FoundRow::allele_hash) != 0)
        return true;
    }
  }
  return false;
}

/// `stored_rows` are those at the position of `entry_rows[0]`.
void find_siblings(std::span<const FoundRow> entry_rows, const RowBlock& block,
                   std::span<const StoredRow> stored_rows, SiblingSearch::Findings& findings) {
  const FoundRow& first = entry_rows[0];
  for (const StoredRow& stored : stored_rows) {
    if (std::ranges::none_of(stored.alleles,
                             std::bind_front(has_own_type, entry_rows, stored_rows)))
      continue;
    for (size_t index = 0; index < stored.alleles.size(); ++index) {
      const NormalizedAllele& allele = stored.alleles[index];
      if (allele.is_symbolic() || allele.kind == AlleleKind::kUnspecified ||
          allele.position != first.position ||
          allele.end > first.position + first.reference_length ||
          std::ranges::count(entry_rows, stored.hashes[index], &FoundRow::allele_hash) != 0) {
        continue;
      }
      const bool is_separate =
          !is_own_row(entry_rows, stored) &&
          std::ranges::any_of(stored_rows, [&](const StoredRow& other) {
            return is_own_row(entry_rows, other) && shares_batch(block, stored, other);
          });
      FoundRow& row =
          (is_separate ? findings.separate_rows : findings.siblings).emplace_back(first);
      row.allele_hash = stored.hashes[index];
      row.role = MatchRole::kSibling;
      // It must not precede the rows that decide where the variant counts.
      row.is_padded = true;
    }
  }
}

}  // namespace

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
    for (size_t index = 0; index < block.batches.size(); ++index) {
      const BatchRows& rows = block.batches[index];
      if (rows.site_indexes[row_index] == kNoSite) continue;
      const Record record{*rows.sites, rows.site_indexes[row_index], schemas[index]};
      StoredRow& stored = rows_by_position[record.get_position()].emplace_back(row_index);
      record.normalize_alleles(stored.alleles);
      for (const NormalizedAllele& allele : stored.alleles)
        stored.hashes.push_back(allele.compute_hash());
      break;
    }
  }
  Findings findings;
  for (const auto& [position, stored_rows] : rows_by_position) {
    for (const FoundRow* row : find_rows(position)) {
      const std::span<const FoundRow> entry_rows = get_entry_rows(row);
      if (row == entry_rows.data() && row->record_offset == 0)
        find_siblings(entry_rows, block, stored_rows, findings);
    }
    for (const StoredRow& stored : stored_rows) {
      for (size_t index = 0; index < stored.alleles.size(); ++index) {
        for (const FoundRow* row : find_rows(stored.alleles[index].position)) {
          if (row->role == MatchRole::kShifted && row->allele_hash == stored.hashes[index] &&
              !is_own_row(get_entry_rows(row), stored))
            findings.ambiguous_entries.push_back(row->entry_index);
        }
      }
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
  for (const uint32_t entry_index : findings_.ambiguous_entries)
    found_.outcomes[entry_index] = EntryOutcome::kAmbiguous;
}

}  // namespace fidelis

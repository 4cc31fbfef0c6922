#include "query/plan/variant_search.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "codec/typed_value.h"
#include "executor/snapshot_token.h"
#include "matrix/record.h"
#include "matrix/variant_matches.h"
#include "model/record_id.h"
#include "model/record_span.h"
#include "query/plan/found_rows.h"
#include "query/plan/private_site_search.h"
#include "query/plan/sibling_alleles.h"

namespace fidelis {
namespace {

using StoredPattern = VariantList::StoredPattern;

/// Fitted to the peaks in journal/variant-lists.md. Each is in vectors that double.
constexpr uint64_t kPatternBytes = 64;
constexpr uint64_t kMatchBytes = 160;
constexpr uint64_t kFoundRowBytes = 2 * sizeof(FoundRow);

struct BlockMatches {
  uint32_t contig_index = 0;
  std::vector<FoundRow> rows;
  /// The matches in stored rows whose records are all private, or may be.
  std::vector<FoundRow> private_rows;
};

/// As FoundRow::get_row().
using RowKey = std::tuple<uint32_t, int64_t, uint64_t>;

/// The batches in which a scan searches for carriers before their erasure. That reads their tiles,
/// so it is done only where no other batch forms the row.
enum class CarrierScope : uint8_t { kNoBatch, kSelectedBatches, kAllBatches };

/// Marks all records of the batches with `is_undecided` as private.
void mark_undecided_records(const std::vector<bool>& is_undecided, RowBlock& block) {
  for (size_t index = 0; index < block.batches.size(); ++index) {
    BatchRows& rows = block.batches[index];
    if (is_undecided[index]) rows.private_sites.assign(rows.sites->get_site_count(), true);
  }
}

/// Returns the split rows of the records of `block` that are not private.
std::vector<RowKey> list_split_rows(const RowBlock& block, std::span<const RecordSchema> schemas,
                                    uint32_t contig_index) {
  std::vector<RowKey> keys;
  std::vector<NormalizedAllele> alleles;
  for (size_t index = 0; index < block.batches.size(); ++index) {
    const BatchRows& rows = block.batches[index];
    for (uint32_t site = 0; site < rows.sites->get_site_count(); ++site) {
      if (rows.is_private(site)) continue;
      Record{*rows.sites, site, schemas[index]}.normalize_alleles(alleles);
      for (const NormalizedAllele& allele : alleles)
        keys.emplace_back(contig_index, allele.position, allele.compute_hash());
    }
  }
  return keys;
}

enum class SearchKind : uint8_t { kIds, kPositions };

class BlockMatcher {
 public:
  BlockMatcher(const VariantQuery& query, const RowBlock& block, const std::string& contig,
               SearchKind kind, bool reads_ids)
      : list_(query.list),
        block_(block),
        has_weights_(query.has_weights),
        contig_index_(list_.find_contig_index(contig)),
        kind_(kind),
        reads_ids_(reads_ids) {}

  void add_record(const Record& record) {
    record_.ids.clear();
    if (reads_ids_) {
      visit_record_ids(record.sites, record.site_index,
                       [&](std::string_view id) { record_.ids.push_back(id); });
    }
    if (kind_ == SearchKind::kIds ? !list_.may_list_ids(record_.ids) : !contig_index_) return;
    record_.span = {record.get_position(), record.get_variant_end()};
    record.normalize_alleles(record_.alleles);
    record_.sv_lengths.assign(record_.alleles.size(), 0);
    for (size_t index = 0; index < record_.alleles.size(); ++index) {
      if (record_.alleles[index].kind != AlleleKind::kSymbolic) continue;
      record_.sv_lengths[index] =
          read_sv_length(record.sites, record.site_index, record.schema.span_keys, index)
              .value_or(0);
    }
    record_.texts.clear();
    ByteReader reader(record.sites.alleles.get_value(record.site_index));
    while (record_.texts.size() <= record_.alleles.size())
      record_.texts.push_back(view_as_text(read_typed_value(reader).value_or(TypedValue{}).data));
    matches_.clear();
    if (kind_ == SearchKind::kIds) {
      list_.match_ids(record_, matches_);
    } else {
      list_.match_position(*contig_index_, record_, matches_);
    }
    for (PatternMatch match : matches_) {
      // As for plink2, a weight of the REF of a record that its ID names counts no ALT allele.
      if (!has_weights_ || !match.flags.is_swapped || !match.flags.is_unordered ||
          match.flags.counts_reference || !match.names_record) {
        rows_.push_back(make_row(match));
        continue;
      }
      match.flags.counts_reference = true;
      for (match.allele_index = 0; match.allele_index < record_.alleles.size();
           ++match.allele_index) {
        if (record_.alleles[match.allele_index].kind != AlleleKind::kUnspecified)
          rows_.push_back(make_row(match));
      }
    }
  }

  /// Most rows are in several batches.
  std::vector<FoundRow> take_distinct_rows() {
    std::ranges::sort(rows_);
    rows_.erase(std::ranges::unique(rows_).begin(), rows_.end());
    return std::move(rows_);
  }

 private:
  /// Whether a batch has several records at the position of `record_`.
  bool has_separate_records() {
    const int64_t position = record_.span.start;
    if (std::exchange(examined_position_, position) != position) {
      has_separate_records_ = std::ranges::any_of(block_.batches, [&](const BatchRows& rows) {
        return std::ranges::equal_range(rows.sites->positions, position).size() > 1;
      });
    }
    return has_separate_records_;
  }

  /// Records without an ID are one variant if `bcftools merge` would join them: the SNPs or the
  /// indels of a position, unless a batch lists several records there.
  uint32_t compute_record_key() {
    if (!record_.ids.empty()) return hash_record_id(record_.ids[0]) | 1;
    const std::string alleles =
        has_separate_records() ? fmt::format("{}", fmt::join(record_.texts, ","))
                               : fmt::format("{}", std::ranges::any_of(record_.alleles, is_indel));
    return hash_record_id(fmt::format("{} {}", record_.span.start, alleles)) | 1;
  }

  FoundRow make_row(const PatternMatch& match) {
    const NormalizedAllele& allele = record_.alleles[match.allele_index];
    const int64_t length = std::clamp<int64_t>(allele.end - allele.position, 1, UINT32_MAX);
    const bool names_record = match.names_record || match.flags.counts_reference;
    return {.entry_index = match.entry_index,
            .position = allele.position,
            .allele_hash = allele.compute_hash(),
            .is_swapped = match.flags.is_swapped,
            .kind = match.kind,
            .requires_one_row = match.flags.requires_one_row,
            .counts_reference = match.flags.counts_reference,
            .is_padded =
                length > 1 && (allele.is_symbolic() || allele.reference[0] == allele.alternate[0]),
            .has_separate_records =
                has_weights_ && match.flags.counts_reference && has_separate_records(),
            .record_key = names_record && has_weights_ ? compute_record_key() : 0,
            .length = static_cast<uint32_t>(length),
            .record_offset = static_cast<uint32_t>(allele.position - record_.span.start)};
  }

  const VariantList& list_;
  const RowBlock& block_;
  const bool has_weights_;
  const std::optional<uint32_t> contig_index_;
  const SearchKind kind_;
  const bool reads_ids_;
  RecordAlleles record_;
  std::optional<int64_t> examined_position_;
  bool has_separate_records_ = false;
  std::vector<PatternMatch> matches_;
  std::vector<FoundRow> rows_;
};

/// Returns none if a task would be too large.
std::vector<uint32_t> list_id_hashes(const VariantList& list) {
  constexpr size_t kMaxIdCount = 2'000'000;
  std::vector<uint32_t> hashes;
  for (const StoredPattern& pattern : list.get_id_patterns()) {
    if (hashes.empty() || hashes.back() != pattern.key) hashes.push_back(pattern.key);
    if (hashes.size() > kMaxIdCount) return {};
  }
  return hashes;
}

/// It keeps the samples, so that their names are valid for the same batches.
ScanRequest make_search_request(const ScanRequest& request, std::optional<RegionSet> regions,
                                bool reads_ids) {
  ScanRequest search = request;
  search.regions = std::move(regions);
  search.includes_all_sites = search.finds_private_records = true;
  search.field_names.emplace();
  search.returns_alternate_counts = search.needs_only_carrier_rows = false;
  search.lists_tile_slots = search.loads_sample_names = search.is_ordered = false;
  search.site_columns = kSiteAlleles | kSiteStructuralInfo | (reads_ids ? kSiteIds : 0);
  search.add_info_keys(kAlleleKeyNames);
  search.stored_counts = StoredCounts::kNever;
  search.layout.reset();
  return search;
}

std::span<const StoredPattern> get_position_patterns(const VariantList& list) {
  return list.get_patterns().first(list.get_patterns().size() - list.get_id_patterns().size());
}

/// Whether the regions and the shard each have a part of `contig`.
bool has_selected_position(const VariantQuery& query, std::string_view contig) {
  const auto other_ranges = query.other_shard_ranges.get_ranges(contig);
  return query.overlaps_regions(contig, {}) && (other_ranges.empty() || other_ranges[0].start > 0 ||
                                                other_ranges[0].end != PositionRange().end);
}

/// Returns the positions of every entry that may have a selected row, also by the `id_rows`.
RegionSet list_searched_positions(const VariantQuery& query, const FoundRows& id_rows) {
  const VariantList& list = query.list;
  std::vector<bool> is_searched(list.get_entry_count());
  for (const FoundRow& row : id_rows.rows) {
    const std::string& contig = id_rows.contigs[row.contig_index];
    if (query.is_in_shard(contig, row.position) &&
        query.overlaps_regions(contig, {row.position, row.position + row.length}))
      is_searched[row.entry_index] = true;
  }
  for (const StoredPattern& pattern : get_position_patterns(list)) {
    const std::string& contig = list.get_store_contig(pattern.contig_index);
    if (contig.empty()) continue;
    // A weight may count with any allele of its record, and so in an earlier or a later region.
    if (query.has_weights && has_selected_position(query, contig))
      is_searched[pattern.entry_index] = true;
    if (!query.may_overlap_regions(pattern)) continue;
    // Trimming may move the row of a pattern with one allele to any later position.
    const auto other_ranges = find_overlapping_ranges(query.other_shard_ranges.get_ranges(contig),
                                                      {pattern.key, pattern.key + 1});
    if (other_ranges.empty() ||
        (!list.find_pattern_end(pattern) && other_ranges[0].end != PositionRange().end))
      is_searched[pattern.entry_index] = true;
  }
  RegionSet::RangesByContig ranges;
  // The plan refuses an unknown contig of the selected regions.
  if (query.regions) {
    for (const auto& entry : query.regions->get_contigs()) ranges.try_emplace(entry.first);
  }
  for (const StoredPattern& pattern : get_position_patterns(list)) {
    const std::string& contig = list.get_store_contig(pattern.contig_index);
    if (!contig.empty() && is_searched[pattern.entry_index])
      ranges[contig].push_back({pattern.key, pattern.key + 1});
  }
  return RegionSet(std::move(ranges));
}

/// Marks as found the missing entries whose positions are outside the regions or the shard.
void ignore_unselected_entries(const VariantQuery& query, std::span<EntryOutcome> outcomes) {
  const VariantList& list = query.list;
  std::vector<bool> has_position(outcomes.size());
  std::vector<bool> is_selected(outcomes.size());
  for (const StoredPattern& pattern : get_position_patterns(list)) {
    if (outcomes[pattern.entry_index] != EntryOutcome::kMissing) continue;
    const std::string& contig = list.get_store_contig(pattern.contig_index);
    const int64_t end = std::max(list.find_pattern_end(pattern).value_or(0), pattern.key + 1);
    has_position[pattern.entry_index] = true;
    // An unknown contig may be another spelling of a selected one.
    if (contig.empty() || (query.is_in_shard(contig, pattern.key) &&
                           query.overlaps_regions(contig, {pattern.key, end})))
      is_selected[pattern.entry_index] = true;
  }
  for (size_t index = 0; index < outcomes.size(); ++index) {
    if (has_position[index] && !is_selected[index]) outcomes[index] = EntryOutcome::kFound;
  }
}

/// Fails or warns if an entry has `outcome`. `cause` is a predicate in the plural.
Status report_entries(const VariantQuery& query, std::span<const EntryOutcome> outcomes,
                      EntryOutcome outcome, std::string_view cause) {
  constexpr size_t kMaxExampleCount = 3;
  std::vector<std::string> examples;
  for (uint32_t index = 0; index < outcomes.size() && examples.size() < kMaxExampleCount; ++index) {
    if (outcomes[index] == outcome) examples.push_back(query.list.describe_entry(index));
  }
  if (examples.empty()) return {};
  const std::string message =
      fmt::format("{} of {} listed variants {}, such as {}", std::ranges::count(outcomes, outcome),
                  outcomes.size(), cause, fmt::join(examples, ", "));
  if (!query.ignores_unknown_variants) {
    return make_error(
        outcome == EntryOutcome::kMissing ? ErrorCode::kNotFound : ErrorCode::kInvalidArgument,
        "{}; --force-variants (force_variants=True) skips them", message);
  }
  log_warning("{}", message);
  return {};
}

void pin_batches(const ScanSnapshot& snapshot, ScanRequest& request) {
  proto::CheckSnapshotRequest dependencies;
  if (request.snapshot_token) dependencies = request.snapshot_token->get_dependencies();
  request.known_attempt_ids.emplace();
  for (const ScanBatch& batch : snapshot.batches) {
    add_batch_dependency(batch.manifest->attempt_id(), batch.manifest->batch_name(), dependencies);
    request.known_attempt_ids->push_back(batch.manifest->attempt_id());
  }
  std::ranges::sort(*request.known_attempt_ids);
  request.snapshot_token = std::make_shared<SnapshotToken>(std::move(dependencies));
}

/// Runs the scans of one list. The first pins `request` to its batches.
class VariantSearch {
 public:
  VariantSearch(ScanClient& client, ScanRequest& request)
      : client_(client), request_(request), query_(*request.variant_query) {}

  Result<VariantMatches> find_matches() {
    const VariantList& list = query_.list;
    if (!list.get_id_patterns().empty()) FIDELIS_TRY(search_ids());
    RegionSet positions = list_searched_positions(query_, found_);
    if (!is_pinned_ || !positions.get_contigs().empty())
      FIDELIS_TRY(search_rows(SearchKind::kPositions, std::move(positions)));
    const uint64_t found_row_count = found_.rows.size();
    select_found_rows(query_, found_);
    ignore_unselected_entries(query_, found_.outcomes);
    FIDELIS_TRY(report_entries(query_, found_.outcomes, EntryOutcome::kMissing, "are in no batch"));
    FIDELIS_TRY(
        query_.has_weights
            ? search_siblings()
            : report_entries(
                  query_, found_.outcomes, EntryOutcome::kAmbiguous,
                  "have two readings with different rows, which a table with "
                  "the columns chrom, pos, ref and alt, or with one ID column, tells apart"));
    std::vector<uint32_t> ambiguous_entries;
    for (uint32_t index = 0; index < found_.outcomes.size(); ++index) {
      if (found_.outcomes[index] == EntryOutcome::kAmbiguous) ambiguous_entries.push_back(index);
    }
    const uint64_t match_count = found_.rows.size();
    VariantMatches matches = make_variant_matches(std::move(found_));
    matches.ambiguous_entries = std::move(ambiguous_entries);
    matches.search_stats = stats_;
    matches.entry_count = list.get_entry_count();
    // The text exists twice while it grows.
    matches.peak_bytes = (list.get_patterns().size() * kPatternBytes) + (2 * list.get_text_size()) +
                         std::max(match_count * kMatchBytes, found_row_count * kFoundRowBytes);
    return matches;
  }

 private:
  /// Whether an ID is missing or ambiguous depends on all sites. The regions suffice for a list of
  /// only IDs that are all inside.
  Status search_ids() {
    if (query_.regions && !query_.has_weights && !query_.list.has_alleles()) {
      FIDELIS_TRY(search_rows(SearchKind::kIds, query_.regions));
      std::vector<bool> is_found(query_.list.get_entry_count());
      for (const FoundRow& row : found_.rows) is_found[row.entry_index] = true;
      if (std::ranges::count(is_found, false) == 0) return {};
      found_.rows.clear();
    }
    return search_rows(SearchKind::kIds, std::nullopt);
  }

  Status search_rows(SearchKind kind, std::optional<RegionSet> regions) {
    const bool reads_ids = kind == SearchKind::kIds || query_.list.compares_record_ids();
    ScanRequest search = make_search_request(request_, std::move(regions), reads_ids);
    if (kind == SearchKind::kIds) search.id_hashes = list_id_hashes(query_.list);
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(
        open_scan(std::move(search), kind == SearchKind::kIds ? CarrierScope::kNoBatch
                                                              : CarrierScope::kSelectedBatches));
    const auto& contigs = scan->get_snapshot().contigs;
    const auto match_block = [&](RowBlock& block) -> Result<BlockMatches> {
      mark_undecided_records(is_undecided_, block);
      BlockMatcher matcher(query_, block, contigs[block.contig_index].name(), kind, reads_ids);
      BlockMatcher private_matcher = matcher;
      for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
        BlockMatcher& row_matcher = block.is_private_row(row_index) ? private_matcher : matcher;
        for (size_t index = 0; index < block.batches.size(); ++index) {
          const BatchRows& rows = block.batches[index];
          if (rows.site_indexes[row_index] == kNoSite) continue;
          row_matcher.add_record({*rows.sites, rows.site_indexes[row_index], schemas_[index]});
          // The records of a row differ only in their IDs.
          if (!reads_ids) break;
        }
      }
      return BlockMatches{block.contig_index, matcher.take_distinct_rows(),
                          private_matcher.take_distinct_rows()};
    };
    std::vector<FoundRow> private_rows;
    FIDELIS_TRY(scan->run_scan<BlockMatches>(match_block, [&](const BlockMatches& block) {
      const uint32_t contig_index = found_.add_contig(contigs[block.contig_index].name());
      for (const FoundRow& row : block.rows)
        found_.rows.emplace_back(row).contig_index = contig_index;
      for (const FoundRow& row : block.private_rows)
        private_rows.emplace_back(row).contig_index = contig_index;
      return Status();
    }));
    keep_stats(*scan);
    FIDELIS_TRY(add_shared_rows(CarrierScope::kSelectedBatches, private_rows));
    if (std::ranges::count(is_undecided_, true) == 0) return {};
    return add_shared_rows(CarrierScope::kAllBatches, private_rows);
  }

  /// Moves those of `private_rows` to the matches whose rows a record forms that is not private.
  /// That one may have another ID, or another spelling.
  Status add_shared_rows(CarrierScope scope, std::vector<FoundRow>& private_rows) {
    if (private_rows.empty()) return {};
    std::ranges::sort(private_rows, {}, &FoundRow::get_row);
    RegionSet::RangesByContig ranges;
    for (const FoundRow& row : private_rows)
      ranges[found_.contigs[row.contig_index]].push_back({row.position, row.position + 1});
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(open_scan(
        make_search_request(request_, RegionSet(std::move(ranges)), /*reads_ids=*/false), scope));
    std::vector<bool> is_shared(private_rows.size());
    FIDELIS_TRY(scan->consume_blocks([&](RowBlock block) {
      mark_undecided_records(is_undecided_, block);
      const uint32_t contig_index =
          found_.add_contig(scan->get_snapshot().contigs[block.contig_index].name());
      for (const RowKey& key : list_split_rows(block, schemas_, contig_index)) {
        for (const FoundRow& row :
             std::ranges::equal_range(private_rows, key, {}, &FoundRow::get_row))
          is_shared[&row - private_rows.data()] = true;
      }
      return Status();
    }));
    keep_stats(*scan);
    size_t private_count = 0;
    for (size_t index = 0; index < private_rows.size(); ++index)
      (is_shared[index] ? found_.rows.emplace_back() : private_rows[private_count++]) =
          private_rows[index];
    private_rows.resize(private_count);
    return {};
  }

  Status search_siblings() {
    SiblingSearch search(found_);
    RegionSet positions = search.list_positions();
    if (positions.get_contigs().empty()) return {};
    const std::unique_ptr<Scan> scan = FIDELIS_TRY(
        open_scan(make_search_request(request_, std::move(positions), /*reads_ids=*/false),
                  CarrierScope::kAllBatches, /*includes_context=*/true));
    const auto& contigs = scan->get_snapshot().contigs;
    FIDELIS_TRY(scan->run_scan<SiblingSearch::Findings>(
        [&](RowBlock& block) -> Result<SiblingSearch::Findings> {
          return search.search_block(contigs[block.contig_index].name(), block, schemas_);
        },
        [&](const SiblingSearch::Findings& findings) {
          search.add_findings(findings);
          return Status();
        }));
    keep_stats(*scan);
    search.finish_search();
    return {};
  }

  Result<std::unique_ptr<Scan>> open_scan(ScanRequest search, CarrierScope scope,
                                          bool includes_context = false) {
    ScanPlan plan{.request = std::move(search),
                  .includes_context = includes_context,
                  .private_records = PrivateRecords::kMarked,
                  .probe_stats = stats_};
    const auto complete_plan = [&](ScanPlan& attempt) -> Status {
      attempt.snapshot = FIDELIS_TRY(client_.fetch_snapshot(attempt.request));
      is_undecided_.clear();
      for (ScanBatch& batch : attempt.snapshot.batches) {
        const bool is_searched =
            scope == CarrierScope::kAllBatches ||
            (scope == CarrierScope::kSelectedBatches && !batch.sample_indexes.empty());
        is_undecided_.push_back(batch.needs_carrier_search && !is_searched);
        batch.needs_carrier_search &= is_searched;
      }
      return {};
    };
    FIDELIS_TRY(plan_with_private_sites(client_, plan, complete_plan));
    std::unique_ptr<Scan> scan = FIDELIS_TRY(client_.open_planned_scan(std::move(plan)));
    schemas_.clear();
    for (const ScanBatch& batch : scan->get_snapshot().batches)
      schemas_.push_back(make_record_schema(*batch.manifest));
    if (!std::exchange(is_pinned_, true)) pin_batches(scan->get_snapshot(), request_);
    return scan;
  }

  /// Those of `scan` include the earlier scans' reads.
  void keep_stats(const Scan& scan) {
    stats_ = scan.get_stats();
    stats_.useful_bytes = stats_.row_count = stats_.cell_count = 0;
    stats_.first_block_seconds = 0;
  }

  ScanClient& client_;
  ScanRequest& request_;
  const VariantQuery& query_;
  bool is_pinned_ = false;
  /// By batch of the current scan.
  std::vector<RecordSchema> schemas_;
  /// The same: whether the batch may have private records that the scan does not mark.
  std::vector<bool> is_undecided_;
  FoundRows found_;
  ScanStats stats_;
};

}  // namespace

Status resolve_variants(ScanClient& client, ScanRequest& request) {
  if (!request.variant_query) return {};
  request.variants =
      std::make_shared<VariantMatches>(FIDELIS_TRY(VariantSearch(client, request).find_matches()));
  request.regions = request.variants->list_positions();
  request.variant_query.reset();
  return {};
}

}  // namespace fidelis

#include "query/plan/variant_search.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/log.h"
#include "executor/snapshot_token.h"
#include "matrix/record.h"
#include "matrix/variant_matches.h"
#include "model/record_id.h"
#include "query/selection/variant_selection.h"

namespace fidelis {
namespace {

using StoredPattern = VariantList::StoredPattern;

/// Fitted to the peaks in journal/variant-lists.md. Each is in vectors that double.
constexpr uint64_t kPatternBytes = 64;
constexpr uint64_t kMatchBytes = 160;

/// Ascending by preference.
enum class MatchKind : uint8_t { kNone, kFallback, kPrimary };

struct FoundRow {
  VariantMatch match;
  MatchKind kind = MatchKind::kNone;

  auto operator<=>(const FoundRow&) const = default;
};

struct BlockMatches {
  uint32_t contig_index = 0;
  std::vector<FoundRow> rows;
};

class BlockMatcher {
 public:
  BlockMatcher(const VariantQuery& query, const std::string& contig)
      : query_(query),
        contig_(contig),
        contig_index_(query.list.find_contig_index(contig)),
        has_ids_(!query.list.get_id_patterns().empty()) {}

  void add_record(const Record& record) {
    const VariantList& list = query_.list;
    alleles_.clear();
    if (contig_index_) {
      record.normalize_alleles(alleles_);
      for (const NormalizedAllele& allele : alleles_)
        add_matches(list.find_patterns(*contig_index_, allele.position), "", allele);
    }
    if (!has_ids_) return;
    visit_record_ids(record.sites, record.site_index, [&](std::string_view id) {
      const std::span<const StoredPattern> patterns = list.find_id_patterns(id);
      if (!patterns.empty() && alleles_.empty()) record.normalize_alleles(alleles_);
      for (const NormalizedAllele& allele : alleles_) add_matches(patterns, id, allele);
    });
  }

  /// Most rows are in several batches.
  std::vector<FoundRow> take_distinct_rows() {
    std::ranges::sort(rows_);
    rows_.erase(std::ranges::unique(rows_).begin(), rows_.end());
    return std::move(rows_);
  }

 private:
  void add_matches(std::span<const StoredPattern> patterns, std::string_view id,
                   const NormalizedAllele& allele) {
    for (const StoredPattern& pattern : patterns) {
      if (allele.kind == AlleleKind::kUnspecified ||
          !query_.list.matches_row(pattern, id, allele) ||
          !contains_position(query_.regions, contig_, allele.position)) {
        continue;
      }
      rows_.push_back(
          {{allele.position, allele.compute_hash(), pattern.entry_index, pattern.is_swapped},
           pattern.is_fallback ? MatchKind::kFallback : MatchKind::kPrimary});
    }
  }

  const VariantQuery& query_;
  const std::string& contig_;
  const std::optional<uint32_t> contig_index_;
  const bool has_ids_;
  std::vector<NormalizedAllele> alleles_;
  std::vector<FoundRow> rows_;
};

/// Returns none if some entry has no ID, or if a task would be too large.
std::vector<uint32_t> list_id_hashes(const VariantList& list) {
  constexpr size_t kMaxIdCount = 2'000'000;
  std::vector<uint32_t> hashes;
  if (list.get_id_patterns().size() != list.get_patterns().size()) return hashes;
  for (const StoredPattern& pattern : list.get_id_patterns()) {
    if (hashes.empty() || hashes.back() != pattern.key) hashes.push_back(pattern.key);
    if (hashes.size() > kMaxIdCount) return {};
  }
  return hashes;
}

/// It keeps the samples, so that their names are valid for the same batches.
ScanRequest make_search_request(const ScanRequest& request) {
  const bool has_ids = !request.variant_query->list.get_id_patterns().empty();
  ScanRequest search = request;
  if (has_ids) search.regions = request.variant_query->regions;
  search.id_hashes = list_id_hashes(request.variant_query->list);
  search.includes_all_sites = true;
  search.field_names.emplace();
  search.returns_alternate_counts = search.needs_only_carrier_rows = false;
  search.lists_tile_slots = search.loads_sample_names = search.is_ordered = false;
  search.site_columns = kSiteAlleles | kSiteStructuralInfo | (has_ids ? kSiteIds : 0);
  search.add_info_keys(kAlleleKeyNames);
  search.stored_counts = StoredCounts::kNever;
  search.layout.reset();
  return search;
}

/// Reports the entries without a match, except those outside the regions or the shard.
Status check_unmatched_entries(const VariantQuery& query, const std::optional<RegionSet>& searched,
                               std::span<const MatchKind> entry_kinds) {
  std::vector<bool> is_unmatched(entry_kinds.size());
  for (const StoredPattern& pattern : query.list.get_patterns()) {
    if (entry_kinds[pattern.entry_index] != MatchKind::kNone) continue;
    if (pattern.contig_index != VariantList::kIdContigIndex) {
      const std::string& contig = query.list.get_store_contig(pattern.contig_index);
      if (contig.empty() ? query.regions.has_value()
                         : !contains_position(searched, contig, pattern.key))
        continue;
    }
    is_unmatched[pattern.entry_index] = true;
  }
  constexpr size_t kMaxExampleCount = 3;
  std::vector<std::string> examples;
  for (uint32_t index = 0; index < is_unmatched.size() && examples.size() < kMaxExampleCount;
       ++index) {
    if (is_unmatched[index]) examples.push_back(query.list.describe_entry(index));
  }
  if (examples.empty()) return {};
  const std::string message =
      fmt::format("{} of {} listed variants are in no batch{}, such as {}",
                  std::ranges::count(is_unmatched, true), is_unmatched.size(),
                  query.regions ? " within the regions" : "", fmt::join(examples, ", "));
  if (!query.ignores_unknown_variants) {
    return make_error(ErrorCode::kNotFound, "{}; --force-variants (force_variants=True) skips them",
                      message);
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

}  // namespace

Status resolve_variants(ScanClient& client, ScanRequest& request) {
  if (!request.variant_query) return {};
  const VariantQuery& query = *request.variant_query;
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(client.open_scan(make_search_request(request)));
  const ScanSnapshot& snapshot = scan->get_snapshot();
  std::vector<RecordSchema> schemas;
  for (const ScanBatch& batch : snapshot.batches)
    schemas.push_back(make_record_schema(*batch.manifest));
  const auto match_block = [&](RowBlock& block) -> Result<BlockMatches> {
    BlockMatcher matcher(query, snapshot.contigs[block.contig_index].name());
    for (uint32_t row_index = 0; row_index < block.row_count; ++row_index) {
      for (size_t index = 0; index < block.batches.size(); ++index) {
        const BatchRows& rows = block.batches[index];
        if (rows.site_indexes[row_index] == kNoSite) continue;
        matcher.add_record({*rows.sites, rows.site_indexes[row_index], schemas[index]});
        // The records of a row differ only in their IDs.
        if (query.list.get_id_patterns().empty()) break;
      }
    }
    return BlockMatches{block.contig_index, matcher.take_distinct_rows()};
  };
  std::vector<MatchKind> entry_kinds(query.list.get_entry_count());
  VariantMatches::MatchesByContig matches;
  VariantMatches::MatchesByContig fallback_matches;
  FIDELIS_TRY(scan->run_scan<BlockMatches>(match_block, [&](const BlockMatches& block) {
    const std::string& contig = snapshot.contigs[block.contig_index].name();
    for (const auto& [match, kind] : block.rows) {
      entry_kinds[match.entry_index] = std::max(entry_kinds[match.entry_index], kind);
      if (contains_position(request.regions, contig, match.position))
        (kind == MatchKind::kPrimary ? matches : fallback_matches)[contig].push_back(match);
    }
    return Status();
  }));
  for (const auto& [contig, rows] : fallback_matches) {
    for (const VariantMatch& match : rows) {
      if (entry_kinds[match.entry_index] == MatchKind::kFallback) matches[contig].push_back(match);
    }
  }
  FIDELIS_TRY(check_unmatched_entries(query, scan->get_request().regions, entry_kinds));
  const auto variants = std::make_shared<VariantMatches>(std::move(matches));
  ScanStats& stats = variants->search_stats = scan->get_stats();
  stats.useful_bytes = stats.row_count = stats.cell_count = 0;
  stats.first_block_seconds = 0;
  variants->entry_count = query.list.get_entry_count();
  variants->peak_bytes = query.list.get_patterns().size() * kPatternBytes;
  for (const auto& [contig, rows] : variants->get_matches())
    variants->peak_bytes += rows.size() * kMatchBytes;
  request.variants = variants;
  request.regions = request.variants->list_positions();
  pin_batches(snapshot, request);
  request.variant_query.reset();
  return {};
}

}  // namespace fidelis

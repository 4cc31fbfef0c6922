#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/process_limits.h"
#include "codec/site_chunk.h"
#include "codec/tile_reader.h"
#include "model/region_set.h"
#include "model/shard.h"
#include "proto/stripe.pb.h"

namespace fidelis {

namespace proto {
class QuerySnapshot;
}  // namespace proto

class SnapshotToken;
class VariantMatches;
struct PedigreeTable;
struct VariantQuery;

/// When a scan reads the values of AC, AN and AF, which describe a batch's remaining samples.
enum class StoredCounts : uint8_t {
  kAlways,
  /// If it selects exactly the remaining samples of one batch.
  kForRemainingSamples,
  /// The same, for a batch without a withdrawn sample.
  kForAllSamples,
  /// For each batch without genotypes, if it selects all of its samples and none is withdrawn.
  kWithoutGenotypes,
  kNever,
};

/// By batch name, ScanBatch::withdrawn_sample_count and `has_unerased_samples`.
using KeyVersions = std::map<std::string, std::pair<uint32_t, bool>>;

/// By batch name, ScanBatch::private_site_keys.
using PrivateSiteKeys = std::map<std::string, std::shared_ptr<const std::vector<uint64_t>>>;

/// What a scan selects, and how it runs. The default selects the whole matrix.
struct ScanRequest {
  /// Absent for the whole genome. A record that overlaps any region is returned, once.
  std::optional<RegionSet> regions;
  /// The regions that were listed, before they were merged and cut to a shard. The least memory
  /// limit covers them.
  uint64_t listed_region_count = 0;
  /// Empty for all samples. Blocks hold samples in batch order, not in this order.
  std::vector<std::string> sample_names;
  /// Selects every sample but `sample_names`.
  bool excludes_samples = false;
  /// For PGEN output; null unless the table of `sample_names` has FID or SEX.
  std::shared_ptr<const PedigreeTable> pedigrees;
  /// Empty for all batches.
  std::vector<std::string> batch_names;
  /// Adds the other batches of the freeze or catalog, without samples, for their rows.
  bool includes_all_sites = false;
  /// The query has one row per ALT allele, so a reference block forms none.
  bool has_split_rows = false;
  /// If present, the ascending attempt IDs of the batches that an earlier stage of the query has
  /// seen. The scan omits later batches.
  std::optional<std::vector<uint64_t>> known_attempt_ids;
  /// resolve_variants() replaces the query by its matches. open_matrix_scan() returns their rows.
  std::shared_ptr<const VariantQuery> variant_query;
  std::shared_ptr<const VariantMatches> variants;
  /// The state in which the selection's names were looked up, or null if none was. The plan has
  /// only its batches, or fails with kConflict.
  std::shared_ptr<const proto::QuerySnapshot> query_snapshot;
  /// Empty for the current catalog.
  std::string freeze_name;
  /// Set by select_shard(), with `regions`. open_matrix_scan() omits the rows of earlier shards.
  std::optional<Shard> shard;
  /// For a further scan of a running query, in whose snapshot every name of this request is valid.
  /// The plan fails with kConflict unless the token holds.
  std::shared_ptr<const SnapshotToken> snapshot_token;
  /// These contigs come first, in this order. The store's order changes with the withdrawal of the
  /// batch that set it.
  std::vector<std::string> contig_order;
  /// The scan fails with kConflict at a record of these batches whose ploidy a withdrawal has
  /// lowered, which changes the absent cells of other batches.
  std::vector<std::string> stored_ploidy_batch_names;
  /// For the chunk of a dataset: the earlier snapshot whose FORMAT keys and rows it must have.
  KeyVersions key_versions;
  /// Of that snapshot, for the batches whose erasure was pending.
  PrivateSiteKeys private_site_keys;
  /// For the header of a dataset: sets ScanBatch::private_site_keys although no row is read.
  bool lists_private_sites = false;

  /// FORMAT keys. Absent for all of them; empty for a site-only scan, which reads no tile.
  std::optional<std::vector<std::string>> field_names;
  /// The FORMAT keys of a mask whose result depends on whether a record has them. The scan omits
  /// them after a withdrawal even if it does not read them, and sets ScanBatch::removed_fields.
  std::vector<std::string> mask_field_names;
  /// For the audit log: the FORMAT keys that a mask may read besides `field_names`.
  std::vector<std::string> audited_field_names;
  /// Returns each GT cell as one int8, as PLINK 2 does: its number of non-REF alleles, or
  /// kMissingAlternateCount. `field_names` must be only GT.
  bool returns_alternate_counts = false;
  /// kSiteCore is always read, and so are the columns of the row key when batches are merged.
  SiteColumnMask site_columns = kAllSiteColumns;
  /// The keys of SiteBlock::info that are read; absent for all of them. The keys of the row key are
  /// added when batches are merged. A key that a batch lacks is ignored.
  std::optional<std::vector<std::string>> info_key_names;
  StoredCounts stored_counts = StoredCounts::kAlways;
  /// Lets a scan of one batch without context omit rows at which no selected sample has an ALT
  /// allele in GT. It may keep any of them.
  bool needs_only_carrier_rows = false;
  /// Plans what ScanPlan::private_records needs.
  bool finds_private_records = false;
  /// Lets the scan omit the records that have no ID with one of these ascending values of
  /// hash_record_id(). It may keep any of them. Empty for no limit.
  std::vector<uint32_t> id_hashes;
  /// Makes a site-only scan list the tile slots in ScanBatch::slots too.
  bool lists_tile_slots = false;
  /// False leaves ScanBatch::sample_names empty, which saves fetching them.
  bool loads_sample_names = true;

  /// Absent for the cheapest source of each tile. A forced layout never falls back to the other
  /// one; sample-major chunks may still be decoded from parity.
  std::optional<Layout> layout;
  /// False delivers each block as soon as it is processed, in any order.
  bool is_ordered = true;
  /// Bounds the buffered compressed bytes and decoded blocks. A scan always takes what it needs
  /// for one codec unit of each selected tile and for one position, whatever the limit.
  size_t memory_limit_bytes = get_memory_limit() / 4;
  proto::TrafficClass traffic_class = proto::TRAFFIC_CLASS_SCAN;

  /// Reads these INFO keys too.
  void add_info_keys(std::span<const std::string_view> names) {
    if ((site_columns & kSiteInfo) == 0) info_key_names.emplace();
    site_columns |= kSiteInfo;
    if (info_key_names) info_key_names->insert(info_key_names->end(), names.begin(), names.end());
  }
  bool reads_info_key(std::string_view name) const {
    return (site_columns & kSiteInfo) != 0 &&
           (!info_key_names || std::ranges::count(*info_key_names, name) > 0);
  }
  /// Returns a request for tasks on all tiles of the same regions, in any layout.
  ScanRequest make_tile_request() const {
    return {.regions = regions,
            .field_names = std::vector<std::string>(),
            .site_columns = kSiteCore,
            .lists_tile_slots = true,
            .loads_sample_names = false,
            .memory_limit_bytes = memory_limit_bytes,
            .traffic_class = traffic_class};
  }
  bool names_samples() const { return !sample_names.empty() && !excludes_samples; }
};

}  // namespace fidelis

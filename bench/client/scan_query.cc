#include "bench/checksum/checksum.h"
#include "bench/client/queries.h"

namespace fidelis::bench {
namespace {

/// The FILTER and INFO keys of a realistic batch.
constexpr int32_t kSiteKeyCount = 17;

uint64_t hash_site_columns(uint64_t key, const SiteBlock& sites, uint32_t site) {
  const float quality = sites.get_quality(site).value_or(-1);
  const std::vector<int32_t> filters = sites.list_filters(site);
  uint64_t checksum =
      hash_site_value(key, SiteValue::kId, sites.get_id(site)) +
      hash_site_value(key, SiteValue::kQuality, view_bytes(&quality, sizeof(quality))) +
      hash_site_value(key, SiteValue::kFilter, std::string(filters.begin(), filters.end()));
  for (int32_t key_index = 0; key_index < kSiteKeyCount; ++key_index) {
    if (const auto value = sites.find_info(site, key_index)) {
      checksum += hash_site_value(key, SiteValue::kFirstInfoKey,
                                  view_bytes(value->data.data(), value->data.size()), key_index);
    }
  }
  return checksum;
}

class BlockHasher {
 public:
  BlockHasher(const ScanSnapshot& snapshot, const nlohmann::json& query)
      : snapshot_(snapshot),
        names_samples_(query.contains("samples")),
        site_residue_(query.value("site_residue", -1)) {
    for (const ScanBatch& batch : snapshot.batches) {
      hash_indexes_.push_back(
          query["batches"].value(std::string(batch.name), std::vector<uint64_t>{0}));
    }
  }

  uint64_t hash_block(const RowBlock& block) const {
    // The rows of several samples are not the sum of each one's.
    uint64_t checksum = names_samples_ ? 0 : block.row_count;
    for (size_t batch = 0; batch < block.batches.size(); ++batch) {
      checksum += hash_rows(snapshot_.contigs[block.contig_index].name, block.batches[batch],
                            hash_indexes_[batch]);
    }
    return checksum;
  }

 private:
  uint64_t hash_rows(std::string_view contig, const BatchRows& rows,
                     const std::vector<uint64_t>& indexes) const {
    const SiteBlock& sites = *rows.sites;
    const size_t samples_per_hash = rows.cells.sample_count / indexes.size();
    uint64_t checksum = rows.cells.sample_count % indexes.size() * sites.get_site_count();
    for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
      uint64_t key = hash_position(contig, sites.positions[site]);
      for (uint32_t allele = 0; allele < sites.allele_counts[site]; ++allele) {
        key = hash_bytes(key, sites.get_allele(site, allele));
      }
      if (sites.positions[site] % kSiteResidueCount == site_residue_) {
        checksum += hash_site_columns(key, sites, site);
      }
      for (size_t field = 0; field < rows.cells.columns.size(); ++field) {
        const FieldColumn& column = rows.cells.columns[field];
        const size_t size = column.shapes[site].get_cell_size() * samples_per_hash;
        const uint8_t* cells = column.rows[site];
        for (const uint64_t index : indexes) {
          checksum += hash_cells(key, index, field, view_bytes(cells, size));
          cells += size;
        }
      }
    }
    return checksum;
  }

  const ScanSnapshot& snapshot_;
  const bool names_samples_;
  const int64_t site_residue_;
  /// Per batch, its index, or that of each selected sample.
  std::vector<std::vector<uint64_t>> hash_indexes_;
};

ScanRequest make_request(const nlohmann::json& query) {
  ScanRequest request{.sample_names = query.value("samples", std::vector<std::string>()),
                      .loads_sample_names = false};
  for (const auto& batch : query["batches"].items()) request.batch_names.push_back(batch.key());
  if (query["fields"] == "gt") request.field_names = {{"GT"}};
  if (query.contains("regions")) {
    RegionSet& regions = request.regions.emplace();
    for (const nlohmann::json& region : query["regions"]) {
      regions.ranges[region[0]].push_back({region[1], region[2]});
    }
    request.site_columns = kSiteCore | kSiteAlleles;
  }
  return request;
}

}  // namespace

Result<uint64_t> run_scan_query(ScanClient& client, const nlohmann::json& query,
                                nlohmann::json& record) {
  const auto scan = FIDELIS_TRY(client.open_scan(make_request(query)));
  const BlockHasher hasher(scan->get_snapshot(), query);
  uint64_t checksum = 0;
  FIDELIS_TRY(scan->run_scan<uint64_t>(
      [&](RowBlock& block) -> Result<uint64_t> { return hasher.hash_block(block); },
      [&](uint64_t part) -> Status {
        checksum += part;
        return {};
      }));
  const ScanStats& stats = scan->get_stats();
  record.update({{"plan_seconds", stats.plan_seconds},
                 {"cell_count", stats.cell_count},
                 {"useful_bytes", stats.useful_bytes},
                 {"read_bytes", stats.bytes_read.get_total()},
                 {"hedged_read_count", stats.hedged_read_count},
                 {"degraded_read_count", stats.degraded_read_count}});
  double max_seconds = 0;
  for (const auto& [node_id, node] : stats.nodes) {
    if (node.request_seconds <= max_seconds * node.request_count) continue;
    max_seconds = node.request_seconds / node.request_count;
    record.update({{"slowest_machine", node.machine},
                   {"slowest_request_seconds", max_seconds},
                   {"slowest_machine_bytes", node.bytes_read}});
  }
  return checksum;
}

}  // namespace fidelis::bench

#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/lru_cache.h"
#include "codec/site_chunk.h"
#include "codec/spill_store.h"
#include "executor/catalog_queries.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// The positions and REF alleles of the batch that is being ingested.
class ReferenceIndex {
 public:
  /// `store` must outlive the index.
  explicit ReferenceIndex(SpillStore& store) : store_(store) {}

  /// Pages may be added in any order. Not concurrently with another method.
  Status add_page(const std::string& contig_name, const StoredPage& page);
  Status add_page(const std::string& contig_name, const EncodedSitePage& page) {
    return add_page(contig_name, StoredPage::view_page(page));
  }
  /// Copies the two columns that the comparison reads from each page, and decodes nothing.
  Status add_site_chunk(const proto::Manifest& manifest, const Buffer& chunk);

  /// Compares with the sites of another batch, which need the allele column. Two REF alleles at
  /// one position agree when one is a prefix of the other; case does not count, and N matches any
  /// base. Thread-safe. Errors: kFailedPrecondition, with the position and both alleles.
  Status compare_sites(const std::string& contig_name, const SiteBlock& sites,
                       const std::string& batch_name) const;

  /// Compares with every committed batch that is not in `checked_attempt_ids`, and adds those. It
  /// skips the lost site chunks that `admin accept-damage` has listed.
  Status compare_batches(ScanClient& scan_client, std::vector<uint64_t>& checked_attempt_ids);

 private:
  struct Page {
    SitePage page;
    uint32_t format_version;
    StoredBytes core_column;
    StoredBytes allele_column;
  };

  /// Several times the pages that the running blocks of a scan overlap.
  static constexpr size_t kDecodedPageCacheBytes = 16 << 20;

  Result<std::shared_ptr<const SiteBlock>> load_page(const Page& page) const;
  Status scan_batches(ScanClient& scan_client, std::vector<proto::BatchSummary> batches,
                      std::vector<uint64_t>& checked_attempt_ids) const;
  Status scan_batch(ScanClient& scan_client, const std::string& batch_name,
                    const RegionSet::RangesByContig& ranges) const;
  /// Returns `error` with the remedy for a lost site chunk, or success if more are now skipped.
  Status skip_accepted_damage(Session& session, const Error& error);
  RegionSet::RangesByContig list_ranges(const std::vector<proto::Contig>& known_contigs) const;

  SpillStore& store_;
  /// By contig name, then by last position.
  std::map<std::string, std::multimap<int64_t, Page>> pages_;
  /// By attempt ID.
  std::map<uint64_t, RegionSet::RangesByContig> skipped_ranges_;
  /// Each page is compared with every batch, in several blocks.
  mutable LruCache<const Page*, std::shared_ptr<const SiteBlock>> decoded_pages_{
      kDecodedPageCacheBytes};
};

}  // namespace fidelis

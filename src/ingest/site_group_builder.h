#pragma once

#include <vector>

#include "base/ordered_stage.h"
#include "codec/site_chunk.h"
#include "formats/vcf/input/block_assembler.h"
#include "proto/manifest.pb.h"

namespace fidelis {

struct FinishedSiteGroup {
  proto::SiteGroup description;
  std::vector<EncodedSitePage> pages;
};

/// Cuts the sites of one site group into spans and pages, and encodes the pages on a pool.
class SiteGroupBuilder {
 public:
  explicit SiteGroupBuilder(ThreadPool& thread_pool) : pages_(thread_pool) {}

  void add_run(const RecordRun& run);
  /// Starts encoding the last page. Call it once, after the last run.
  void close_page();
  /// Waits for the pages, so on the builder's pool it must be submitted after close_page().
  Result<FinishedSiteGroup> finish_group();

 private:
  struct FinishedPage {
    EncodedSitePage encoded;
    bool starts_span = false;
  };

  OrderedStage<FinishedPage> pages_;
  uint32_t site_count_ = 0;
  SiteBlock open_page_;
  bool starts_span_ = true;
  /// The file and the contig of the latest run.
  std::optional<std::pair<uint32_t, uint32_t>> span_key_;
};

}  // namespace fidelis

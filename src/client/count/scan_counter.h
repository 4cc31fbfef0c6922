#pragma once

#include "client/count/genotype_counts.h"
#include "client/scan/scan_client.h"

namespace fidelis {

/// Ascending sites of one site group.
struct SiteSegment {
  uint32_t site_group_index = 0;
  std::vector<uint32_t> site_indexes;
  /// Each of the sites starts in one of these.
  RegionSet::RangesByContig regions;
  /// The sites are consecutive in a GenotypeCounts, from this index.
  uint32_t first_output_index = 0;
};

struct ScanCountRequest {
  uint64_t attempt_id = 0;
  std::string batch_name;
  /// In batch order. Empty for all that are not withdrawn.
  std::vector<std::string> sample_names;
  /// The index that the first of them gets as a carrier.
  uint32_t first_sample_index = 0;
  proto::TrafficClass traffic_class = proto::TRAFFIC_CLASS_SCAN;
};

/// Scans GT of `segment`, with all of a scan's tolerance of failures, and adds it to `counts`.
/// Returns the bytes read. The batch must define GT.
/// Errors: the scan's; kFailedPrecondition when the batch has been withdrawn.
Result<uint64_t> count_segment_by_scan(ScanClient& client, ScanCountRequest request,
                                       const SiteSegment& segment, GenotypeCounts& counts);

}  // namespace fidelis

#pragma once

#include "operators/genotype_counts.h"
#include "query/scan/scan_client.h"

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
  proto::TrafficClass traffic_class = proto::TRAFFIC_CLASS_SCAN;
};

/// Returns the request for a scan of the GT of `segment`, in all batches and samples.
ScanRequest make_segment_request(const SiteSegment& segment);

/// Receives an index into SiteSegment::site_indexes, and that site as one of a CellBlock.
using SegmentSiteVisitor = std::function<void(uint32_t segment_site_index, const CellBlock& cells,
                                              uint32_t cell_site_index)>;

/// Runs `scan`, which has one batch and comes from make_segment_request(), and visits each site of
/// `segment` on the calling thread, in any order.
Status visit_segment_sites(Scan& scan, const SiteSegment& segment,
                           const SegmentSiteVisitor& visit_site);

/// Adds GT of `segment` to `counts`, for the samples that are not withdrawn, with all of a scan's
/// tolerance of failures. The batch must define GT.
/// Errors: the scan's; kFailedPrecondition when the batch has been withdrawn.
Status count_segment_by_scan(ScanClient& client, const ScanCountRequest& request,
                             const SiteSegment& segment, GenotypeCounts& counts);

}  // namespace fidelis

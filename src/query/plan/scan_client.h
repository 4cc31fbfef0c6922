#pragma once

#include <memory>
#include <span>

#include "executor/scan_client_options.h"
#include "executor/scan_request.h"
#include "executor/session.h"
#include "query/exec/scan.h"
#include "query/exec/scan_plan.h"

namespace fidelis {

struct ScanResources;

/// Opens scans on one cluster. Keep it for many scans: they share its caches and what it has
/// learned about failed nodes. Thread-safe.
class ScanClient {
 public:
  /// The session's I/O threads decrypt and verify; see choose_io_thread_count().
  explicit ScanClient(std::shared_ptr<Session> session, ScanClientOptions options = {});
  ~ScanClient();

  Session& get_session() const;
  /// For a TaskExecutor.
  ScanResources& get_resources() const { return *resources_; }

  /// Pins a catalog snapshot, and fetches the manifests that are not cached. Reads no chunk.
  /// Errors: kInvalidArgument or kNotFound, with a suggestion, for an unknown contig, sample,
  /// batch, freeze or field; kConflict for ScanRequest::snapshot_token or a shard; those of
  /// Session::call_coordinator().
  Result<ScanSnapshot> fetch_snapshot(const ScanRequest& request);

  /// `plan.snapshot` may be a subset of a fetched one. Errors: kCorruption.
  Result<std::unique_ptr<Scan>> open_planned_scan(ScanPlan plan);

  /// Both steps, for stored rows without a probe.
  Result<std::unique_ptr<Scan>> open_scan(ScanRequest request);

 private:
  std::unique_ptr<ScanResources> resources_;
};

/// Errors: kInvalidArgument, with a suggestion, for a requested field that is not among `keys`.
Status check_field_names(const ScanRequest& request, std::span<const proto::KeyDefinition> keys);

/// Errors: kInvalidArgument for a key that no selected batch defines, or that a withdrawal hides.
Status check_info_key_names(const ScanSnapshot& snapshot, std::span<const std::string> names);

/// Errors: kFailedPrecondition when the request's forced layout lacks one of `field_ids`.
Status check_field_layout(const ScanRequest& request, const proto::Manifest& manifest,
                          std::span<const FieldId> field_ids);

}  // namespace fidelis

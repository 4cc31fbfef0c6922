#include "rpc/method_table.h"

namespace fidelis {
namespace {

template <typename Request>
constexpr MethodInfo kMethodInfo{};

}  // namespace

template <typename Request>
const MethodInfo& get_method_info() {
  return kMethodInfo<Request>;
}

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are names.
#define FIDELIS_METHOD(Request, kind, priority)                                                 \
  namespace proto {                                                                             \
  class Request;                                                                                \
  }                                                                                             \
  namespace {                                                                                   \
  template <>                                                                                   \
  constexpr MethodInfo kMethodInfo<proto::Request>{"fidelis.proto." #Request, MethodKind::kind, \
                                                   MethodPriority::priority};                   \
  }                                                                                             \
  template const MethodInfo& get_method_info<proto::Request>()
// NOLINTEND(bugprone-macro-parentheses)

// Coordinators: queries.
FIDELIS_METHOD(PlanScanRequest, kRead, kScan);
FIDELIS_METHOD(GetSlotsRequest, kRead, kScan);
FIDELIS_METHOD(GetStripesRequest, kRead, kScan);
FIDELIS_METHOD(GetGrantsRequest, kRead, kScan);
FIDELIS_METHOD(CheckSnapshotRequest, kRead, kScan);
FIDELIS_METHOD(GetSiteGrantRequest, kRead, kNormal);
FIDELIS_METHOD(ListBatchesRequest, kRead, kScan);
FIDELIS_METHOD(ListFreezesRequest, kRead, kScan);
FIDELIS_METHOD(FindGenesRequest, kRead, kScan);
FIDELIS_METHOD(FindSamplesRequest, kRead, kScan);
FIDELIS_METHOD(FindUnknownSamplesRequest, kRead, kScan);
FIDELIS_METHOD(GetManifestPartsRequest, kRead, kScan);
FIDELIS_METHOD(ListContigsRequest, kRead, kScan);
FIDELIS_METHOD(GetSiteDensityRequest, kRead, kScan);
FIDELIS_METHOD(ListNodesRequest, kRead, kNormal);
FIDELIS_METHOD(GetRevisionRequest, kRead, kNormal);

// Coordinators: ingest.
FIDELIS_METHOD(BeginIngestRequest, kWrite, kNormal);
FIDELIS_METHOD(RenewIngestRequest, kIdempotentWrite, kControl);
FIDELIS_METHOD(PlaceStripeRequest, kRead, kNormal);
FIDELIS_METHOD(RecordStripeRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(ExtendDictionaryRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(AllocateIndexesRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(FinishPartRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(GetPartsRequest, kRead, kNormal);
FIDELIS_METHOD(CommitBatchRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(AbortIngestRequest, kIdempotentWrite, kNormal);

// Coordinators: data management.
FIDELIS_METHOD(CreateFreezeRequest, kWrite, kNormal);
FIDELIS_METHOD(WithdrawRequest, kWrite, kNormal);
FIDELIS_METHOD(ImportGenesRequest, kWrite, kNormal);
FIDELIS_METHOD(ConfirmGenesRequest, kWrite, kNormal);

// Coordinators: backups.
FIDELIS_METHOD(ExportCatalogRequest, kRead, kNormal);
FIDELIS_METHOD(ExportManifestRequest, kRead, kNormal);
FIDELIS_METHOD(ExportStripesRequest, kRead, kNormal);
FIDELIS_METHOD(RecordBackupRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(ListDamageRequest, kRead, kNormal);
FIDELIS_METHOD(AcceptDamageRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(PlaceRestoredChunkRequest, kRead, kNormal);
FIDELIS_METHOD(CommitImportRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(ImportWithdrawalRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(ImportFreezeRequest, kIdempotentWrite, kNormal);

// Coordinators: restripes.
FIDELIS_METHOD(PlanRestripeRequest, kRead, kNormal);
FIDELIS_METHOD(BeginRestripeRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(RenewRestripeRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(CommitRestripeRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(CancelRestripeRequest, kIdempotentWrite, kNormal);

// Coordinators: users.
FIDELIS_METHOD(AddUserRequest, kWrite, kNormal);
FIDELIS_METHOD(RenewUserRequest, kWrite, kNormal);
FIDELIS_METHOD(RevokeUserRequest, kWrite, kNormal);
FIDELIS_METHOD(ConfirmRevocationsRequest, kRead, kNormal);
FIDELIS_METHOD(UpdateUserRequest, kWrite, kNormal);
FIDELIS_METHOD(GetAccessListRequest, kRead, kControl);
FIDELIS_METHOD(GetAccessReportRequest, kRead, kControl);
FIDELIS_METHOD(ListRevokedServersRequest, kRead, kNormal);
FIDELIS_METHOD(ListUsersRequest, kRead, kNormal);

// Coordinators: maintenance.
FIDELIS_METHOD(GetStatusRequest, kRead, kNormal);
FIDELIS_METHOD(CheckStopRequest, kRead, kNormal);
FIDELIS_METHOD(WaitForIdleMaintenanceRequest, kRead, kNormal);
FIDELIS_METHOD(SetMaintenancePausedRequest, kWrite, kNormal);
FIDELIS_METHOD(RecordPauseRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(SetMachineDrainedRequest, kWrite, kNormal);
FIDELIS_METHOD(ScrubClusterRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(ExpediteRepairRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(ExtendErasureIntervalRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(RecoverCatalogRequest, kIdempotentWrite, kNormal);

// Coordinators: liveness and quorum.
FIDELIS_METHOD(HeartbeatRequest, kIdempotentWrite, kControl);
FIDELIS_METHOD(RelayHeartbeatsRequest, kIdempotentWrite, kControl);
FIDELIS_METHOD(RequireVersionRequest, kIdempotentWrite, kControl);
FIDELIS_METHOD(ReadVersionRequest, kRead, kControl);
FIDELIS_METHOD(GetCatalogSpaceRequest, kRead, kControl);
FIDELIS_METHOD(ProbeLeaderRequest, kRead, kControl);
FIDELIS_METHOD(GetMembershipRequest, kRead, kControl);
FIDELIS_METHOD(CountReachableNodesRequest, kRead, kNormal);
FIDELIS_METHOD(SupervisorReport, kRead, kControl);

// Nodes and coordinators.
FIDELIS_METHOD(RefreshAccessRequest, kIdempotentWrite, kControl);

// Nodes: chunks.
FIDELIS_METHOD(ReadChunksRequest, kRead, kScan);
FIDELIS_METHOD(RunTasksRequest, kRead, kScan);
FIDELIS_METHOD(WriteChunkRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(BuildChunkRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(EraseStripeRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(DeleteChunksRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(DiscardDecodedChunksRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(ReportCorruptionRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(ScrubNodeRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(MarkChunksRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(RetainChunkRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(ExchangeAbortsRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(GetAttemptEvidenceRequest, kRead, kNormal);
FIDELIS_METHOD(BuildSparseChunkRequest, kIdempotentWrite, kNormal);
FIDELIS_METHOD(EncodeSparsePartRequest, kRead, kNormal);
FIDELIS_METHOD(VerifyStripeRequest, kRead, kNormal);
FIDELIS_METHOD(GetInventoryRequest, kRead, kNormal);
FIDELIS_METHOD(GetDescriptorsRequest, kRead, kNormal);
FIDELIS_METHOD(GetNodeStatsRequest, kRead, kNormal);

// Nodes: relaying. These are not of kScan, so they cannot be nested.
FIDELIS_METHOD(RelayCallRequest, kRead, kNormal);
FIDELIS_METHOD(DelegatedCallRequest, kRead, kNormal);

// Nodes: catalog records.
FIDELIS_METHOD(PutRecordRequest, kIdempotentWrite, kControl);
FIDELIS_METHOD(EndorseClaimRequest, kRead, kControl);
FIDELIS_METHOD(ClaimEpochRequest, kIdempotentWrite, kControl);
FIDELIS_METHOD(GetFenceRequest, kRead, kControl);
FIDELIS_METHOD(ListRecordsRequest, kRead, kControl);
FIDELIS_METHOD(GetRecordRequest, kRead, kControl);

}  // namespace fidelis

#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "catalog/history_merge.h"
#include "catalog/stripe_recovery.h"
#include "proto/coordinator.pb.h"
#include "rpc/rpc_client.h"

namespace fidelis {

/// Rebuilds the stripe records of `history` from the descriptors of the chunks on `nodes`, for the
/// catalog of `epoch_number`. The arguments must outlive it. Not thread-safe.
class StripeCollector {
 public:
  StripeCollector(RpcClient& rpc_client, std::span<const proto::HeartbeatRequest> nodes,
                  const MergedHistory& history, uint32_t epoch_number,
                  std::set<uint64_t> chosen_origin_ids)
      : rpc_client_(rpc_client),
        nodes_(nodes),
        history_(history),
        epoch_number_(epoch_number),
        chosen_origin_ids_(std::move(chosen_origin_ids)) {}

  Result<bool> is_commit_readable(const proto::BatchRecord& record) const;
  /// Returns the stripes of the committed `record`, without the abandoned ones.
  /// Errors: kNotFound when the manifest or a whole stripe is missing, or a stripe is ambiguous.
  Result<StripeRecords> recover_content(const proto::BatchRecord& record) const;
  /// Errors: kNotFound when its stripe has too few chunks; those of recover_chunk().
  Result<Buffer> load_site_chunk(const proto::Manifest& manifest, uint32_t site_group_index);
  Status resolve_stripes(const proto::BatchRecord& record, StripeRecords& stripes) const;
  /// Reads the descriptors in ranges of stripes, because each repeats its whole stripe.
  Result<StripeRecords> recover_stripes(uint64_t attempt_id, const std::set<uint64_t>& writer_ids,
                                        const proto::Manifest* manifest = nullptr) const;

 private:
  struct StripeRange {
    /// The chunk files by stripe index.
    std::map<uint32_t, std::vector<DescribedChunk>> copies;
    /// The first stripe after the range that has a chunk file.
    std::optional<uint32_t> next_stripe_index;
  };

  Result<Buffer> load_primary(const proto::Stripe& stripe, uint32_t slot_index) const;
  Result<StripeRecords> recover_stripes(const proto::Manifest& manifest) const;
  Result<StripeRecords> recover_stripes(const proto::BatchRecord& record,
                                        const proto::Manifest& manifest) const;
  Result<StripeRange> collect_copies(uint64_t attempt_id, uint32_t first_stripe_index) const;

  RpcClient& rpc_client_;
  const std::span<const proto::HeartbeatRequest> nodes_;
  const MergedHistory& history_;
  const uint32_t epoch_number_;
  /// The contents that the operator has chosen for ambiguous stripes.
  const std::set<uint64_t> chosen_origin_ids_;
  /// By attempt ID.
  std::map<uint64_t, StripeRecords> compared_stripes_;
};

}  // namespace fidelis

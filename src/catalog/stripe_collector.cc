#include "catalog/stripe_collector.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "catalog/node_calls.h"
#include "catalog/part_recovery.h"
#include "catalog/part_set.h"
#include "catalog/part_verification.h"
#include "catalog/restripe_state.h"
#include "catalog/stripe_origins.h"
#include "executor/chunk_recovery.h"
#include "model/manifest_encoding.h"
#include "model/stripe_record.h"

namespace fidelis {
namespace {

constexpr Duration kDescriptorTimeout = 10min;
/// The parsed descriptors of one stripe take up to 400 KB.
constexpr uint32_t kRangeStripeCount = 256;

}  // namespace

Result<bool> StripeCollector::is_commit_readable(const proto::BatchRecord& record) const {
  const proto::Manifest manifest = history_.load_manifest(record);
  if (manifest.sample_names().empty()) return false;
  const StripeRecords stripes = FIDELIS_TRY(recover_stripes(record, manifest));
  for (const uint32_t index : list_current_stripes(record, manifest)) {
    const auto stripe = stripes.find(index);
    if (stripe == stripes.end() || stripe->second.is_ambiguous || !stripe->second.is_readable)
      return false;
  }
  return true;
}

Result<StripeRecords> StripeCollector::recover_content(const proto::BatchRecord& record) const {
  const auto frame = history_.paged_contents.find(record.manifest().digest());
  if (frame == history_.paged_contents.end()) {
    return make_error(ErrorCode::kNotFound, "no live node holds its manifest");
  }
  const proto::Manifest manifest = FIDELIS_TRY(decompress_manifest(frame->second));
  StripeRecords stripes = FIDELIS_TRY(recover_stripes(record, manifest));
  if (!record.has_current_stripes()) FIDELIS_TRY(resolve_stripes(record, stripes));
  const std::vector<uint32_t> indexes = list_current_stripes(record, manifest);
  for (const uint32_t index : indexes) {
    if (!stripes.contains(index)) {
      return make_error(ErrorCode::kNotFound, "no live node holds stripe_index={}", index);
    }
  }
  FIDELIS_TRY(check_unambiguous_stripes(stripes, indexes));
  StripeRecords committed_stripes;
  for (const uint32_t index : indexes) committed_stripes.insert(stripes.extract(index));
  return committed_stripes;
}

Result<Buffer> StripeCollector::load_site_chunk(const proto::Manifest& manifest,
                                                uint32_t site_group_index) {
  const uint64_t attempt_id = manifest.attempt_id();
  if (!compared_stripes_.contains(attempt_id)) {
    StripeRecords stripes = FIDELIS_TRY(recover_stripes(manifest));
    // No part has written a restripe's stripes, and the merge has yet to say which are current.
    if (!manifest.part_writer_ids().empty()) {
      for (auto& [index, stripe] : FIDELIS_TRY(recover_stripes(attempt_id, {}))) {
        if (index >= manifest.stripe_count()) stripes[index] = std::move(stripe);
      }
    }
    compared_stripes_[attempt_id] = std::move(stripes);
  }
  for (const auto& [index, record] : compared_stripes_[attempt_id]) {
    const auto [stripe, is_readable] = record.parse_stripe();
    const auto slot = std::ranges::find_if(stripe.slots(), [&](const proto::Slot& candidate) {
      return candidate.kind() == proto::SLOT_KIND_SITE &&
             candidate.site_group_index() == site_group_index;
    });
    if (!is_readable || slot == stripe.slots().end()) continue;
    return load_primary(stripe, slot - stripe.slots().begin());
  }
  return make_error(ErrorCode::kNotFound, "no live node holds site_group_index={}",
                    site_group_index);
}

Result<Buffer> StripeCollector::load_primary(const proto::Stripe& stripe,
                                             uint32_t slot_index) const {
  NodeEndpoints nodes;
  for (const proto::HeartbeatRequest& node : nodes_) {
    proto::NodeEndpoint& endpoint = *nodes.Add();
    endpoint.set_node_id(node.node_id());
    endpoint.set_address(node.address());
    endpoint.set_is_live(true);
  }
  return FIDELIS_TRY(recover_chunk(rpc_client_, nodes, stripe, slot_index, false,
                                   {.traffic_class = proto::TRAFFIC_CLASS_MAINTENANCE}))
      .payload.load_all();
}

Status StripeCollector::resolve_stripes(const proto::BatchRecord& record,
                                        StripeRecords& stripes) const {
  return resolve_ambiguous_stripes(history_, record,
                                   std::bind_front(&StripeCollector::load_primary, this), stripes);
}

Result<StripeRecords> StripeCollector::recover_stripes(const proto::Manifest& manifest) const {
  const auto& writer_ids = manifest.part_writer_ids();
  return recover_stripes(manifest.attempt_id(), {writer_ids.begin(), writer_ids.end()}, &manifest);
}

Result<StripeRecords> StripeCollector::recover_stripes(const proto::BatchRecord& record,
                                                       const proto::Manifest& manifest) const {
  if (!record.has_current_stripes()) return recover_stripes(manifest);
  return recover_stripes(record.attempt_id(), {record.current_stripes().writer_id()});
}

Result<StripeRecords> StripeCollector::recover_stripes(uint64_t attempt_id,
                                                       const std::set<uint64_t>& writer_ids,
                                                       const proto::Manifest* manifest) const {
  const StripeOriginIds origin_ids = list_origin_ids(history_, attempt_id, writer_ids, manifest);
  StripeRecords stripes;
  for (std::optional<uint32_t> first_index = 0; first_index;) {
    StripeRange range = FIDELIS_TRY(collect_copies(attempt_id, *first_index));
    for (const auto& [index, copies] : range.copies) {
      std::optional<SerializedStripe> stripe =
          origin_ids.contains(index)
              ? recover_origin_stripe(copies, origin_ids.at(index), epoch_number_)
              : recover_writer_stripe(copies, writer_ids, manifest, epoch_number_);
      if (!stripe) continue;
      stripes[index] =
          stripe->is_ambiguous
              ? recover_origin_stripe(copies, chosen_origin_ids_, epoch_number_).value_or(*stripe)
              : std::move(*stripe);
    }
    first_index = range.next_stripe_index;
  }
  return stripes;
}

Result<StripeCollector::StripeRange> StripeCollector::collect_copies(
    uint64_t attempt_id, uint32_t first_stripe_index) const {
  proto::GetDescriptorsRequest request;
  request.set_attempt_id(attempt_id);
  request.set_first_stripe_index(first_stripe_index);
  const uint64_t end_index = uint64_t{first_stripe_index} + kRangeStripeCount;
  if (std::in_range<uint32_t>(end_index)) request.set_end_stripe_index(end_index);
  auto replies = call_nodes<proto::GetDescriptorsResponse>(rpc_client_, nodes_, request,
                                                           {.timeout = kDescriptorTimeout});
  StripeRange range;
  for (size_t index = 0; index < replies.size(); ++index) {
    const proto::HeartbeatRequest& node = nodes_[index];
    if (!replies[index]) {
      return make_error(ErrorCode::kUnavailable, "node_id={} did not list its chunks: {}",
                        node.node_id(), replies[index].get_error().message);
    }
    if (const uint32_t next_index = replies[index]->message.next_stripe_index(); next_index != 0) {
      range.next_stripe_index = std::min(next_index, range.next_stripe_index.value_or(next_index));
    }
    for (proto::ChunkDescriptor& descriptor : *replies[index]->message.mutable_descriptors()) {
      const proto::ChunkId chunk_id = descriptor.chunk_id();
      if (validate_stripe_chunk(descriptor.stripe(), chunk_id.slot_index(),
                                chunk_id.is_secondary())) {
        range.copies[chunk_id.stripe_index()].push_back(
            {node.node_id(), node.machine(), std::move(descriptor)});
      }
    }
  }
  return range;
}

}  // namespace fidelis

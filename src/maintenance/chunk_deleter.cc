#include "maintenance/chunk_deleter.h"

#include <future>
#include <vector>

#include "base/failpoint.h"
#include "base/random.h"
#include "catalog/part_set.h"
#include "catalog/stripe_origins.h"
#include "maintenance/placement/chunk_position.h"
#include "model/stripe_record.h"
#include "proto/deletion.pb.h"
#include "proto/node.pb.h"

namespace fidelis {
namespace {

/// A dead or paused node fails a call much sooner.
constexpr Duration kDeletionTimeout = 10min;

/// A parity chunk's trailer lists the data chunks that it was computed from. That exposes a record
/// which omits a slot or mixes two versions.
bool matches_trailer(const proto::Stripe& stripe, uint32_t slot_index,
                     const proto::ChunkDescriptor& descriptor) {
  const proto::Stripe& stored = descriptor.stripe();
  const auto has_same_digest = [&](uint32_t index) {
    return get_chunk(stored, index, false).digest() == get_chunk(stripe, index, false).digest();
  };
  if (get_slot_count(stored) != get_slot_count(stripe) || !has_same_digest(slot_index))
    return false;
  if (slot_index < get_data_slot_count(stripe)) return true;
  for (uint32_t index = 0; index < get_data_slot_count(stripe); ++index) {
    if (!has_same_digest(index)) return false;
  }
  return true;
}

}  // namespace

template <typename Request>
Status ChunkDeleter::send_requests(const std::map<uint32_t, Request>& requests) {
  std::map<uint32_t, std::future<Result<proto::Empty>>> responses;
  for (const auto& [node_id, request] : requests) {
    responses[node_id] =
        calls_.submit_call<proto::Empty>(find_address_(node_id), request, kDeletionTimeout);
  }
  Status status;
  for (auto& [node_id, future] : responses) {
    if (const auto response = future.get(); !response && status) {
      status = response.get_error().add_context(fmt::format("node_id={}", node_id));
    }
  }
  return status;
}

Status ChunkDeleter::confirm_record(const proto::BatchRecord& record) {
  std::string serialized_record = record.SerializeAsString();
  const MutexLock lock(mutex_);
  if (calls_.is_cancelled()) return make_error(ErrorCode::kCancelled, "the term has ended");
  std::string& confirmed_record = confirmed_records_[record.attempt_id()];
  if (confirmed_record != serialized_record) FIDELIS_TRY(check_record_(record));
  confirmed_record = std::move(serialized_record);
  return {};
}

Status ChunkDeleter::delete_attempt(const proto::BatchRecord& record,
                                    const std::set<uint32_t>& node_ids,
                                    const std::set<RecordContent>& contents,
                                    bool allows_record_deletion) {
  FIDELIS_CHECK(record.state() == proto::BATCH_STATE_ABORTED ||
                record.state() == proto::BATCH_STATE_WITHDRAWN);
  FIDELIS_TRY(confirm_record(record));
  hit_failpoint("maintenance_before_reclaim");
  std::map<uint32_t, proto::DeleteChunksRequest> requests;
  for (const uint32_t node_id : node_ids) {
    requests[node_id].add_removed_attempt_ids(record.attempt_id());
    requests[node_id].set_allows_record_deletion(allows_record_deletion);
    for (const RecordContent& content : contents)
      *requests[node_id].add_erased_contents() = content.make_message();
  }
  return send_requests(requests);
}

Status ChunkDeleter::replace_contents(const std::set<uint32_t>& node_ids,
                                      const std::set<RecordContent>& contents,
                                      bool allows_record_deletion) {
  std::map<uint32_t, proto::DeleteChunksRequest> requests;
  for (const uint32_t node_id : node_ids) {
    requests[node_id].set_allows_record_deletion(allows_record_deletion);
    for (const RecordContent& content : contents)
      *requests[node_id].add_replaced_contents() = content.make_message();
  }
  return send_requests(requests);
}

Status ChunkDeleter::delete_surplus_chunks(const proto::Stripe& stripe,
                                           std::span<const proto::Tombstone> tombstones,
                                           const std::set<uint32_t>& omitted_slot_indexes) {
  FIDELIS_CHECK(omitted_slot_indexes.size() <= kParitySlotCount);
  for (const proto::Tombstone& tombstone : tombstones) {
    FIDELIS_CHECK(omitted_slot_indexes.empty() || !names_current_chunk(stripe, tombstone));
    const ChunkKey key = make_chunk_key(tombstone.chunk_id());
    if (key.attempt_id != stripe.attempt_id() || key.stripe_index != stripe.stripe_index()) {
      return make_error(ErrorCode::kCorruption, "a tombstone names another stripe: {}",
                        format_chunk_key(key));
    }
  }
  // Retaining a chunk removes its mark, and only marked chunks are deleted. So of several
  // deletions, the one that marks last keeps all the primaries that it has seen.
  return delete_copies(tombstones, [&]() -> Status {
    if (const Status status = retain_primaries(stripe, omitted_slot_indexes); !status) {
      return status.get_error().add_context("the stripe is not complete");
    }
    hit_failpoint("maintenance_before_delete");
    return {};
  });
}

Result<bool> ChunkDeleter::is_foreign_copy(const proto::Stripe& stripe,
                                           const proto::Tombstone& tombstone) {
  proto::RetainChunkRequest request;
  request.set_node_id(tombstone.node_id());
  *request.mutable_chunk_id() = tombstone.chunk_id();
  const auto descriptor = calls_
                              .submit_call<proto::ChunkDescriptor>(
                                  find_address_(tombstone.node_id()), request, kDeletionTimeout)
                              .get();
  if (descriptor) {
    return descriptor->stripe().writer_id() != stripe.writer_id() ||
           compute_origin_id(descriptor->stripe()) != compute_origin_id(stripe);
  }
  if (descriptor.get_error().is_retryable()) return descriptor.get_error();
  return false;
}

Status ChunkDeleter::delete_abandoned_chunks(const Batch& batch,
                                             std::span<const proto::Tombstone> tombstones,
                                             const std::function<Status()>& check_catalog) {
  for (const proto::Tombstone& tombstone : tombstones) {
    FIDELIS_CHECK(tombstone.chunk_id().attempt_id() == batch.record.attempt_id() &&
                  is_stripe_abandoned(batch, tombstone.chunk_id().stripe_index()));
  }
  return delete_copies(tombstones, [&]() -> Status {
    FIDELIS_TRY(confirm_record(batch.record));
    return check_catalog ? check_catalog() : Status();
  });
}

Status ChunkDeleter::delete_copies(std::span<const proto::Tombstone> tombstones,
                                   const std::function<Status()>& check_deletion) {
  const uint64_t deletion_id = generate_random_id();
  std::map<uint32_t, proto::MarkChunksRequest> marks;
  std::map<uint32_t, proto::DeleteChunksRequest> deletions;
  for (const proto::Tombstone& tombstone : tombstones) {
    const auto add_tombstone = [&](auto& request) {
      request.set_deletion_id(deletion_id);
      *request.add_tombstones() = tombstone;
    };
    add_tombstone(marks[tombstone.node_id()]);
    add_tombstone(deletions[tombstone.node_id()]);
  }
  FIDELIS_TRY(send_requests(marks));
  FIDELIS_TRY(check_deletion());
  return send_requests(deletions);
}

Status ChunkDeleter::retain_primaries(const proto::Stripe& stripe,
                                      const std::set<uint32_t>& omitted_slot_indexes) {
  FIDELIS_TRY(validate_stripe(stripe));
  std::map<uint32_t, std::future<Result<proto::ChunkDescriptor>>> responses;
  for (uint32_t slot_index = 0; slot_index < get_slot_count(stripe); ++slot_index) {
    if (omitted_slot_indexes.contains(slot_index)) continue;
    proto::RetainChunkRequest request;
    request.set_node_id(get_chunk(stripe, slot_index, false).node_id());
    *request.mutable_chunk_id() = make_chunk_id(stripe, slot_index, false);
    responses[slot_index] = calls_.submit_call<proto::ChunkDescriptor>(
        find_address_(request.node_id()), request, kDeletionTimeout);
  }
  for (auto& [slot_index, response] : responses) {
    if (matches_trailer(stripe, slot_index, FIDELIS_TRY(response.get()))) continue;
    return make_error(ErrorCode::kCorruption, "the record differs from the trailer of {}",
                      format_chunk_key(make_chunk_key(stripe, slot_index, false)));
  }
  return {};
}

}  // namespace fidelis

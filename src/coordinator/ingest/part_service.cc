#include "coordinator/ingest/part_service.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/compression.h"
#include "base/failpoint.h"
#include "catalog/attempt_evidence.h"
#include "catalog/catalog_keys.h"
#include "coordinator/add_method.h"
#include "coordinator/ingest/part_transitions.h"
#include "coordinator/ingest/stripe_confirmation.h"
#include "coordinator/planning/batch_index.h"
#include "model/manifest_encoding.h"

namespace fidelis {
namespace {

/// An event record travels as one attachment.
constexpr size_t kMaxFrameBytes = kMaxAttachmentBytes - (1 << 20);

Transaction require_lease(uint64_t attempt_id, uint64_t writer_id) {
  return Transaction().require_presence(PartKeys(attempt_id).make_lease_key(writer_id));
}

/// Returns whether `parts` has changed.
Result<bool> add_indexes(const proto::AllocateIndexesRequest& request, PartSet& parts) {
  proto::PartAllocation& allocation = parts.allocation;
  proto::PartWriter& writer = *parts.find_writer(request.writer_id());
  bool has_changed = false;
  if (allocation.sample_group_count() == 0 && request.sample_group_count() != 0) {
    allocation.set_sample_group_count(request.sample_group_count());
    has_changed = true;
  }
  if (std::cmp_less(writer.site_group_indexes_size(), request.site_group_count())) {
    writer.add_site_group_indexes(allocation.site_group_count());
    allocation.set_site_group_count(allocation.site_group_count() + 1);
    has_changed = true;
  }
  if (std::cmp_greater_equal(writer.stripe_indexes_size(), request.stripe_count()) ||
      !has_window_capacity(allocation, writer, request.write_window())) {
    return has_changed;
  }
  const uint32_t stripe_index = allocation.stripe_count();
  FIDELIS_TRY(BatchIndex::check_stripe_index(stripe_index));
  writer.add_stripe_indexes(stripe_index);
  writer.add_window_stripe_indexes(stripe_index);
  allocation.set_stripe_count(stripe_index + 1);
  return true;
}

using LineRanges = std::set<std::pair<uint32_t, uint32_t>>;

/// Returns the dictionary lines of the finished parts, and of the writers other than `writer_id`.
LineRanges list_other_lines(const PartSet& parts, uint64_t writer_id) {
  LineRanges ranges;
  const auto add_lines = [&](const proto::PartWriter& writer) {
    for (const proto::LineRange& range : writer.dictionary_lines()) {
      ranges.emplace(range.start(), range.end());
    }
  };
  for (const proto::PartWriter& writer : parts.allocation.writers()) {
    if (writer.writer_id() != writer_id) add_lines(writer);
  }
  for (const auto& [part_index, part] : parts.finished_parts) {
    if (part.writer().dictionary_lines().empty()) ranges.emplace(0, UINT32_MAX);
    add_lines(part.writer());
  }
  return ranges;
}

void copy_declarations(const proto::Manifest& manifest, proto::Manifest& declarations) {
  *declarations.mutable_contigs() = manifest.contigs();
  *declarations.mutable_format_keys() = manifest.format_keys();
  *declarations.mutable_info_keys() = manifest.info_keys();
  declarations.set_has_phase_prefixes(manifest.has_phase_prefixes());
}

/// The batch may have been committed since the first copy of the request.
bool is_part_finished(const CatalogSnapshot& snapshot, const proto::FinishPartRequest& request) {
  if (const std::optional<PartSet> parts = PartSet::load_parts(snapshot, request.attempt_id())) {
    return std::ranges::any_of(parts->finished_parts, [&](const auto& entry) {
      return entry.second.writer().writer_id() == request.writer_id();
    });
  }
  const Batch* batch = snapshot.find_batch(request.attempt_id());
  return batch != nullptr && batch->is_committed() &&
         std::ranges::count(batch->manifest->part_digests(),
                            request.description().content_digest()) != 0;
}

Status confirm_writer_stripes(const CoordinatorContext& context, const Batch& batch,
                              const proto::PartWriter& writer) {
  Batch own_stripes{.record = batch.record};
  for (const uint32_t index : writer.stripe_indexes()) {
    if (batch.find_stripe(index) == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "stripe_index={} is not recorded", index);
    }
    own_stripes.stripes.push_back(batch.stripes[index]);
  }
  return confirm_primaries(context, own_stripes);
}

/// For a request that is_part_finished() accepts. The earlier copy may not have been acknowledged.
Status confirm_finished_part(const CoordinatorContext& context, const CatalogSnapshot& snapshot,
                             const proto::FinishPartRequest& request) {
  const Batch& batch = *snapshot.find_batch(request.attempt_id());
  if (const std::optional<PartSet> parts = PartSet::load_parts(snapshot, request.attempt_id())) {
    for (const auto& [part_index, part] : parts->finished_parts) {
      if (part.writer().writer_id() != request.writer_id()) continue;
      return confirm_writer_stripes(context, batch, part.writer());
    }
  }
  return confirm_primaries(context, batch);
}

}  // namespace

PartService::PartService(const CoordinatorContext& context) : context_(context) {
  constexpr Access kAccess = Access::kIngesterOrAbove;
  add_method(context, kAccess, Audit::kOmitted, *this, &PartService::extend_dictionary);
  add_method(context, kAccess, Audit::kOmitted, *this, &PartService::allocate_indexes);
  add_method(context, kAccess, Audit::kRecorded, *this, &PartService::finish_part);
  add_method(context, kAccess, Audit::kRecorded, *this, &PartService::get_parts);
}

Result<proto::ExtendDictionaryResponse> PartService::extend_dictionary(
    const proto::ExtendDictionaryRequest& request) {
  if (request.text().empty() != request.lines().empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the dictionary has size_bytes={} and line_range_count={}; upgrade the client",
        request.text().size(), request.lines_size());
  }
  proto::ExtendDictionaryResponse response;
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    PartSet parts =
        FIDELIS_TRY(get_writer_parts(snapshot, request.attempt_id(), request.writer_id()));
    proto::PartAllocation& allocation = parts.allocation;
    const LineRanges other_lines = list_other_lines(parts, request.writer_id());
    if (request.text().empty() || allocation.dictionary_version() != request.base_version()) {
      for (const auto& [start, end] : other_lines) {
        proto::LineRange& range = *response.add_other_lines();
        range.set_start(start);
        range.set_end(end);
      }
      if (!allocation.has_dictionary()) return {};
      response.set_version(allocation.dictionary_version());
      response.set_text(FIDELIS_TRY(snapshot.read_paged_value(allocation.dictionary())));
      return {};
    }
    Transaction transaction = require_lease(request.attempt_id(), request.writer_id());
    // Lines that already apply cannot conflict with a concurrent request, which need not be
    // repeated.
    const auto is_listed = [&](const proto::LineRange& range) {
      return other_lines.contains({range.start(), range.end()});
    };
    if (!std::ranges::all_of(request.lines(), is_listed)) {
      const proto::PagedValue dictionary = FIDELIS_TRY(context_.catalog.write_paged_value(
          PartKeys(request.attempt_id()).page_prefix, request.text(), transaction));
      if (allocation.has_dictionary() && allocation.dictionary().digest() != dictionary.digest()) {
        transaction.delete_prefix(allocation.dictionary().key_prefix());
      }
      *allocation.mutable_dictionary() = dictionary;
      allocation.set_dictionary_version(request.base_version() + 1);
    }
    *parts.find_writer(request.writer_id())->mutable_dictionary_lines() = request.lines();
    parts.add_allocation_change(transaction);
    FIDELIS_TRY(context_.catalog.commit_transaction(std::move(transaction)));
    response.set_version(allocation.dictionary_version());
    response.set_text(request.text());
    response.set_is_applied(true);
    return {};
  }));
  return response;
}

Result<proto::AllocateIndexesResponse> PartService::allocate_indexes(
    const proto::AllocateIndexesRequest& request) {
  proto::AllocateIndexesResponse response;
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) -> Status {
    PartSet parts =
        FIDELIS_TRY(get_writer_parts(snapshot, request.attempt_id(), request.writer_id()));
    if (FIDELIS_TRY(add_indexes(request, parts))) {
      Transaction transaction = require_lease(request.attempt_id(), request.writer_id());
      // The last stored renewal may be older than the timeout of the write window.
      transaction.put_value(PartKeys(request.attempt_id()).make_lease_key(request.writer_id()), "");
      parts.add_allocation_change(transaction);
      FIDELIS_TRY(context_.catalog.commit_transaction(std::move(transaction)));
    }
    *response.mutable_writer() = *parts.find_writer(request.writer_id());
    response.set_sample_group_count(parts.allocation.sample_group_count());
    return {};
  }));
  return response;
}

Result<proto::Empty> PartService::finish_part(const proto::FinishPartRequest& request) {
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
    return publish_plan(snapshot, request.attempt_id());
  }));
  bool has_confirmed_chunks = false;
  FIDELIS_TRY(retry_transaction(context_.catalog, [&](const CatalogSnapshot& snapshot) {
    return publish_part(snapshot, request, has_confirmed_chunks);
  }));
  FIDELIS_TRY(context_.event_log.replicate_events());
  FIDELIS_TRY(AttemptEvidence(context_, request.attempt_id()).check_not_aborted());
  return proto::Empty();
}

/// The plan has its own event, so that the sample names are recorded once and not with each part.
Status PartService::publish_plan(const CatalogSnapshot& snapshot, uint64_t attempt_id) {
  std::optional<PartSet> parts = PartSet::load_parts(snapshot, attempt_id);
  if (!parts || parts->plan.sequence() != 0) return {};
  parts->plan.set_sequence(snapshot.get_last_sequence() + 1);
  const std::string key = PartKeys(attempt_id).plan;
  FIDELIS_TRY(context_.event_log.append_event(
      snapshot,
      Transaction().require_presence(key).put_value(key, parts->plan.SerializeAsString())));
  return {};
}

Status PartService::publish_part(const CatalogSnapshot& snapshot,
                                 const proto::FinishPartRequest& request,
                                 bool& has_confirmed_chunks) {
  if (is_part_finished(snapshot, request))
    return confirm_finished_part(context_, snapshot, request);
  PartSet parts =
      FIDELIS_TRY(get_writer_parts(snapshot, request.attempt_id(), request.writer_id()));
  proto::FinishedPart part;
  *part.mutable_writer() = *parts.find_writer(request.writer_id());
  part.set_content_digest(request.description().content_digest());

  const Batch& batch = *snapshot.find_batch(request.attempt_id());
  if (!has_confirmed_chunks) FIDELIS_TRY(confirm_writer_stripes(context_, batch, part.writer()));
  has_confirmed_chunks = true;

  const auto frame = compress_zstd(view_as_bytes(request.description().SerializeAsString()));
  if (frame.size() > kMaxFrameBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the part's description has size_bytes={}, more than {}; split the part",
                      frame.size(), kMaxFrameBytes);
  }
  const PartKeys keys(request.attempt_id());
  Transaction transaction = require_lease(request.attempt_id(), request.writer_id());
  *part.mutable_description() = FIDELIS_TRY(
      context_.catalog.write_paged_value(keys.page_prefix, view_as_text(frame), transaction));
  transaction.delete_key(keys.make_lease_key(request.writer_id()))
      .put_value(keys.make_finished_key(part.writer().part_index()), part.SerializeAsString());
  FIDELIS_TRY(context_.event_log.append_event(snapshot, std::move(transaction)));
  hit_failpoint("commit_after_transaction");
  return {};
}

Result<proto::GetPartsResponse> PartService::get_parts(const proto::GetPartsRequest& request) {
  const SnapshotPointer snapshot = FIDELIS_TRY(context_.catalog.synchronize_snapshot());
  const Batch* batch = snapshot->find_committed_batch(request.batch_name());
  if (batch == nullptr) batch = find_reserved_batch(*snapshot, request.batch_name());
  if (batch == nullptr) {
    // This answer acknowledges a repeated abort, whose first request may have failed.
    if (std::ranges::any_of(snapshot->get_batches(), [&](const auto& entry) {
          return entry.second->record.batch_name() == request.batch_name() &&
                 has_abort_event(*snapshot, entry.first);
        })) {
      FIDELIS_TRY(context_.event_log.replicate_events());
    }
    return make_error(ErrorCode::kNotFound,
                      "batch \"{:.200}\" has no parts: none was ingested, or they were aborted or "
                      "have expired",
                      request.batch_name());
  }
  proto::GetPartsResponse response;
  response.set_attempt_id(batch->record.attempt_id());
  response.set_is_committed(batch->is_committed());
  if (batch->is_committed() && request.includes_committed_declarations()) {
    copy_declarations(*batch->manifest, *response.mutable_committed_declarations());
  }
  const std::optional<PartSet> parts = PartSet::load_parts(*snapshot, response.attempt_id());
  if (!parts) return response;
  response.set_part_count(parts->plan.part_count());
  if (request.includes_reservation()) *response.mutable_reservation() = *batch->manifest;
  for (const uint32_t part_index : request.part_indexes()) {
    if (!parts->finished_parts.contains(part_index)) FIDELIS_TRY(check_all_parts_finished(*parts));
  }
  for (const auto& [part_index, part] : parts->finished_parts) {
    if (std::ranges::count(request.part_indexes(), part_index) == 0) continue;
    const std::string frame = FIDELIS_TRY(snapshot->read_paged_value(part.description()));
    *response.add_descriptions() = FIDELIS_TRY(decompress_description(frame));
  }
  return response;
}

}  // namespace fidelis

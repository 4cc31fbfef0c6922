#include "executor/manifest_cache.h"

#include <algorithm>

#include "base/compression.h"
#include "executor/session.h"
#include "executor/tuning.h"
#include "model/manifest_encoding.h"
#include "model/manifest_parts.h"
#include "proto/manifest_parts.pb.h"

namespace fidelis {

struct ManifestCache::PartLoad {
  const ManifestQuery* query = nullptr;
  uint32_t part_index = kDescriptionPartIndex;
  /// Those of the query whose names are in this part.
  std::span<const uint32_t> sample_indexes;
  Part part;

  auto get_key() const { return std::pair(query->manifest_digest, part_index); }

  void set_part(proto::Manifest message, ContigInterner& interner) {
    if (part_index == kDescriptionPartIndex) {
      part.description = std::make_shared<BatchDescription>(std::move(message), interner);
    } else {
      part.names = std::make_shared<proto::Manifest>(std::move(message));
    }
  }

  /// Takes a part that may be of a later digest, and so must not be cached under this one.
  Status use_later_part(std::string_view frame, ContigInterner& interner) {
    set_part(FIDELIS_TRY(decompress_manifest(frame)), interner);
    for (const uint32_t sample_index : sample_indexes) {
      const auto name_index = static_cast<int>(sample_index % kSampleNamesPerPart);
      if (name_index < part.names->sample_names_size() &&
          part.names->sample_names(name_index).empty()) {
        return make_error(ErrorCode::kConflict,
                          "sample_index={} of attempt_id={:016x} was withdrawn after the plan",
                          sample_index, query->attempt_id);
      }
    }
    return {};
  }

  Status add_content(ManifestContent& content) const {
    if (part_index == kDescriptionPartIndex) content.description = part.description;
    for (const uint32_t sample_index : sample_indexes) {
      const auto name_index = static_cast<int>(sample_index % kSampleNamesPerPart);
      if (name_index >= part.names->sample_names_size()) {
        return make_error(ErrorCode::kCorruption, "attempt_id={:016x} lacks sample_index={}",
                          query->attempt_id, sample_index);
      }
      content.sample_names.append_name(part.names, name_index);
    }
    return {};
  }
};

Result<std::vector<ManifestContent>> ManifestCache::load_manifests(
    Session& session, std::span<const ManifestQuery> queries, ThreadPool& thread_pool) {
  std::vector<PartLoad> loads;
  for (const ManifestQuery& query : queries) {
    if (query.loads_description) loads.push_back({.query = &query});
    for (std::span<const uint32_t> rest = query.sample_indexes; !rest.empty();) {
      const uint32_t part_index = get_name_part_index(rest.front());
      const auto end = std::ranges::upper_bound(rest, part_index, {}, get_name_part_index);
      loads.push_back(
          {.query = &query, .part_index = part_index, .sample_indexes = {rest.begin(), end}});
      rest = {end, rest.end()};
    }
  }
  ++consecutive_hit_count_;
  std::vector<PartLoad*> misses;
  std::vector<PartLoad*> included_loads;
  for (PartLoad& load : loads) {
    load.part = parts_.find_value(load.get_key()).value_or(Part());
    const bool is_included =
        load.part_index == kDescriptionPartIndex && !load.query->description_frame.empty();
    if (!load.part.description && !load.part.names)
      (is_included ? included_loads : misses).push_back(&load);
  }
  FIDELIS_TRY(thread_pool.run_parallel(included_loads.size(), [&](size_t index) {
    return insert_part(*included_loads[index], included_loads[index]->query->description_frame);
  }));
  for (std::span<PartLoad* const> rest = misses; !rest.empty();) {
    const auto page = rest.first(std::min(rest.size(), tuning::kMaxRequestedPartCount));
    rest = rest.subspan(FIDELIS_TRY(fetch_parts(session, page, thread_pool)));
  }
  std::vector<ManifestContent> contents(queries.size());
  for (const PartLoad& load : loads) {
    FIDELIS_TRY(load.add_content(contents[load.query - queries.data()]));
  }
  return contents;
}

Result<size_t> ManifestCache::fetch_parts(Session& session, std::span<PartLoad* const> loads,
                                          ThreadPool& thread_pool) {
  proto::GetManifestPartsRequest request;
  for (const PartLoad* load : loads) {
    proto::ManifestPartId& id = *request.add_part_ids();
    id.set_attempt_id(load->query->attempt_id);
    id.set_manifest_digest(load->query->manifest_digest);
    id.set_part_index(load->part_index);
  }
  const auto response =
      FIDELIS_TRY(session.call_coordinator<proto::GetManifestPartsResponse>(request));
  const size_t frame_count = response.frames_size();
  if (frame_count == 0 || frame_count > loads.size()) {
    return make_error(ErrorCode::kCorruption, "received frame_count={} for part_count={}",
                      frame_count, loads.size());
  }
  FIDELIS_TRY(thread_pool.run_parallel(frame_count, [&](size_t index) {
    const std::string& frame = response.frames(static_cast<int>(index));
    return response.has_outdated_digest() ? loads[index]->use_later_part(frame, interner_)
                                          : insert_part(*loads[index], frame);
  }));
  return frame_count;
}

Status ManifestCache::insert_part(PartLoad& load, std::string_view frame) {
  const ByteBudget::Reservation reservation = parsing_budget_.wait_for_bytes(
      FIDELIS_TRY(read_zstd_content_size(view_as_bytes(frame), kMaxManifestBytes)));
  proto::Manifest message = FIDELIS_TRY(decompress_manifest(frame));
  // It includes the contigs, of which this part may become the only user.
  const size_t size_bytes = estimate_parsed_bytes(message);
  load.set_part(std::move(message), interner_);
  parts_.insert_value(load.get_key(), load.part, size_bytes);
  is_empty_ = false;
  if (load.part_index == kDescriptionPartIndex) consecutive_hit_count_ = 0;
  return {};
}

uint32_t ManifestCache::choose_max_description_bytes(bool names_samples) const {
  if (is_empty_) return UINT32_MAX;
  return names_samples && consecutive_hit_count_ < tuning::kWarmHitCount
             ? tuning::kSpeculativeDescriptionBytes
             : 0;
}

std::shared_ptr<const ContigList> ManifestCache::get_contigs() const {
  const MutexLock lock(mutex_);
  return contigs_;
}

void ManifestCache::set_contigs(std::shared_ptr<const ContigList> contigs) {
  const MutexLock lock(mutex_);
  contigs_ = std::move(contigs);
}

}  // namespace fidelis

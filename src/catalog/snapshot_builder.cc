#include "catalog/snapshot_builder.h"

#include <charconv>

#include "base/text.h"
#include "catalog/block_ends.h"
#include "catalog/catalog_keys.h"
#include "model/format_version.h"
#include "model/manifest_encoding.h"
#include "model/record_span.h"

namespace fidelis {
namespace {

/// Parses the number in the `part_index`-th slash-separated part of `key`.
Result<uint64_t> parse_key_part(const std::string& key, size_t part_index, int base) {
  const std::vector<std::string_view> parts = split_text(key, '/');
  uint64_t number = 0;
  if (part_index >= parts.size() ||
      std::from_chars(parts[part_index].begin(), parts[part_index].end(), number, base).ec !=
          std::errc()) {
    return make_error(ErrorCode::kCorruption, "invalid catalog key: key={}", key);
  }
  return number;
}

Status parse_record(const KeyValue& entry, google::protobuf::MessageLite& record) {
  if (record.ParseFromString(entry.value)) return {};
  return make_error(ErrorCode::kCorruption, "invalid catalog value: key={}", entry.key);
}

/// Makes `shared` point to a private copy, unless `copy` is one already.
template <typename T>
T& copy_on_write(std::shared_ptr<const T>& shared, std::shared_ptr<T>& copy) {
  if (!copy) shared = copy = shared ? std::make_shared<T>(*shared) : std::make_shared<T>();
  return *copy;
}

/// Makes build_snapshot() load it again.
void unload_manifest(Batch& batch) {
  batch.manifest = std::make_shared<proto::Manifest>();
  batch.compressed_manifest = std::make_shared<std::string>();
  batch.has_erased_ends = false;
}

}  // namespace

SnapshotBuilder::SnapshotBuilder(const CatalogSnapshot& base)
    : snapshot_(std::make_shared<CatalogSnapshot>(base)) {}

Status SnapshotBuilder::apply_change(WatchEvent change) {
  const std::string& key = change.entry.key;
  if (key.starts_with(kStripePrefix)) return apply_stripe_change(std::move(change));
  if (key.starts_with(kBatchPrefix)) return apply_batch_change(change);
  if (key.starts_with(kNodePrefix)) return apply_node_change(change);
  if (key.starts_with("manifests/")) FIDELIS_TRY(apply_manifest_change(key));
  apply_value_change(std::move(change));
  return {};
}

Result<SnapshotPointer> SnapshotBuilder::build_snapshot(int64_t revision, uint64_t content_digest,
                                                        uint64_t epoch) {
  FIDELIS_TRY(check_format_version(
      kCatalogFormat, snapshot_->parse_value<proto::CatalogHead>(kHeadKey).format_version()));
  for (auto& [attempt_id, batch] : changed_batches_) {
    while (!batch->stripes.empty() && !batch->stripes.back()) batch->stripes.pop_back();
    if (batch->stripes.empty()) batch->stripes.shrink_to_fit();
    if (batch->mod_revision == 0 && batch->stripes.empty()) snapshot_->batches_.erase(attempt_id);
    if (!batch->record.has_manifest() || !batch->compressed_manifest->empty()) continue;
    if (const Status status = load_manifest(*batch); !status) {
      if (status.has_code(ErrorCode::kUnsupported)) return status.get_error();
      return make_error(ErrorCode::kCorruption, "manifest of batch_name={}: {}",
                        batch->record.batch_name(), status.get_error().message);
    }
  }
  snapshot_->version_ = {revision, content_digest};
  snapshot_->epoch_ = epoch;
  return std::move(snapshot_);
}

Batch& SnapshotBuilder::get_mutable_batch(uint64_t attempt_id) {
  return copy_on_write(snapshot_->batches_[attempt_id], changed_batches_[attempt_id]);
}

Status SnapshotBuilder::apply_batch_change(const WatchEvent& change) {
  Batch& batch = get_mutable_batch(FIDELIS_TRY(parse_key_part(change.entry.key, 1, 16)));
  const std::string previous_digest = batch.record.manifest().digest();
  const auto get_ends_version = [&] {
    return std::pair(batch.record.withdrawn_sample_indexes_size(),
                     batch.record.current_stripes().writer_id());
  };
  const auto previous_version = get_ends_version();
  FIDELIS_TRY(parse_record(change.entry, batch.record));
  batch.mod_revision = change.is_deletion ? 0 : change.entry.mod_revision;
  if (batch.record.manifest().digest() != previous_digest ||
      (get_ends_version() != previous_version && defines_block_length(*batch.manifest))) {
    unload_manifest(batch);
  }
  return {};
}

Status SnapshotBuilder::apply_manifest_change(const std::string& key) {
  if (!key.ends_with(make_replacement_key("/")) && !key.ends_with("/block_ends")) return {};
  unload_manifest(get_mutable_batch(FIDELIS_TRY(parse_key_part(key, 1, 16))));
  return {};
}

Status SnapshotBuilder::apply_stripe_change(WatchEvent change) {
  Batch& batch = get_mutable_batch(FIDELIS_TRY(parse_key_part(change.entry.key, 1, 16)));
  const uint64_t stripe_index = FIDELIS_TRY(parse_key_part(change.entry.key, 2, 10));
  if (stripe_index >= batch.stripes.size()) batch.stripes.resize(stripe_index + 1);
  batch.stripes[stripe_index] = change.is_deletion
                                    ? nullptr
                                    : std::make_shared<StoredStripe>(std::move(change.entry.value),
                                                                     change.entry.mod_revision);
  return {};
}

Status SnapshotBuilder::apply_node_change(const WatchEvent& change) {
  const auto node_id = static_cast<uint32_t>(FIDELIS_TRY(parse_key_part(change.entry.key, 1, 10)));
  CatalogSnapshot::NodeMap& nodes = copy_on_write(snapshot_->nodes_, changed_nodes_);
  if (change.is_deletion) {
    nodes.erase(node_id);
    return {};
  }
  nodes[node_id].mod_revision = change.entry.mod_revision;
  return parse_record(change.entry, nodes[node_id].record);
}

void SnapshotBuilder::apply_value_change(WatchEvent change) {
  CatalogSnapshot::ValueMap& values = copy_on_write(snapshot_->values_, changed_values_);
  if (change.is_deletion) {
    values.erase(change.entry.key);
    return;
  }
  const auto entry = std::make_shared<const KeyValue>(std::move(change.entry));
  values[entry->key] = entry;
}

Status SnapshotBuilder::load_manifest(Batch& batch) const {
  std::string frame = FIDELIS_TRY(snapshot_->read_paged_value(batch.record.manifest()));
  proto::Manifest manifest = FIDELIS_TRY(decompress_manifest(frame));
  // Earlier versions stored exact ends. Plans and clients must use the same bounds.
  batch.has_erased_ends = apply_block_ends(*snapshot_, batch.record, manifest);
  batch.manifest = std::make_shared<proto::Manifest>(std::move(manifest));
  batch.compressed_manifest = std::make_shared<std::string>(std::move(frame));
  return {};
}

}  // namespace fidelis

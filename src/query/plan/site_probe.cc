#include "query/plan/site_probe.h"

namespace fidelis {

Result<std::unique_ptr<Scan>> open_site_probe(ScanClient& client, const ScanRequest& request,
                                              const ScanSnapshot& snapshot, ScanBatch batch,
                                              SiteColumnMask columns) {
  ScanSnapshot site_snapshot{
      .revision = snapshot.revision, .contigs = snapshot.contigs, .nodes = snapshot.nodes};
  if (batch.removed_fields || batch.needs_span_redaction)
    site_snapshot.usage_snapshot = snapshot.usage_snapshot;
  batch.field_ids.clear();
  batch.needs_recount = batch.reads_stored_counts = false;
  site_snapshot.batches.push_back(std::move(batch));
  return client.open_planned_scan({{.regions = request.regions,
                                    .field_names = std::vector<std::string>(),
                                    .site_columns = columns,
                                    .info_key_names = request.info_key_names,
                                    .memory_limit_bytes = request.memory_limit_bytes},
                                   std::move(site_snapshot)});
}

Result<bool> has_matching_record(ScanClient& client, const ScanRequest& request,
                                 const ScanSnapshot& snapshot, size_t batch_index,
                                 SiteColumnMask columns,
                                 const std::function<bool(const Record&)>& is_match) {
  const RecordSchema schema = make_record_schema(*snapshot.batches[batch_index].manifest);
  const std::unique_ptr<Scan> scan = FIDELIS_TRY(
      open_site_probe(client, request, snapshot, snapshot.batches[batch_index], columns));
  bool has_match = false;
  const Status status = scan->consume_blocks([&](const RowBlock& block) -> Status {
    for (uint32_t index = 0; index < block.row_count; ++index) {
      has_match = is_match({*block.batches[0].sites, index, schema});
      if (has_match) return make_error(ErrorCode::kCancelled, "the probe is complete");
    }
    return {};
  });
  if (!has_match) FIDELIS_TRY(status);
  return has_match;
}

}  // namespace fidelis

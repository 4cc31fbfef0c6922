#include "query/scan/local_genotype_layout.h"

#include <algorithm>

#include "matrix/field_cells.h"

namespace fidelis {

bool omit_unavailable_local_fields(const ScanRequest& request, const proto::Manifest& manifest,
                                   CallFields& fields) {
  const auto is_unavailable = [&](std::optional<FieldId> field_id) {
    return field_id && !check_field_layout(request, manifest, {&*field_id, 1});
  };
  const auto local_ids = {fields.local_genotype, fields.local_alleles, fields.local_alternates};
  if (!fields.genotype || is_unavailable(fields.genotype) ||
      std::ranges::none_of(local_ids, is_unavailable)) {
    return false;
  }
  fields.local_genotype = fields.local_alleles = fields.local_alternates = std::nullopt;
  return true;
}

Result<bool> has_local_calls(ScanClient& client, const ScanRequest& request,
                             const ScanSnapshot& snapshot, size_t batch_index) {
  ScanSnapshot site_snapshot{.revision = snapshot.revision,
                             .batches = {snapshot.batches[batch_index]},
                             .contigs = snapshot.contigs,
                             .nodes = snapshot.nodes};
  ScanBatch& batch = site_snapshot.batches[0];
  batch.field_ids.clear();
  batch.needs_recount = false;
  const CallFields fields = make_record_schema(*batch.manifest).fields;
  const auto needs_local_genotype = [&](const RecordFormat& format) {
    const auto is_genotype = [&](const RecordField& field) {
      return field.field_id == fields.genotype && FieldCells{field.shape}.has_integers();
    };
    return std::ranges::none_of(format, is_genotype) &&
           std::ranges::count(format, fields.local_genotype, &RecordField::field_id) > 0;
  };
  const std::unique_ptr<Scan> scan =
      FIDELIS_TRY(client.open_pinned_scan({.regions = request.regions,
                                           .field_names = std::vector<std::string>(),
                                           .site_columns = kSiteCore,
                                           .memory_limit_bytes = request.memory_limit_bytes},
                                          std::move(site_snapshot)));
  bool has_local_call = false;
  const Status status = scan->consume_blocks([&](const RowBlock& block) -> Status {
    for (uint32_t index = 0; index < block.row_count; ++index) {
      has_local_call = needs_local_genotype(block.batches[0].sites->get_format(index));
      if (has_local_call) return make_error(ErrorCode::kCancelled, "the probe is complete");
    }
    return {};
  });
  if (!has_local_call) FIDELIS_TRY(status);
  return has_local_call;
}

}  // namespace fidelis

#include "query/plan/local_genotype_layout.h"

#include <algorithm>

#include "matrix/field_cells.h"
#include "query/plan/site_probe.h"

namespace fidelis {

bool omit_unavailable_local_fields(const ScanRequest& request, const proto::Manifest& manifest,
                                   CallFields& fields) {
  const auto is_unavailable = [&](std::optional<FieldId> field_id) {
    return field_id && !check_field_layout(request, manifest, {&*field_id, 1});
  };
  const auto local_ids = {fields.local_genotype, fields.local_alleles, fields.local_alternates};
  if (!fields.genotype || fields.corrects_block_genotypes() || is_unavailable(fields.genotype) ||
      std::ranges::none_of(local_ids, is_unavailable)) {
    return false;
  }
  fields.local_genotype = fields.local_alleles = fields.local_alternates = std::nullopt;
  return true;
}

Result<bool> has_local_calls(ScanClient& client, const ScanRequest& request,
                             const ScanSnapshot& snapshot, size_t batch_index) {
  const auto needs_local_genotype = [](const Record& record) {
    const CallFields& fields = record.schema.fields;
    const RecordFormat& format = record.sites.get_format(record.site_index);
    const auto is_genotype = [&](const RecordField& field) {
      return field.field_id == fields.genotype && FieldCells{field.shape}.has_integers();
    };
    return std::ranges::none_of(format, is_genotype) &&
           std::ranges::count(format, fields.local_genotype, &RecordField::field_id) > 0;
  };
  return has_matching_record(client, request, snapshot, batch_index, kSiteCore,
                             needs_local_genotype);
}

}  // namespace fidelis

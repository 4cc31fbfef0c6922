#include "query/rows/dosage_mask.h"

#include <algorithm>

#include "matrix/shape_narrowing.h"
#include "matrix/undecided_mask.h"
#include "query/rows/cell_conversion.h"

namespace fidelis {

Status mask_dosages(const ViewPlan& plan, const RowBlock& block, const MatrixRow& row,
                    std::span<BatchField> fields, ScratchArena& arena) {
  for (BatchField& field : fields) {
    const size_t cell_size = field.cells.shape.get_cell_size();
    if (field.key_index != plan.dosage_key_index || cell_size == 0) continue;
    const SiteSource& source =
        *std::ranges::lower_bound(row.sources, field.batch_index, {}, &SiteSource::batch_index);
    const BatchRules& rules = plan.matrix->batches[field.batch_index];
    const Result<ByteSpan> failures = flag_masked_samples(
        block.batches[field.batch_index].cells, source.site_index, rules.schema.fields, arena);
    if (!failures) return rules.add_batch_name(failures.get_error());
    uint8_t* const cells = arena.allocate_bytes(failures->size() * cell_size);
    std::copy_n(field.cells.data, failures->size() * cell_size, cells);
    for (size_t sample = 0; sample < failures->size(); ++sample) {
      if ((*failures)[sample] == 0) continue;
      fill_missing_cells(field.cells.shape, /*is_genotype=*/false, 1, cells + (sample * cell_size));
    }
    field.cells.data = cells;
    field.is_temporary = true;
    const auto undecided =
        find_undecided_mask(*plan.matrix, block, source.batch_index, source.site_index);
    if (undecided && has_any_value(field.cells, rules.sample_count))
      return undecided->make_record_error(*plan.matrix);
  }
  return {};
}

}  // namespace fidelis

#include "query/exec/scan_plan.h"

namespace fidelis {

void ScanPlan::select_only_sites() {
  request.is_ordered = true;
  request.needs_only_carrier_rows = request.returns_alternate_counts = false;
  snapshot.recount_snapshot.reset();
  for (ScanBatch& batch : snapshot.batches) {
    batch.field_ids.clear();
    batch.sample_names = {};
    batch.has_alternate_counts = batch.needs_recount = batch.reads_stored_counts = false;
  }
}

}  // namespace fidelis

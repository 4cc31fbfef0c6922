#include "query/output/view/view_options.h"

#include <algorithm>

#include "query/selection/shard_selection.h"

namespace fidelis {

bool ViewOptions::includes_field(std::string_view name) const {
  return !field_names || std::ranges::find(*field_names, name) != field_names->end();
}

bool ViewOptions::includes_info_key(std::string_view name) const {
  return std::ranges::count(kRequiredInfoKeyNames, name) > 0 ||
         (includes_info && (!info_key_names || std::ranges::count(*info_key_names, name) > 0));
}

void ViewOptions::configure_request(ScanRequest& request) const {
  if (is_non_reference_only) add_shard_option("non_reference", "1", request);
  // A variant list implies split rows.
  if (row_form != RowForm::kStored && !request.variants)
    add_shard_option("row_form", std::to_string(static_cast<int>(row_form)), request);
  if (id_format) add_shard_option("set_id", *id_format, request);
  request.field_names = field_names;
  request.returns_alternate_counts = false;
  // A split row also depends on the records around it.
  request.needs_only_carrier_rows = is_non_reference_only && row_form != RowForm::kSplit;
  if (reads_genotypes() && !includes_field("GT")) request.field_names->emplace_back("GT");
  // The names of listed samples give the column order.
  request.loads_sample_names = (request.loads_sample_names || request.names_samples()) &&
                               (!field_names || !field_names->empty());
  request.site_columns = kAllSiteColumns & ~(includes_info ? kSiteStructuralInfo : kSiteInfo);
  request.stored_counts =
      reads_genotypes() ? StoredCounts::kForAllSamples : StoredCounts::kForRemainingSamples;
  if (changes_stored_rows()) request.stored_counts = StoredCounts::kNever;
  request.info_key_names = includes_info ? info_key_names : std::nullopt;
  if (request.info_key_names) request.add_info_keys(kRequiredInfoKeyNames);
}

}  // namespace fidelis

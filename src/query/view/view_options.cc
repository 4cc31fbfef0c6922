#include "query/view/view_options.h"

#include <algorithm>

namespace fidelis {

bool ViewOptions::includes_field(std::string_view name) const {
  return !field_names || std::ranges::find(*field_names, name) != field_names->end();
}

void ViewOptions::configure_request(ScanRequest& request) const {
  request.field_names = field_names;
  request.returns_alternate_counts = false;
  if (is_non_reference_only && !includes_field("GT")) request.field_names->emplace_back("GT");
  request.site_columns = kAllSiteColumns & ~(includes_info ? kSiteStructuralInfo : kSiteInfo);
}

}  // namespace fidelis

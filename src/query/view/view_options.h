#pragma once

#include <optional>
#include <string>
#include <vector>

#include "executor/scan_request.h"

namespace fidelis {

/// Which parts of the selected records are returned.
struct ViewOptions {
  /// FORMAT keys; absent for all of them, and empty for none.
  std::optional<std::vector<std::string>> field_names;
  /// False still keeps END, SVLEN and SVTYPE.
  bool includes_info = true;
  /// Keeps only the rows in which a selected sample carries an ALT allele.
  bool is_non_reference_only = false;
  /// Joins the rows of different batches whose ALT lists differ, as `bcftools merge` does.
  bool merges_alleles = false;

  bool includes_field(std::string_view name) const;
  const InfoColumn& get_info_column(const SiteBlock& sites) const {
    return includes_info ? sites.info : sites.structural_info;
  }
  /// Sets the fields and site columns that `request` must read.
  void configure_request(ScanRequest& request) const;
};

}  // namespace fidelis

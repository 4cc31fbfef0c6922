#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "executor/scan_request.h"
#include "formats/pgen/half_call_mode.h"
#include "matrix/matrix_options.h"

namespace fidelis {

/// They define the record, so every output has them.
inline constexpr std::array<std::string_view, 3> kRequiredInfoKeyNames = {"END", "SVLEN", "SVTYPE"};
/// A view can compute them from GT.
inline constexpr std::array<std::string_view, 4> kComputedInfoKeyNames = {"AC", "AN", "AF",
                                                                          "N_UNLISTED"};

/// Which parts of the selected records are returned.
struct ViewOptions {
  /// FORMAT keys; absent for all of them, and empty for none.
  std::optional<std::vector<std::string>> field_names;
  /// False still keeps END, SVLEN and SVTYPE.
  bool includes_info = true;
  /// Drops the rows whose genotypes show that no selected sample carries an ALT allele.
  bool is_non_reference_only = false;
  RowForm row_form = RowForm::kStored;
  MatrixOptions matrix;
  /// False promises that the scan will not run, as for only the header.
  bool reads_records = true;
  /// With `includes_info`, the INFO keys besides those three; absent for all of them.
  std::optional<std::vector<std::string>> info_key_names;
  /// Whether every row has every field of the header, so that a record without GT would read as
  /// missing calls.
  bool returns_arrays = false;
  /// For a scan that needs only shapes: a numeric Number=G vector is measured instead of remapped,
  /// because a merged row can expand it to gigabytes.
  bool measures_genotype_vectors = false;
  bool writes_pgen = false;
  /// Whether the output is BGZF, which raises the least memory limit.
  bool compresses_records = false;
  pgen::HalfCallMode half_call_mode = pgen::HalfCallMode::kError;
  /// Set by plan_view() if the rows would otherwise lack a computed key of `info_key_names`. Every
  /// row then gets these keys from GT, whether or not GT is returned.
  bool forces_computed_keys = false;
  /// Set by plan_view() if a record needs GT for one of ViewPlan::named_count_keys.
  bool completes_named_counts = false;
  /// The view returns some arrays of a dataset, whose options were checked as a whole.
  bool is_dataset_part = false;
  /// `info_key_names` selects arrays of a dataset whose query named no keys, so a record that lacks
  /// AC, AN or AF does not get it.
  bool has_implicit_info_keys = false;
  /// Gives one batch the site columns of several, for a dataset whose other batches are withdrawn.
  bool merges_sites = false;
  /// As for IdFormat::parse_format().
  std::optional<std::string> id_format;
  /// Unless `command` is empty, the header records these two and the freeze.
  std::string command;
  std::string version;

  bool includes_field(std::string_view name) const;
  bool includes_info_key(std::string_view name) const;
  bool reads_genotypes() const {
    return forces_computed_keys || completes_named_counts || is_non_reference_only ||
           matrix.frequency_filter.is_active() || includes_field("GT");
  }
  bool changes_stored_rows() const {
    return forces_computed_keys || merges_sites || row_form == RowForm::kSplit ||
           matrix.depends_on_calls();
  }
  bool reads_cells() const { return reads_genotypes() || !field_names->empty(); }
  const InfoColumn& get_info_column(const SiteBlock& sites) const {
    return includes_info ? sites.info : sites.structural_info;
  }
  /// Sets the fields and site columns that `request` must read, and completes its shard's digest.
  void configure_request(ScanRequest& request) const;
};

}  // namespace fidelis

#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "executor/scan_request.h"
#include "executor/session.h"
#include "model/annotation_assembly.h"
#include "proto/coordinator.pb.h"
#include "query/selection/sample_file.h"

namespace fidelis {

/// By sample name.
struct PedigreeTable {
  std::unordered_map<std::string, Pedigree> rows;
};

/// The rows and samples that a user asks for, as typed. An absent member selects everything; a
/// present but empty one is an error. At most one member of each group may be present.
struct Selection {
  /// As for parse_regions().
  std::optional<std::string> regions;
  /// As for visit_regions_file().
  std::optional<std::string> regions_file;
  std::optional<std::vector<std::string>> gene_names;

  /// In output order.
  std::optional<std::vector<std::string>> sample_names;
  /// As for load_sample_table(), in output order.
  std::optional<std::string> samples_file;

  /// Selects every sample but the listed ones.
  bool excludes_samples = false;
  /// Skips, with a warning on stderr, the listed samples that the selected batches lack.
  bool ignores_unknown_samples = false;
  std::optional<std::vector<std::string>> batch_names;
  std::optional<std::string> freeze_name;
  /// As for select_shard().
  std::optional<std::string> shard;
  /// Of `regions_file`, as for parse_regions_format().
  std::optional<std::string> regions_format;
  /// Sets ScanRequest::pedigrees.
  bool loads_pedigrees = false;
  /// Sets ScanRequest::contig_order, in which the shards are cut too.
  std::vector<std::string> contig_order;

  /// Each as for list_identifier_patterns(). The regions keep those that overlap them.
  std::optional<std::vector<std::string>> variant_names;
  /// As for read_variant_file() and read_variant_frame().
  std::optional<std::string> variants_file;
  std::optional<std::string> variants_frame;
  /// Unless it is null, the variants are those of a score, and it receives their weights.
  std::vector<double>* variant_weights = nullptr;
  /// Skips, with a warning on stderr, the variants that no batch lists.
  bool ignores_unknown_variants = false;
  /// As in ScanRequest. Variants imply it.
  bool includes_all_sites = false;
};

/// Splits at commas, trims white space and drops empty names.
std::vector<std::string> split_name_list(std::string_view text);

/// Converts "position" or "sample" to that layout, and "auto" to none.
Result<std::optional<Layout>> parse_layout(std::string_view text);

/// Turns a Selection, which must outlive it, into requests. It reads each file once, since it may
/// be a pipe.
class SelectionResolver {
 public:
  SelectionResolver(Session& session, const Selection& selection)
      : session_(session), selection_(selection) {}

  /// Errors: kInvalidArgument for bad syntax, an empty list or a repeated sample; kNotFound for a
  /// missing file.
  Status parse_inputs();
  /// Looks up all names in one state of the store, and returns a request whose `sample_names` are
  /// in the requested order. Unknown contigs, samples and batches are refused when the scan is
  /// opened. A further call needs is_outdated_error(), and that no earlier request is in use.
  /// Errors: kNotFound for an unknown gene; kConflict; those of check_assembly().
  Result<ScanRequest> resolve_request();
  /// Whether a change of the store since resolve_request() may have caused `error`.
  bool is_outdated_error(const Error& error) const;

 private:
  Status parse_rows();
  bool needs_store_state() const;
  Status check_stated_assembly(const StatedAssembly& assembly, const std::string& source) const;
  Result<std::vector<proto::Interval>> resolve_intervals(const ScanRequest& request) const;

  Session& session_;
  const Selection& selection_;
  /// What does not depend on the store.
  ScanRequest parsed_request_;
  std::shared_ptr<VariantQuery> variant_query_;
  StatedAssembly regions_assembly_;
  StatedAssembly variants_assembly_;
  /// That of the last request, if it needed one.
  std::optional<proto::ListContigsResponse> state_;
};

/// Both steps of a SelectionResolver. A query uses start_query() instead.
Result<ScanRequest> resolve_selection(Session& session, const Selection& selection);

/// Removes, with a warning, the `sample_names` that the selected batches of the request's
/// `query_snapshot` lack. Errors: kNotFound if no selected sample remains; kConflict.
Status remove_unknown_samples(Session& session, ScanRequest& request);

}  // namespace fidelis

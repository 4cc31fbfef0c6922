#pragma once

#include <filesystem>
#include <memory>
#include <stop_token>

#include "formats/output_format.h"
#include "formats/vcf/index_builder.h"
#include "query/output/view/view_plan.h"
#include "query/plan/scan_client.h"

namespace fidelis {

/// A scan that has not run yet, and the plan that turns its blocks into records.
struct View {
  std::unique_ptr<Scan> scan;
  ViewPlan plan;
  /// That of the scan's request.
  uint64_t memory_limit_bytes = 0;
  /// That of the scan's client.
  ThreadPool* thread_pool = nullptr;
  /// Those of the plan, and those that write_view() adds.
  mutable std::vector<std::string> warnings = {};

  /// Returns `warnings` and those of the rows. Call it after the scan.
  std::vector<std::string> list_warnings() const;
};

/// `request` has the selection and the layout; its `sample_names` give the output order.
/// Errors: those of open_matrix_scan() and apply_memory_limit().
Result<View> open_view(ScanClient& client, ScanRequest request, const ViewOptions& options);

/// The two steps of open_view(), for a caller that must distinguish their errors.
Result<View> plan_view(ScanClient& client, ScanRequest request, ViewOptions options);
Status check_view_memory(View& view, const ViewOptions& options,
                         std::span<const double> max_site_sizes = {});

struct OutputOptions {
  /// "-" is stdout.
  std::filesystem::path path = "-";
  OutputFormat format;
  /// BCF always has its header.
  bool includes_header = true;
  bool includes_records = true;
  std::optional<IndexFormat> index_format;
  /// Writes PGEN even if a sample's calls on chrX or chrY contradict its SEX.
  bool allows_ploidy_conflicts = false;
  /// Cancels the work that follows the scan.
  std::stop_token stop_token;
};

/// Runs the scan and writes VCF, BCF or PGEN. The scan's workers format and compress; the calling
/// thread only writes. After an error, compressed output has no EOF block, PGEN has no magic number
/// and uncompressed BCF ends inside a record, so that a reader of the output notices too. Errors:
/// kCancelled when the output is a pipe that its reader closed; those of Scan::run_scan().
Status write_view(const View& view, const OutputOptions& options,
                  const ProgressCallback& progress = {});

}  // namespace fidelis

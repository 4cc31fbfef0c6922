#include "query/view/view.h"

#include <atomic>

#include "formats/vcf/bgzf_compressor.h"
#include "formats/vcf/record_writer.h"
#include "query/scan/matrix_scan.h"
#include "query/scan/memory_limit_check.h"
#include "query/view/bcf_block.h"
#include "query/view/pgen_output.h"
#include "query/view/vcf_block.h"

namespace fidelis {
namespace {

constexpr size_t kMaxInitialBytes = 64 << 20;

OutputBuffer compress_output(OutputBuffer buffer, const OutputFormat& format) {
  if (!format.compression_level) return buffer;
  return compress_bgzf(buffer, *format.compression_level);
}

OutputBuffer format_header(const OutputHeader& header, const OutputFormat& format) {
  OutputBuffer buffer;
  format.is_bcf ? append_bcf_header(header, buffer) : append_vcf_header(header, buffer);
  return compress_output(std::move(buffer), format);
}

/// `row_size_estimate` passes from block to block, and saves the copies of a growing buffer.
Result<OutputBuffer> format_block(const ViewPlan& plan, const RowBlock& block,
                                  const OutputFormat& format,
                                  std::atomic<size_t>& row_size_estimate) {
  OutputBuffer buffer;
  buffer.reserve_bytes(std::min(kMaxInitialBytes, row_size_estimate * block.row_count * 5 / 4));
  FIDELIS_TRY((format.is_bcf ? append_bcf_block : append_vcf_block)(plan, block, buffer));
  row_size_estimate = buffer.get_copied_size() / block.row_count;
  if (format.is_bcf && format.compression_level && !format.has_explicit_level)
    return compress_bcf_records(buffer);
  return compress_output(std::move(buffer), format);
}

}  // namespace

Result<View> open_view(ScanClient& client, ScanRequest request, const ViewOptions& options) {
  if (options.matrix.mask.has_minimum() && !options.reads_genotypes()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--min-gq and --min-dp change only GT, which is not among the fields");
  }
  options.configure_request(request);
  const std::vector<std::string> sample_order =
      request.excludes_samples ? std::vector<std::string>() : request.sample_names;
  MatrixUse use = options.reads_cells() ? MatrixUse::kCalls : MatrixUse::kSites;
  if (!options.reads_records) use = MatrixUse::kHeader;
  const auto converts_genotypes = [&](const proto::Manifest& manifest) {
    return converts_local_genotypes(manifest, options);
  };
  const uint64_t memory_limit_bytes = request.memory_limit_bytes;
  auto [scan, matrix] = FIDELIS_TRY(open_matrix_scan(client, std::move(request), options.matrix,
                                                     options.row_form, use, converts_genotypes));
  FIDELIS_TRY(check_view_info_keys(scan->get_snapshot(), options));
  if (use == MatrixUse::kCalls) {
    FIDELIS_TRY(
        check_memory_limit(*scan, memory_limit_bytes,
                           options.returns_arrays ? kArraySampleMemory : kRecordSampleMemory));
  }
  ViewPlan plan = make_view_plan(scan->get_snapshot(), std::move(matrix), options, sample_order);
  // make_column_batch() needs columns only to convert LGT, and to find the no-calls beside LEN.
  if (plan.site_mode != SiteMode::kMerged && !plan.batches.empty() &&
      !plan.matrix->batches[0].schema.fields.computes_genotypes() &&
      !plan.matrix->batches[0].schema.fields.block_length) {
    scan->omit_cell_columns();
  }
  return View{std::move(scan), std::move(plan), memory_limit_bytes};
}

Status write_view(const View& view, const OutputOptions& options,
                  const ProgressCallback& progress) {
  if (options.format.is_pgen) return write_pgen_files(view, options, progress);
  if (options.format.is_bcf && !options.includes_header) {
    return make_error(ErrorCode::kInvalidArgument, "BCF output cannot omit the header");
  }
  RecordWriter writer(FIDELIS_TRY(OutputFile::open_path(options.path)), options.format);
  if (options.includes_header) {
    FIDELIS_TRY(writer.write_header(format_header(view.plan.header, options.format)));
  }
  Status status;
  std::atomic<size_t> row_size_estimate = 0;
  if (options.includes_records) {
    status = view.scan->run_scan<RecordWriter::Records>(
        [&](RowBlock& block) -> Result<RecordWriter::Records> {
          return writer.prepare_records(
              FIDELIS_TRY(format_block(view.plan, block, options.format, row_size_estimate)));
        },
        [&](const RecordWriter::Records& records) { return writer.write_records(records); },
        progress);
  }
  return writer.finish_output(status);
}

}  // namespace fidelis

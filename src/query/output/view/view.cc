#include "query/output/view/view.h"

#include <atomic>

#include "codec/sparse/genotype_page.h"
#include "executor/scan_resources.h"
#include "formats/vcf/bgzf_compressor.h"
#include "formats/vcf/record_writer.h"
#include "formats/vcf/segment_compressor.h"
#include "model/declaration_lines.h"
#include "query/exec/memory_limit_check.h"
#include "query/output/count/frequency_probe.h"
#include "query/output/view/bcf_block.h"
#include "query/output/view/pgen_output.h"
#include "query/output/view/vcf_block.h"
#include "query/plan/matrix_scan.h"
#include "query/plan/site_probe.h"
#include "query/plan/variant_search.h"
#include "query/rows/absent_info.h"
#include "query/rows/count_completion.h"

namespace fidelis {
namespace {

constexpr size_t kMaxInitialBytes = 64 << 20;

/// Returns how much of an output file goes to the page cache, where its next reader finds it.
uint64_t choose_max_cached_size(uint64_t memory_limit_bytes) {
  constexpr uint64_t kMaxCachedOutputBytes = 64 << 20;
  // The buffers of a DirectWriter take a 32nd of it.
  constexpr uint64_t kMinDirectLimitBytes = 512 << 20;
  return memory_limit_bytes < kMinDirectLimitBytes ? UINT64_MAX : kMaxCachedOutputBytes;
}

OutputBuffer format_header(const OutputHeader& header, const OutputFormat& format) {
  OutputBuffer buffer;
  format.is_bcf ? append_bcf_header(header, buffer) : append_vcf_header(header, buffer);
  if (!format.compression_level) return buffer;
  return format.has_explicit_level ? compress_bgzf(buffer, *format.compression_level)
                                   : compress_header(buffer);
}

/// `row_size_estimate` passes from block to block, and saves the copies of a growing buffer.
/// `span_ends` is as for append_vcf_block().
Result<OutputBuffer> format_block(const ViewPlan& plan, const RowBlock& block,
                                  const OutputFormat& format,
                                  std::atomic<size_t>& row_size_estimate,
                                  std::vector<int64_t>* span_ends) {
  OutputBuffer buffer;
  buffer.reserve_bytes(std::min(kMaxInitialBytes, row_size_estimate * block.row_count * 5 / 4));
  FIDELIS_TRY(format.is_bcf ? append_bcf_block(plan, block, buffer)
                            : append_vcf_block(plan, block, buffer, span_ends));
  row_size_estimate = buffer.get_copied_size() / block.row_count;
  return buffer;
}

Status write_records(const View& view, const OutputFormat& format, RecordWriter& writer,
                     std::optional<IndexBuilder>& index, const ProgressCallback& progress) {
  std::optional<SegmentCompressor> compressor;
  if (format.compression_level) {
    // Two segments, or a record.
    const size_t thread_bytes =
        std::max<size_t>(2 << 20, 32 * view.plan.header.sample_names.size());
    compressor.emplace(format, *view.thread_pool,
                       std::min(view.memory_limit_bytes / 20,
                                thread_bytes * view.thread_pool->get_max_thread_count()),
                       [&](OutputBuffer buffer) -> Status {
                         if (index) FIDELIS_TRY(index->add_blocks(buffer));
                         return writer.write_records({std::move(buffer)});
                       });
  }
  std::atomic<size_t> row_size_estimate = 0;
  struct FormattedBlock {
    RecordWriter::Records records;
    /// For the index of VCF.
    std::vector<int64_t> span_ends;
  };
  const Status status = view.scan->run_scan<FormattedBlock>(
      [&](RowBlock& block) -> Result<FormattedBlock> {
        std::vector<int64_t> span_ends;
        OutputBuffer buffer = FIDELIS_TRY(format_block(view.plan, block, format, row_size_estimate,
                                                       index ? &span_ends : nullptr));
        return FormattedBlock{writer.prepare_records(std::move(buffer)), std::move(span_ends)};
      },
      [&](FormattedBlock block) {
        RecordWriter::Records& records = block.records;
        if (index) index->add_records(records.buffer, records.start_offsets, block.span_ends);
        return compressor ? compressor->add_records(std::move(records))
                          : writer.write_records(records);
      },
      progress);
  const Status flush_status = compressor ? compressor->flush_records() : Status();
  return status ? flush_status : status;
}

/// Returns what the SegmentCompressor of `view` holds at any limit.
uint64_t estimate_compressor_size(const View& view) {
  // Two pending segments, an open one and the next block. Each has its records, and either their
  // compressed form or the remainder of their block.
  constexpr uint64_t kBufferCount = 8;
  // Long records also fill the formatted blocks before those. Fitted to the peaks in
  // journal/bugs/M33-*.md.
  constexpr uint64_t kRecordCopyCount = 40;
  constexpr uint64_t kSegmentBytes = 1'000'000;
  constexpr uint64_t kFormattedValueBytes = 5;
  constexpr size_t kMaxFieldCount = 5;
  if (!view.plan.options.compresses_records) return 0;
  uint64_t value_count = 0;
  for (const ScanBatch& batch : view.scan->get_snapshot().batches)
    value_count += batch.sample_indexes.size() * std::min(batch.field_ids.size(), kMaxFieldCount);
  // A segment ends with a whole record. The memory per sample covers longer ones.
  return (kBufferCount * kSegmentBytes) +
         (kRecordCopyCount * std::min(kSegmentBytes, value_count * kFormattedValueBytes));
}

/// Returns the cells of a mask's fields in the shortest windows of a sparse chunk, which the tiles
/// replace if its read fails.
uint64_t estimate_mask_fallback_size(const View& view) {
  if (!view.plan.options.writes_pgen || !view.plan.options.matrix.mask.has_minimum()) return 0;
  // The one being decoded, its replaced successor, and the next one, which tiles serve at once.
  constexpr uint64_t kWindowCount = 3;
  double size_bytes = 0;
  for (size_t index = 0; const ScanBatch& batch : view.scan->get_snapshot().batches) {
    size_bytes += batch.sample_indexes.size() * view.scan->estimate_stored_unit_size(index) *
                  std::min<uint64_t>(view.scan->estimate_site_count(index),
                                     kWindowCount * kGenotypeUnitSiteCount);
    ++index;
  }
  return static_cast<uint64_t>(size_bytes / kUnitSiteCount);
}

MemoryTerm measure_header(const OutputHeader& header) {
  // A line is in the text of its batch, in the HeaderMerger and in `header`, and later in the
  // output. The merger's index has about as much as a fourth copy.
  constexpr uint64_t kCopyCount = 4;
  uint64_t size_bytes = 0;
  for (const HeaderLine& line : header.lines) size_bytes += kCopyCount * measure_string(line.text);
  return {size_bytes + measure_strings(header.contig_names) + measure_strings(header.key_names),
          header.lines.size(), "header_line_count", "batches"};
}

/// Whether a mask can change the output.
bool uses_calls(const ViewOptions& options) {
  const auto is_named = [&](std::string_view name) {
    return options.info_key_names && options.includes_info_key(name);
  };
  return options.reads_genotypes() || options.includes_field(kDosageFieldName) ||
         std::ranges::any_of(kComputedInfoKeyNames, is_named);
}

/// Replaces the lines of a batch that was ingested from an export.
void record_command(const ViewOptions& options, const std::string& freeze_name,
                    OutputHeader& header) {
  if (options.command.empty()) return;
  const std::pair<std::string_view, const std::string&> lines[] = {
      {"fidelis_viewVersion", options.version},
      {"fidelis_viewCommand", options.command},
      {"fidelis_freeze", freeze_name}};
  for (const auto& [kind, value] : lines) {
    std::erase_if(header.lines, [&](const HeaderLine& line) { return line.get_kind() == kind; });
    if (value.empty()) continue;
    // A value that starts with "<" makes a line structured.
    std::string text = value.starts_with('<') ? fmt::format("##{}=%3C{}", kind, value.substr(1))
                                              : fmt::format("##{}={}", kind, value);
    std::ranges::replace_if(text, [](unsigned char byte) { return byte < ' '; }, ' ');
    header.lines.push_back({std::move(text)});
  }
}

Result<View> plan_rows(ScanClient& client, ScanRequest request, const ViewOptions& options) {
  std::optional<IdFormat> id_format;
  if (options.id_format) id_format = FIDELIS_TRY(IdFormat::parse_format(*options.id_format));
  options.configure_request(request);
  const std::vector<std::string> sample_order =
      request.excludes_samples ? std::vector<std::string>() : request.sample_names;
  MatrixUse use = options.reads_cells() ? MatrixUse::kCalls : MatrixUse::kSites;
  if (!options.reads_records) use = MatrixUse::kHeader;
  const auto converts_genotypes = [&](const proto::Manifest& manifest) {
    return options.forces_computed_keys || converts_local_genotypes(manifest, options);
  };
  const uint64_t memory_limit_bytes = request.memory_limit_bytes;
  const bool has_regions = request.regions.has_value();
  MatrixOptions matrix_options = options.matrix;
  matrix_options.is_non_reference_only = options.is_non_reference_only;
  auto [scan, matrix] = FIDELIS_TRY(open_matrix_scan(client, std::move(request), matrix_options,
                                                     options.row_form, use, converts_genotypes));
  if (!options.is_dataset_part) FIDELIS_TRY(check_view_info_keys(scan->get_snapshot(), options));
  if (use == MatrixUse::kCalls) add_frequency_probe(client, *scan, matrix);
  ViewPlan plan = make_view_plan(scan->get_snapshot(), std::move(matrix), options, sample_order);
  if (const std::vector<ScanBatch>& batches = scan->get_snapshot().batches; batches.size() == 1) {
    const bool is_whole_batch = !has_regions && batches[0].selects_remaining_samples();
    std::ranges::move(format_declaration_lines(*batches[0].manifest, is_whole_batch),
                      std::back_inserter(plan.header.lines));
  } else {
    std::vector<const proto::Manifest*> manifests(batches.size());
    std::ranges::transform(batches, manifests.begin(),
                           [](const ScanBatch& batch) { return batch.manifest.get(); });
    std::ranges::move(format_joint_declaration_lines(manifests),
                      std::back_inserter(plan.header.lines));
  }
  plan.id_format = std::move(id_format);
  record_command(options, scan->get_request().freeze_name, plan.header);
  // make_column_batch() needs columns only to convert LGT, and to find the no-calls beside LEN.
  if (plan.site_mode != SiteMode::kMerged && !plan.batches.empty() &&
      !plan.matrix->batches[0].schema.fields.computes_genotypes() &&
      !plan.matrix->batches[0].schema.fields.block_length) {
    scan->omit_cell_columns();
  }
  std::vector<std::string> warnings = describe_omitted_info_keys(scan->get_snapshot(), plan);
  return View{std::move(scan), std::move(plan), memory_limit_bytes,
              client.get_resources().options.thread_pool.get(), std::move(warnings)};
}

/// Whether `view` reads no GT, and a record lacks one of its named count keys.
Result<bool> needs_genotypes_for_counts(ScanClient& client, ScanRequest request, const View& view) {
  const ViewPlan& plan = view.plan;
  if (plan.named_count_keys.empty() || plan.options.reads_genotypes() ||
      !plan.options.reads_records || !plan.matrix->batches[0].schema.fields.has_genotypes()) {
    return false;
  }
  request.info_key_names.emplace();
  for (const NamedCountKey& key : plan.named_count_keys)
    request.info_key_names->push_back(plan.header.key_names[key.key_index]);
  return has_matching_record(client, request, view.scan->get_snapshot(), 0, kSiteInfo,
                             [&](const Record& record) {
                               return lacks_named_count(plan, record.sites, record.site_index);
                             });
}

/// Readers would apply the index of a former file to the new one.
Status remove_indexes(const std::filesystem::path& output_path) {
  for (const IndexFormat format : {IndexFormat::kCsi, IndexFormat::kTbi}) {
    const std::filesystem::path path = get_index_path(output_path, format);
    std::error_code error;
    if (std::filesystem::exists(std::filesystem::symlink_status(path, error)) &&
        !std::filesystem::remove(path, error) && error) {
      return make_error(ErrorCode::kIoError, "cannot remove {}: {}", path.string(),
                        error.message());
    }
  }
  return {};
}

/// An index of the file's former content would give wrong records.
Status prepare_index(const OutputOptions& options) {
  if (!options.index_format)
    return options.format.compression_level && options.path != "-" ? remove_indexes(options.path)
                                                                   : Status();
  std::error_code error;
  if (options.format.is_pgen || !options.format.compression_level || !options.includes_header ||
      options.path == "-" || std::filesystem::is_other(options.path, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--write-index needs -o with a regular .vcf.gz or compressed .bcf file, and "
                      "its header");
  }
  if (options.format.is_bcf && options.index_format == IndexFormat::kTbi)
    return make_error(ErrorCode::kInvalidArgument, "BCF has no TBI index; use --write-index=csi");
  return remove_indexes(options.path);
}

}  // namespace

std::vector<std::string> View::list_warnings() const {
  std::vector<std::string> messages = warnings;
  if (plan.matrix->has_undeclared_cells) messages.emplace_back(kUndeclaredBatchWarning);
  if (plan.matrix->has_biased_pgen_rows) messages.emplace_back(kBiasedPgenWarning);
  return messages;
}

Result<View> open_view(ScanClient& client, ScanRequest request, const ViewOptions& options) {
  View view = FIDELIS_TRY(plan_view(client, std::move(request), options));
  FIDELIS_TRY(check_view_memory(view, options));
  return view;
}

Status check_view_memory(View& view, const ViewOptions& options,
                         std::span<const double> max_site_sizes) {
  if (!options.reads_records) return {};
  const SampleMemory& memory = options.returns_arrays ? kArraySampleMemory : kRecordSampleMemory;
  view.memory_limit_bytes = FIDELIS_TRY(
      apply_memory_limit(*view.scan,
                         {options.reads_cells() ? memory : SampleMemory{0, 0},
                          estimate_compressor_size(view) + estimate_mask_fallback_size(view),
                          measure_header(view.plan.header)},
                         max_site_sizes));
  return {};
}

Result<View> plan_view(ScanClient& client, ScanRequest request, ViewOptions options) {
  if (request.variant_query || request.variants) {
    if (options.row_form == RowForm::kMerged) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--variants and --variants-file select split rows, and so exclude "
                        "--merge-alleles");
    }
    options.row_form = RowForm::kSplit;
    FIDELIS_TRY(resolve_variants(client, request));
  }
  if (options.writes_pgen) {
    FIDELIS_TRY(prepare_pgen_view(client, request, options));
  } else if (options.half_call_mode != pgen::HalfCallMode::kError) {
    return make_error(ErrorCode::kInvalidArgument, "--half-call applies only to PGEN output");
  }
  if (options.matrix.mask.has_minimum() && !uses_calls(options) && !options.is_dataset_part) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--min-gq and --min-dp change only GT and DS, which are not among the fields");
  }
  if (!options.info_key_names) return plan_rows(client, std::move(request), options);
  {
    View view = FIDELIS_TRY(plan_rows(client, request, options));
    if (FIDELIS_TRY(lacks_named_computed_key(view.scan->get_snapshot(), view.plan))) {
      options.forces_computed_keys = true;
    } else if (FIDELIS_TRY(needs_genotypes_for_counts(client, request, view))) {
      options.completes_named_counts = true;
    } else {
      return view;
    }
  }
  return plan_rows(client, std::move(request), options);
}

Status write_view(const View& view, const OutputOptions& options,
                  const ProgressCallback& progress) {
  FIDELIS_TRY(prepare_index(options));
  if (options.format.is_pgen) return write_pgen_files(view, options, progress);
  if (options.format.is_bcf && !options.includes_header) {
    return make_error(ErrorCode::kInvalidArgument, "BCF output cannot omit the header");
  }
  RecordWriter writer(FIDELIS_TRY(OutputFile::open_path(options.path)), options.format,
                      choose_max_cached_size(view.memory_limit_bytes));
  std::optional<IndexBuilder> index;
  if (options.index_format)
    index.emplace(view.plan.header, *options.index_format, options.format.is_bcf);
  if (options.includes_header) {
    const OutputBuffer header = format_header(view.plan.header, options.format);
    if (index) index->add_header(header);
    FIDELIS_TRY(writer.write_header(header));
  }
  FIDELIS_TRY(writer.finish_output(
      options.includes_records ? write_records(view, options.format, writer, index, progress)
                               : Status()));
  return index ? index->write_index(options.path) : Status();
}

}  // namespace fidelis

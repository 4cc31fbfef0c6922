#include <algorithm>

#include "client/api/api_states.h"
#include "matrix/frequency_filter.h"
#include "query/output/calls/call_format.h"

namespace fidelis::api {
namespace {

Result<MatrixOptions> convert_options(const TableOptions& options) {
  MatrixOptions matrix{.unlisted = FIDELIS_TRY(parse_unlisted(options.unlisted)),
                       .filter_names = options.filter_names,
                       .mask = {options.min_quality, options.min_depth,
                                FIDELIS_TRY(parse_absent_mask_field(options.absent_mask_field))}};
  const auto set_bound = [&](std::string_view name, const auto& value) {
    return value ? set_frequency_bound(name, fmt::format("{}", *value), matrix.frequency_filter)
                 : Status();
  };
  FIDELIS_TRY(set_bound("min-af", options.min_frequency));
  FIDELIS_TRY(set_bound("max-af", options.max_frequency));
  FIDELIS_TRY(set_bound("min-ac", options.min_count));
  FIDELIS_TRY(set_bound("max-ac", options.max_count));
  FIDELIS_TRY(set_bound("max-missing-fraction", options.max_missing_fraction));
  return matrix;
}

/// Omits the members that describe blocks of cells.
fidelis::ScanRequest convert_table_request(const ScanRequest& request) {
  return convert_request({.regions = request.regions,
                          .sample_names = request.sample_names,
                          .excludes_samples = request.excludes_samples,
                          .batch_names = request.batch_names,
                          .freeze_name = request.freeze_name,
                          .layout = request.layout,
                          .memory_limit_bytes = request.memory_limit_bytes});
}

SplitAllele convert_allele(const fidelis::AlleleCount& row) {
  const NormalizedAllele& allele = row.allele;
  return {row.contig, allele.position, allele.end, allele.reference, allele.alternate};
}

AlleleCount convert_count(const fidelis::AlleleCount& count) {
  return {.allele = convert_allele(count),
          .copy_count = count.tally.copy_count,
          .called_allele_count = count.called_allele_count,
          .frequency = count.compute_frequency(),
          .heterozygous_count = count.tally.heterozygous_count,
          .homozygous_count = count.tally.homozygous_count,
          .hemizygous_count = count.tally.hemizygous_count,
          .non_carrier_count = count.non_carrier_count,
          .missing_count = count.missing_count,
          .unlisted_count = count.unlisted_count,
          .derived_count = count.absent_samples.derived_count,
          .assumed_count = count.absent_samples.assumed_count};
}

/// A copy of consecutive calls, which outlives their fetch.
class CallBlock {
 public:
  /// The first of `columns` is GT.
  CallBlock(std::span<const CallColumn> columns, std::span<const CallRun> runs) {
    size_t call_count = 0;
    for (const CallRun& run : runs) call_count += run.end_index - run.first_index;
    calls_.reserve(call_count);
    // The calls point into it.
    fields_.reserve(call_count * (columns.size() - 1));
    for (const CallRun& run : runs) add_run(columns, run);
  }

  Status deliver_calls(const CallConsumer& consume) const {
    for (const CarrierCall& call : calls_) FIDELIS_TRY(consume(call));
    return {};
  }

 private:
  ByteSpan copy_bytes(ByteSpan bytes) {
    uint8_t* const copy = arena_.allocate_bytes(bytes.size());
    return {copy, std::ranges::copy(bytes, copy).out};
  }
  std::string_view copy_text(std::string_view text) {
    return view_as_text(copy_bytes(view_as_bytes(text)));
  }

  void add_run(std::span<const CallColumn> columns, const CallRun& run) {
    const BatchCalls& calls = *run.calls;
    SplitAllele allele = convert_allele(*calls.row);
    allele.reference = copy_text(allele.reference);
    allele.alternate = copy_text(allele.alternate);
    const ValueTextWriter writer;
    const FieldCells& genotypes = calls.columns[0];
    for (uint32_t index = run.first_index; index < run.end_index; ++index) {
      for (const FieldCells& column : calls.columns.subspan(1))
        fields_.push_back({column.shape, copy_bytes(column.get_cell(index).data)});
      uint8_t* const text =
          arena_.allocate_bytes(get_max_text_size(genotypes.shape) + kMaxNumberTextBytes);
      const uint8_t* const text_end = write_call_cell(writer, columns[0], genotypes.get_cell(index),
                                                      calls.has_phase_prefixes, text);
      calls_.push_back({allele, copy_text(calls.batch->sample_names[calls.sample_indexes[index]]),
                        view_as_text({text + 1, text_end}),
                        std::span(fields_).last(columns.size() - 1)});
    }
  }

  ScratchArena arena_;
  std::vector<TypedValue> fields_;
  std::vector<CarrierCall> calls_;
};

}  // namespace

Status ScanClient::count_alleles(const ScanRequest& request, const TableOptions& options,
                                 const CountConsumer& consume) {
  const std::shared_ptr<State> client = state_;
  CountScan scan = FIDELIS_TRY(CountScan::open_scan(
      *client, convert_table_request(request), {.matrix = FIDELIS_TRY(convert_options(options))}));
  FIDELIS_TRY(scan.run_scan([&](std::span<const fidelis::AlleleCount> counts) -> Status {
    for (const fidelis::AlleleCount& count : counts) FIDELIS_TRY(consume(convert_count(count)));
    return {};
  }));
  return {};
}

Status ScanClient::list_calls(const ScanRequest& request, const TableOptions& options,
                              const CallConsumer& consume) {
  std::vector<std::string> field_names = request.field_names.value_or(std::vector<std::string>());
  if (std::ranges::count(field_names, kGenotypeFieldName) > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "field_names has GT, which is always in CarrierCall::genotype");
  }
  field_names.emplace(field_names.begin(), kGenotypeFieldName);
  const std::shared_ptr<State> client = state_;
  CallScan scan = FIDELIS_TRY(CallScan::open_scan(
      *client, convert_table_request(request),
      {.field_names = std::move(field_names), .matrix = FIDELIS_TRY(convert_options(options))}));
  FIDELIS_TRY(scan.run_scan([&](std::span<const CallRun> runs) {
    const auto block = std::make_shared<const CallBlock>(scan.get_columns(), runs);
    return Result<fidelis::Scan::ConsumeFunction>(fidelis::Scan::ConsumeFunction(
        [&consume, block] { return block->deliver_calls(consume); }));
  }));
  return {};
}

}  // namespace fidelis::api

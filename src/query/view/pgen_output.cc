#include "query/view/pgen_output.h"

#include <algorithm>

#include "formats/output_file.h"
#include "formats/pgen/pgen_file.h"
#include "formats/vcf/vcf_formatter.h"
#include "query/view/record_builder.h"

namespace fidelis {
namespace {

struct PgenBlock {
  pgen::EncodedRecords records;
  OutputBuffer variant_lines;
};

Result<std::string> format_psam(std::span<const std::string> sample_names) {
  if (sample_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "PGEN needs at least one sample");
  }
  std::string text = "#IID\tSEX\n";
  for (const std::string& name : sample_names) {
    if (name == "0" || name.starts_with('#') || name.find(' ') != std::string::npos) {
      return make_error(ErrorCode::kUnsupported,
                        "PLINK 2 cannot read the sample name \"{}\": it is 0, starts with # or has "
                        "a space; exclude the sample, or write BCF",
                        name);
    }
    text.append(name).append("\tNA\n");
  }
  return text;
}

/// A .pvar file is VCF without samples.
OutputHeader make_pvar_header(const OutputHeader& header) {
  OutputHeader result{header.lines, header.key_names, header.contig_names};
  result.rounded_info_key_index = header.rounded_info_key_index;
  std::erase_if(result.lines, [](const HeaderLine& line) { return line.get_kind() == "FORMAT"; });
  return result;
}

/// Makes the scan of `view` return packed GT, unless calls are masked, remapped or reordered, or
/// need another field. Returns the plan for the scan's blocks.
ViewPlan choose_genotype_form(const View& view) {
  ViewPlan plan = view.plan;
  const auto needs_cells = [&](const BatchRules& batch) {
    return batch.schema.fields.computes_genotypes() ||
           (batch.schema.fields.block_length && plan.site_mode == SiteMode::kSubset);
  };
  if (plan.matrix->row_form != RowForm::kStored || !plan.sample_order.empty() ||
      !plan.options.includes_field(kGenotypeFieldName) ||
      std::ranges::any_of(plan.matrix->batches, needs_cells) ||
      !std::ranges::all_of(view.scan->get_snapshot().batches, &ScanBatch::selects_only_genotypes)) {
    return plan;
  }
  view.scan->pack_genotypes();
  for (BatchMapping& batch : plan.batches) {
    for (FieldMapping& field : batch.fields) field.column_index = kNoColumn;
  }
  return plan;
}

/// A space ends a column of a .pvar file, but VCF allows it in INFO.
OutputBuffer encode_spaces(OutputBuffer lines) {
  const std::vector<ByteSpan> spans = lines.list_spans();
  const auto has_space = [](ByteSpan span) {
    return view_as_text(span).find(' ') != std::string_view::npos;
  };
  if (std::ranges::none_of(spans, has_space)) return lines;
  OutputBuffer result;
  for (const ByteSpan span : spans) {
    for (const char& character : view_as_text(span))
      result.append_text(character == ' ' ? "%20" : std::string_view(&character, 1));
  }
  return result;
}

Result<PgenBlock> encode_block(const ViewPlan& plan, const OutputHeader& pvar_header,
                               const RowBlock& block) {
  PgenBlock result;
  VcfFormatter formatter(pvar_header, result.variant_lines);
  pgen::RecordEncoder encoder(plan.header);
  FIDELIS_TRY(visit_block_records(plan, block, [&](const OutputRecord& record) -> Status {
    const Status status = encoder.append_record(record, result.records);
    if (status) return formatter.append_record(record);
    return status.get_error().add_context(fmt::format(
        "{}:{}", pvar_header.contig_names[record.site.contig_index], record.site.position + 1));
  }));
  result.variant_lines = encode_spaces(std::move(result.variant_lines));
  return result;
}

}  // namespace

Status write_pgen_files(const View& view, const OutputOptions& options,
                        const ProgressCallback& progress) {
  if (!options.includes_header || !options.includes_records) {
    return make_error(ErrorCode::kInvalidArgument,
                      "PGEN output cannot omit the header or the records");
  }
  const std::vector<std::string>& sample_names = view.plan.header.sample_names;
  const std::string psam_text = FIDELIS_TRY(format_psam(sample_names));
  const std::vector<std::filesystem::path> paths = list_output_paths(options.format, options.path);
  auto pgen_file = FIDELIS_TRY(pgen::PgenFile::create_file(paths[0], sample_names.size()));
  const OutputFile pvar_file = FIDELIS_TRY(OutputFile::open_path(paths[1]));
  const OutputFile psam_file = FIDELIS_TRY(OutputFile::open_path(paths[2]));
  FIDELIS_TRY(psam_file.write_text(psam_text));
  FIDELIS_TRY(psam_file.finish_output());
  const OutputHeader pvar_header = make_pvar_header(view.plan.header);
  OutputBuffer header_text;
  append_vcf_header(pvar_header, header_text);
  FIDELIS_TRY(pvar_file.write_buffer(header_text));
  const ViewPlan plan = choose_genotype_form(view);
  FIDELIS_TRY(view.scan->run_scan<PgenBlock>(
      [&](RowBlock& block) { return encode_block(plan, pvar_header, block); },
      [&](const PgenBlock& block) -> Status {
        FIDELIS_TRY(pgen_file.append_records(block.records));
        return pvar_file.write_buffer(block.variant_lines);
      },
      progress));
  FIDELIS_TRY(pvar_file.finish_output());
  return pgen_file.finish_file(options.stop_token);
}

}  // namespace fidelis

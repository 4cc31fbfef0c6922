#include "query/output/view/pgen_output.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/byte_io.h"
#include "codec/typed_value.h"
#include "executor/catalog_queries.h"
#include "formats/output_file.h"
#include "formats/pgen/pgen_file.h"
#include "formats/tables/text_lines.h"
#include "formats/vcf/vcf_formatter.h"
#include "matrix/allele.h"
#include "query/output/view/sample_sexes.h"
#include "query/rows/record_builder.h"
#include "query/selection/selection.h"
#include "query/selection/shard_selection.h"

namespace fidelis {
namespace {

/// PLINK 2's names of PloidyRegion::kPar1 and kPar2.
constexpr std::array kParNames = {"PAR1", "PAR2"};

/// PLINK 2 takes these RefSeq accessions for diploid contigs, so the .pvar file has its own names.
constexpr std::array<std::pair<std::string_view, std::string_view>, 3> kAccessionNames = {
    {{"NC_000023.", "X"}, {"NC_000024.", "Y"}, {"NC_012920.", "MT"}}};

struct PgenBlock {
  pgen::EncodedRecords records;
  OutputBuffer variant_lines;
  SexChromosomeCalls calls;
};

Status check_sample_names(std::span<const std::string> sample_names) {
  if (sample_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "PGEN needs at least one sample");
  }
  for (const std::string& name : sample_names) {
    if (name == "0" || name.starts_with('#') ||
        std::ranges::any_of(name, [](unsigned char byte) { return byte <= ' '; })) {
      return make_error(ErrorCode::kUnsupported,
                        "PLINK 2 cannot read the sample name \"{}\": it is 0, starts with # or has "
                        "a space or a control character; exclude the sample, or write BCF",
                        name);
    }
  }
  return {};
}

/// Returns the FID and the SEX that `pedigrees`, which may be null, give each sample.
Result<std::vector<StatedPedigree>> read_pedigrees(std::span<const std::string> sample_names,
                                                   const PedigreeTable* pedigrees) {
  static const std::map<std::string, Sex> kSexes = {
      {"1", Sex::kMale},        {"m", Sex::kMale},          {"male", Sex::kMale},
      {"1.0", Sex::kMale},      {"2", Sex::kFemale},        {"f", Sex::kFemale},
      {"female", Sex::kFemale}, {"2.0", Sex::kFemale},      {"0", Sex::kUnknown},
      {"u", Sex::kUnknown},     {"unknown", Sex::kUnknown}, {"0.0", Sex::kUnknown},
      {"", Sex::kUnknown},      {"na", Sex::kUnknown},      {"nan", Sex::kUnknown},
      {".", Sex::kUnknown},     {"-9", Sex::kUnknown}};
  std::vector<StatedPedigree> result;
  if (pedigrees == nullptr) return result;
  for (const std::string& name : sample_names) {
    const Pedigree& row = pedigrees->rows.at(name);
    const auto sex = kSexes.find(convert_to_lower_case(row.sex));
    if (sex == kSexes.end() || row.family_id.starts_with('#') ||
        row.family_id.find_first_of(" \t") != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "PLINK 2 cannot read FID=\"{}\" and SEX=\"{}\" of sample \"{}\"; FID has "
                        "no space or leading #, and SEX is 1, 2, M, F, male, female or NA",
                        row.family_id, row.sex, name);
    }
    result.push_back({row.family_id.empty() ? std::string_view("0") : row.family_id, sex->second});
  }
  return result;
}

/// regenie needs the column FID, and PLINK 2 reads an absent one as 0.
std::string format_psam(std::span<const std::string> sample_names, std::span<const Sex> sexes,
                        std::span<const StatedPedigree> pedigrees) {
  constexpr std::array<std::string_view, 3> kLineEnds = {"\tNA\n", "\t1\n", "\t2\n"};
  std::string text = "#FID\tIID\tSEX\n";
  size_t size_bytes = text.size();
  for (const std::string& name : sample_names) size_bytes += name.size() + sizeof("0\t\tNA");
  text.reserve(size_bytes);
  for (size_t index = 0; index < sexes.size(); ++index) {
    text.append(pedigrees.empty() ? "0" : pedigrees[index].family_id)
        .append("\t")
        .append(sample_names[index])
        .append(kLineEnds[static_cast<size_t>(sexes[index])]);
  }
  return text;
}

/// The parts of an export must have the same sexes, because `plink2 --pmerge-list` applies the SEX
/// of one part to the rows of all. So only an export of all sites takes them from its own calls.
bool infers_sexes_from_calls(const ScanRequest& request, const OutputOptions& options) {
  if (request.shard) return false;
  return (!request.regions && !request.variants) || options.allows_ploidy_conflicts;
}

Status check_ploidy_conflicts(const View& view, const SexChromosomeCalls& calls,
                              std::span<const Sex> sexes) {
  std::vector<std::string_view> names;
  for (size_t index = 0; index < sexes.size(); ++index) {
    if (has_miscounted_call(calls, index, sexes[index]))
      names.push_back(view.plan.header.sample_names[index]);
  }
  if (names.empty()) return {};
  return make_error(
      ErrorCode::kUnsupported,
      "PLINK 2 takes the ploidy on chrX and chrY from SEX, which contradicts some calls of "
      "sample_count={}, such as \"{}\", so its allele counts there would differ from those of "
      "`fidelis count`; state SEX in the "
      "table of -S if it is unknown, exclude such samples, or give --allow-ploidy-conflicts; if "
      "males are diploid on chrX, export chrY by itself{} with that option, and do not merge it "
      "with chrX",
      names.size(), names[0], view.scan->get_request().shard ? ", without --shard and" : "");
}

/// PLINK 2 gives all calls on chrY and chrM one weight, and `count` gives a diploid call two.
Status check_mixed_ploidies(const View& view, const SexChromosomeCalls& calls) {
  const std::vector<std::string>& names = view.plan.header.sample_names;
  const auto indexes = std::views::iota(size_t{0}, names.size());
  for (const PloidyRegion region : {PloidyRegion::kY, PloidyRegion::kMitochondrial}) {
    const auto& ploidies = calls[static_cast<size_t>(region)];
    if (!ploidies) continue;
    const auto haploid = std::ranges::find_if(
        indexes, [&](size_t index) { return ploidies->has_haploid_call(index); });
    const auto diploid = std::ranges::find_if(
        indexes, [&](size_t index) { return ploidies->has_diploid_call(index); });
    if (haploid == indexes.end() || diploid == indexes.end()) continue;
    return make_error(
        ErrorCode::kUnsupported,
        "PLINK 2 counts each call on {} once, but sample \"{}\" has a haploid call there and "
        "\"{}\" "
        "a diploid one, so its frequencies would differ from those of `fidelis count`; select "
        "samples of one ploidy, leave the contig out, or give --allow-ploidy-conflicts",
        region == PloidyRegion::kY ? "chrY" : "chrM", names[*haploid], names[*diploid]);
  }
  return {};
}

void report_unknown_sexes(const View& view, const SexChromosomeCalls& calls,
                          std::span<const Sex> sexes) {
  const auto unknown_count = std::ranges::count(sexes, Sex::kUnknown);
  if (unknown_count == 0 || !calls[static_cast<size_t>(PloidyRegion::kX)]) return;
  view.warnings.push_back(fmt::format(
      "SEX is NA for {} of {} samples, such as \"{}\", whose ploidies do not show it; `plink2 "
      "--glm` leaves such samples out on chrX; state it in a column SEX of the table of -S",
      unknown_count, sexes.size(),
      view.plan.header.sample_names[std::ranges::find(sexes, Sex::kUnknown) - sexes.begin()]));
}

bool returns_dosages(const View& view) {
  const auto has_dosages = [](const ScanBatch& batch) {
    return !batch.sample_indexes.empty() && find_field_id(*batch.manifest, kDosageFieldName);
  };
  return view.plan.options.includes_field(kDosageFieldName) &&
         std::ranges::any_of(view.scan->get_snapshot().batches, has_dosages);
}

/// Errors: kUnsupported if the filter would judge a row by calls that its dosages replace.
Status check_frequency_filter(const View& view) {
  if (!view.plan.matrix->frequency_filter.is_active() || !returns_dosages(view)) return {};
  return make_error(
      ErrorCode::kUnsupported,
      "the bounds of AF, AC and the missing fraction test GT, but DS replaces GT in a PGEN and has "
      "other frequencies; export without them, and filter with `plink2 --maf X --geno X dosage`, "
      "or give the alleles that `fidelis count` keeps to --variants-file");
}

/// Returns null for a region in which PLINK 2 takes every call for diploid.
pgen::ObservedPloidies* find_region_calls(SexChromosomeCalls& calls, PloidyRegion region,
                                          size_t sample_count) {
  if (region > PloidyRegion::kMitochondrial) return nullptr;
  auto& ploidies = calls[static_cast<size_t>(region)];
  return ploidies ? &*ploidies : &ploidies.emplace(sample_count);
}

/// A .pvar file is VCF without samples. Its last two contigs are the PARs.
OutputHeader make_pvar_header(const OutputHeader& header) {
  OutputHeader result{header.lines, header.key_names, header.contig_names};
  for (std::string& name : result.contig_names) {
    for (const auto& [accession, chromosome] : kAccessionNames) {
      if (convert_to_upper_case(name).starts_with(accession)) name = chromosome;
    }
  }
  result.contig_names.insert(result.contig_names.end(), kParNames.begin(), kParNames.end());
  result.rounded_info_key_index = header.rounded_info_key_index;
  std::erase_if(result.lines, [](const HeaderLine& line) { return line.get_kind() == "FORMAT"; });
  return result;
}

/// Makes rows of packed GT, unless they are merged or reordered, or have DS or LEN blocks. The scan
/// of `view` returns that form too, unless the calls need LGT or coverage depths. Returns the plan
/// for its blocks.
ViewPlan choose_genotype_form(const View& view) {
  ViewPlan plan = view.plan;
  const std::vector<ScanBatch>& batches = view.scan->get_snapshot().batches;
  const auto has_dosage_column = [&](const ScanBatch& batch) {
    return plan.options.includes_field(kDosageFieldName) &&
           find_field_id(*batch.manifest, kDosageFieldName);
  };
  const auto needs_lengths = [&](const BatchRules& batch) {
    return batch.schema.fields.block_length && plan.site_mode != SiteMode::kUnchanged;
  };
  if (plan.matrix->row_form == RowForm::kMerged || !plan.sample_order.empty() ||
      !plan.options.includes_field(kGenotypeFieldName) ||
      (plan.site_mode == SiteMode::kMerged && plan.genotype_key_index == kNoKey) ||
      std::ranges::any_of(batches, has_dosage_column) ||
      std::ranges::any_of(plan.matrix->batches, needs_lengths)) {
    return plan;
  }
  plan.packs_calls = true;
  std::vector<CallFields> call_fields;
  for (const ScanBatch& batch : batches) {
    const CallFields& fields =
        call_fields.emplace_back(plan.matrix->batches[call_fields.size()].schema.fields);
    // A batch that contributes only its sites has no GT column to pack.
    if (batch.sample_indexes.empty() || !fields.genotype || fields.local_genotype ||
        fields.coverage_min_depth || fields.coverage_depth ||
        (batch.removed_fields && batch.needs_key_redaction) ||
        (!fields.mask.has_minimum() && !batch.selects_only_genotypes())) {
      return plan;
    }
  }
  view.scan->pack_genotypes(call_fields);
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

/// Appends ":2", ":3" and so on to an ID that an earlier row at its position has, because
/// `plink2 --pmerge-list` joins such rows.
class RepeatedIds {
 public:
  /// The new `site.id` is valid until the next call.
  void number_id(OutputSite& site) {
    if (std::exchange(position_, site.position) != site.position) row_counts_.clear();
    ByteReader reader(site.id);
    const std::string id(view_as_text(read_typed_value(reader).value_or(TypedValue{}).data));
    const uint32_t row_count = ++row_counts_[id];
    if (row_count == 1) return;
    numbered_id_.clear();
    append_typed_string(numbered_id_, view_as_bytes(fmt::format("{}:{}", id, row_count)));
    site.id = numbered_id_;
  }

 private:
  int64_t position_ = -1;
  std::map<std::string, uint32_t> row_counts_;
  Bytes numbered_id_;
};

/// For the latest record of `encoder`, in a region in which PLINK 2 takes every call for diploid.
Status check_diploid_record(const OutputHeader& header, const pgen::RecordEncoder& encoder) {
  const std::optional<uint32_t> sample_index = encoder.find_mixed_haploid_sample();
  if (!sample_index) return {};
  return make_error(ErrorCode::kUnsupported,
                    "sample \"{}\" has a haploid call beside diploid ones, which PLINK 2 counts "
                    "twice on this contig, "
                    "so its frequency would differ from that of `fidelis count`; exclude the "
                    "sample or the region, or give --allow-ploidy-conflicts",
                    header.sample_names[*sample_index]);
}

Result<PgenBlock> encode_block(const ViewPlan& plan, const OutputHeader& pvar_header,
                               const SampleSexes& sexes, bool allows_ploidy_conflicts,
                               const RowBlock& block) {
  PgenBlock result;
  VcfFormatter formatter(pvar_header, result.variant_lines);
  pgen::RecordEncoder encoder(plan.header, plan.options.half_call_mode);
  OutputRecord variant;
  RepeatedIds repeated_ids;
  const bool numbers_ids = plan.id_format && plan.id_format->identifies_alleles();
  FIDELIS_TRY(visit_block_records(plan, block, [&](const OutputRecord& record) -> Status {
    const PloidyRegion region = sexes.find_region(block.contig_index, record.site.position);
    variant.site = record.site;
    if (numbers_ids) repeated_ids.number_id(variant.site);
    if (region == PloidyRegion::kPar1 || region == PloidyRegion::kPar2) {
      variant.site.contig_index = static_cast<int32_t>(plan.header.contig_names.size()) +
                                  (region == PloidyRegion::kPar2 ? 1 : 0);
    }
    pgen::ObservedPloidies* const calls =
        find_region_calls(result.calls, region, plan.sample_count);
    Status status = encoder.append_record(record, result.records, calls);
    if (status && calls == nullptr && !allows_ploidy_conflicts)
      status = check_diploid_record(plan.header, encoder);
    if (status) return formatter.append_record(variant);
    return status.get_error().add_context(fmt::format(
        "{}:{}", pvar_header.contig_names[record.site.contig_index], record.site.position + 1));
  }));
  result.variant_lines = encode_spaces(std::move(result.variant_lines));
  return result;
}

}  // namespace

std::vector<std::string> list_chromosome_names() {
  constexpr int kMaxAutosomeNumber = 95;
  std::vector<std::string> names;
  const auto add_spellings = [&](const auto& code) {
    for (const char* prefix : {"", "chr", "Chr", "CHR"})
      names.push_back(fmt::format("{}{}", prefix, code));
  };
  for (int number = 0; number <= kMaxAutosomeNumber; ++number) {
    add_spellings(number);
    if (number < 10) add_spellings(fmt::format("0{}", number));
  }
  for (const char* code : {"PAR1", "X", "PAR2", "Y", "XY", "M", "MT"}) add_spellings(code);
  return names;
}

Status prepare_pgen_view(ScanClient& client, ScanRequest& request, ViewOptions& options) {
  request.contig_order = list_chromosome_names();
  if (options.half_call_mode != pgen::HalfCallMode::kError)
    add_shard_option("half_call", std::to_string(static_cast<int>(options.half_call_mode)),
                     request);
  if (options.includes_field(kGenotypeFieldName)) return {};
  if (!request.query_snapshot) {
    request.query_snapshot = std::make_shared<proto::QuerySnapshot>(get_query_snapshot(
        FIDELIS_TRY(fetch_store_state(client.get_session(), request.freeze_name))));
  }
  // GT gives the ploidy of DS, but a request may name only a field that the store has.
  ScanRequest site_request = request;
  site_request.field_names.emplace();
  site_request.site_columns = kSiteCore;
  site_request.loads_sample_names = false;
  const ScanSnapshot snapshot = FIDELIS_TRY(client.fetch_snapshot(site_request));
  const auto has_genotypes = [](const ScanBatch& batch) {
    return make_record_schema(*batch.manifest).fields.has_genotypes();
  };
  if (std::ranges::any_of(snapshot.batches, has_genotypes))
    options.field_names->emplace_back(kGenotypeFieldName);
  return {};
}

Status write_pgen_files(const View& view, const OutputOptions& options,
                        const ProgressCallback& progress) {
  if (!options.includes_header || !options.includes_records) {
    return make_error(ErrorCode::kInvalidArgument,
                      "PGEN output cannot omit the header or the records");
  }
  const std::vector<std::string>& sample_names = view.plan.header.sample_names;
  FIDELIS_TRY(check_sample_names(sample_names));
  FIDELIS_TRY(check_frequency_filter(view));
  const std::vector<StatedPedigree> pedigrees =
      FIDELIS_TRY(read_pedigrees(sample_names, view.scan->get_request().pedigrees.get()));
  const std::vector<std::filesystem::path> paths = list_output_paths(options.format, options.path);
  auto pgen_file = FIDELIS_TRY(pgen::PgenFile::create_file(paths[0], sample_names.size()));
  const OutputFile pvar_file = FIDELIS_TRY(OutputFile::open_path(paths[1]));
  const OutputFile psam_file = FIDELIS_TRY(OutputFile::open_path(paths[2]));
  const OutputHeader pvar_header = make_pvar_header(view.plan.header);
  OutputBuffer header_text;
  append_vcf_header(pvar_header, header_text);
  FIDELIS_TRY(pvar_file.write_buffer(header_text));
  ViewPlan plan = choose_genotype_form(view);
  if (plan.id_format) plan.id_format = plan.id_format->add_symbolic_ends();
  const SampleSexes sample_sexes(plan, view.scan->get_snapshot(), pedigrees,
                                 infers_sexes_from_calls(view.scan->get_request(), options));
  SexChromosomeCalls calls;
  FIDELIS_TRY(view.scan->run_scan<PgenBlock>(
      [&](RowBlock& block) {
        return encode_block(plan, pvar_header, sample_sexes, options.allows_ploidy_conflicts,
                            block);
      },
      [&](const PgenBlock& block) -> Status {
        for (const PloidyRegion region :
             {PloidyRegion::kX, PloidyRegion::kY, PloidyRegion::kMitochondrial}) {
          if (const auto& ploidies = block.calls[static_cast<size_t>(region)])
            find_region_calls(calls, region, plan.sample_count)->merge_ploidies(*ploidies);
        }
        FIDELIS_TRY(pgen_file.append_records(block.records));
        return pvar_file.write_buffer(block.variant_lines);
      },
      progress));
  const std::vector<Sex> sexes = sample_sexes.choose_sexes(calls);
  if (!options.allows_ploidy_conflicts) {
    FIDELIS_TRY(check_ploidy_conflicts(view, calls, sexes));
    FIDELIS_TRY(check_mixed_ploidies(view, calls));
  }
  report_unknown_sexes(view, calls, sexes);
  FIDELIS_TRY(psam_file.write_text(format_psam(sample_names, sexes, pedigrees)));
  FIDELIS_TRY(psam_file.finish_output());
  FIDELIS_TRY(pvar_file.finish_output());
  return pgen_file.finish_file(options.stop_token);
}

}  // namespace fidelis

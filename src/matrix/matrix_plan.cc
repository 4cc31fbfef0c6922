#include "matrix/matrix_plan.h"

#include <algorithm>

#include "model/annotation_assembly.h"
#include "model/header_line.h"

namespace fidelis {
namespace {

constexpr int32_t kEmptyFilterIndex = -1;

TypedValue read_filters(const SiteBlock& sites, uint32_t site_index) {
  ByteReader reader(sites.filters.get_value(site_index));
  const TypedValue filters = read_typed_value(reader).value_or(TypedValue{});
  return filters.is_integer() ? filters : TypedValue{};
}

bool has_any_filter(const TypedValue& filters, std::span<const int32_t> filter_indexes) {
  for (size_t index = 0; index < filters.shape.value_count; ++index) {
    if (std::ranges::count(filter_indexes, filters.get_integer(index)) > 0) return true;
  }
  return false;
}

std::optional<Unlisted> get_declaration(const proto::Manifest& manifest) {
  if (manifest.unlisted_policy() == proto::UNLISTED_POLICY_REFERENCE) return Unlisted::kReference;
  if (manifest.unlisted_policy() == proto::UNLISTED_POLICY_MISSING) return Unlisted::kMissing;
  return std::nullopt;
}

bool has_info_key(const proto::Manifest& manifest, std::string_view name) {
  return std::ranges::count(manifest.info_keys(), name, &proto::KeyDefinition::name) > 0;
}

}  // namespace

BatchRules::BatchRules(const std::shared_ptr<const proto::Manifest>& manifest,
                       const std::vector<uint32_t>& sample_indexes, const MatrixOptions& options)
    : schema(make_record_schema(*manifest, options.mask)),
      ploidies(*manifest, sample_indexes),
      sample_count(static_cast<uint32_t>(sample_indexes.size())),
      unlisted(options.unlisted ? options.unlisted : get_declaration(*manifest)),
      has_fixed_sites((has_batch_profile(*manifest) ? get_declaration(*manifest)
                                                    : options.unlisted) == Unlisted::kMissing),
      has_one_sample(std::ranges::equal(manifest->sample_group_starts(), std::array{0U, 1U})),
      is_fully_phased(manifest->is_fully_phased()),
      has_reference_blocks(manifest->has_reference_blocks()),
      is_block_flag_known(has_batch_profile(*manifest)),
      may_have_reference_blocks(has_reference_blocks || schema.fields.block_length ||
                                has_info_key(*manifest, "END")),
      manifest_(manifest) {
  if (unlisted == Unlisted::kReference) {
    assumption = std::make_shared<ReferenceAssumption>(manifest, sample_indexes);
  }
  if (!options.filter_names) return;
  filter_indexes_.emplace();
  for (const std::string& name : *options.filter_names) {
    const std::vector<int32_t> indexes =
        name == "." ? std::vector<int32_t>{kEmptyFilterIndex}
                    : list_dictionary_indexes(manifest->header_text(), "FILTER", name);
    filter_indexes_->insert(filter_indexes_->end(), indexes.begin(), indexes.end());
  }
}

bool BatchRules::is_reference_block(const Record& record) const {
  const bool may_be_locus = !has_reference_blocks && is_block_flag_known &&
                            record.sites.allele_counts[record.site_index] == 1 &&
                            !record.has_block_length();
  return !may_be_locus && record.is_reference_block();
}

bool BatchRules::declares_block_allele() const {
  const auto has_line = [&](std::string_view prefix) {
    return manifest_->header_text().find(prefix) != std::string::npos;
  };
  return has_line("##ALT=<ID=NON_REF") || has_line("##ALT=<ID=*");
}

bool BatchRules::states_assembly() const {
  return !find_header_assemblies(manifest_->header_text()).empty();
}

bool BatchRules::has_coded_records(std::string_view contig) const {
  return !ContigNaming::may_be_code(ContigNaming(manifest_->contigs()).normalize_name(contig)) &&
         list_contigs_with_records(*manifest_).contains(contig);
}

void BatchRules::select_coverage_fields(RowForm row_form) {
  CallFields& fields = schema.fields;
  // A gVCF may have a record per base, without END. A joint call keeps the header of its gVCFs,
  // to which GenotypeGVCFs adds RGQ.
  const bool is_joint_call = !has_one_sample && find_field_id(*manifest_, "RGQ").has_value();
  const bool is_gvcf = !is_joint_call && declares_block_allele();
  if (!has_reference_blocks && !fields.block_length && !is_gvcf) {
    if (manifest_->has_record_kinds() && !manifest_->record_kinds().has_monomorphic_records())
      return;
    fields.masks_only_monomorphic_depths = true;
  }
  fields.coverage_min_depth = find_field_id(*manifest_, kMinDepthFieldName);
  fields.coverage_depth = find_field_id(*manifest_, "DP");
  // In the other forms the cells stay as ingested.
  fields.masks_zero_depth_blocks = row_form == RowForm::kSplit && fields.block_length &&
                                   (fields.coverage_min_depth || fields.coverage_depth);
}

bool BatchRules::may_have_structural_start(std::string_view contig, PositionRange range) const {
  if (range.start >= range.end) return false;
  if (const auto scanned = scanned_structural_starts.find(contig);
      scanned != scanned_structural_starts.end() &&
      scanned->second.lower_bound(range.start) != scanned->second.lower_bound(range.end)) {
    return true;
  }
  if (!has_batch_profile(*manifest_))
    return has_info_key(*manifest_, "END") || has_info_key(*manifest_, "SVLEN");
  const auto& contigs = manifest_->structural_starts();
  const auto starts = std::ranges::find(contigs, contig, &proto::StructuralStarts::contig);
  if (starts == contigs.end()) return false;
  const auto& positions = starts->positions();
  const auto next = std::ranges::lower_bound(positions, range.start);
  return positions.empty() || (next != positions.end() && *next < range.end);
}

Error BatchRules::add_batch_name(const Error& error) const {
  return error.add_context(fmt::format("batch \"{}\"", manifest_->batch_name()));
}

Result<FieldCells> BatchRules::read_genotypes(const CellBlock& cells, uint32_t site_index,
                                              ScratchArena& arena) const {
  auto genotypes = fidelis::read_genotypes(cells, site_index, schema.fields, arena);
  if (!genotypes) return add_batch_name(genotypes.get_error());
  return genotypes;
}

Result<EvidenceCells> BatchRules::read_evidence_cells(const BatchRows& rows, uint32_t site_index,
                                                      ScratchArena& arena) const {
  const bool is_monomorphic = !has_specified_allele(*rows.sites, site_index);
  auto evidence =
      fidelis::read_evidence_cells(rows.cells, site_index, is_monomorphic, schema.fields, arena);
  if (!evidence) return add_batch_name(evidence.get_error());
  return evidence;
}

bool BatchRules::has_listed_filter(const SiteBlock& sites, uint32_t site_index) const {
  const TypedValue filters = read_filters(sites, site_index);
  if (has_any_filter(filters, *filter_indexes_)) return true;
  return filters.data.empty() && std::ranges::count(*filter_indexes_, kEmptyFilterIndex) > 0;
}

bool BatchRules::has_undecided_filter(const SiteBlock& sites, uint32_t site_index) const {
  return !passes_filters(sites, site_index) &&
         has_any_filter(read_filters(sites, site_index), undecided_filter_indexes);
}

bool BatchRules::block_passes_filters(const SiteBlock& sites, uint32_t site_index) const {
  return passes_filters(sites, site_index) || !has_filter(sites, site_index);
}

bool has_filter(const SiteBlock& sites, uint32_t site_index) {
  return !read_filters(sites, site_index).data.empty();
}

bool MatrixPlan::is_ambiguous_code(std::string_view contig) const {
  if (!ContigNaming::may_be_code(normalize_contig_name(contig))) return false;
  const ContigNaming naming(contigs);
  const PloidyZones zones(contig, 0, naming);
  // 25 is diploid with either meaning.
  if (PloidyZones(contig, 0).is_autosome()) return false;
  // The store's contigs contradict a batch's own contigs, or the assembly that it names.
  if (zones.is_autosome()) {
    return std::ranges::any_of(batches, [&](const BatchRules& batch) {
      return batch.has_coded_records(contig) || batch.states_assembly();
    });
  }
  return !zones.is_chromosome_x() && !naming.confirms_codes() &&
         std::ranges::none_of(batches, &BatchRules::states_assembly);
}

Status MatrixPlan::check_contig_code(std::string_view contig, std::string_view subject) const {
  if (!is_ambiguous_code(contig)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} needs to know whether contig \"{}\" is an autosome or PLINK's code of Y or "
                    "MT, which no header shows; select other contigs, or ingest the batch again "
                    "with the true contig lengths or a human assembly's name in ##reference",
                    subject, contig);
}

uint32_t MatrixPlan::count_contig_samples(std::string_view contig) const {
  if (!PloidyZones(contig, 0, contigs).is_chromosome_y()) return sample_count;
  uint32_t count = 0;
  for (const BatchRules& batch : batches) count += batch.ploidies.get_chromosome_y_sample_count();
  return count;
}

uint8_t MatrixPlan::find_uncalled_ploidy(uint32_t contig_index, int64_t position) const {
  const proto::Contig& contig = contigs[contig_index];
  uint8_t ploidy = kUnknownPloidy;
  for (const BatchRules& batch : batches)
    ploidy = std::max(ploidy, batch.ploidies.find_max_ploidy(contig, position));
  if (ploidy != kUnknownPloidy) return ploidy;
  return PloidyZones(contig.name(), 0, contigs).is_chromosome_y() ? 1 : 2;
}

bool MatrixPlan::has_block_lengths() const {
  return std::ranges::any_of(batches, [](const BatchRules& batch) {
    return batch.schema.fields.block_length.has_value();
  });
}

}  // namespace fidelis

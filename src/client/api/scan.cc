#include "client/api/api_states.h"
#include "codec/alternate_count.h"
#include "executor/batch_description.h"
#include "formats/vcf/genotype_phase.h"
#include "matrix/record_schema.h"
#include "model/header_line.h"
#include "model/vcf_version.h"

namespace fidelis::api {
namespace {

ScanSnapshot convert_snapshot(const fidelis::ScanSnapshot& snapshot) {
  ScanSnapshot result{.revision = snapshot.revision};
  for (const fidelis::ScanBatch& batch : snapshot.batches) {
    const proto::Manifest& manifest = *batch.manifest;
    result.batches.push_back({manifest.batch_name(),
                              batch.description->get_header_text(),
                              {batch.sample_names.begin(), batch.sample_names.end()}});
    result.batches.back().hidden_info_key_names.assign(manifest.hidden_info_keys().begin(),
                                                       manifest.hidden_info_keys().end());
    for (const FieldId field_id : batch.field_ids) {
      result.batches.back().field_names.push_back(manifest.format_keys(field_id).name());
    }
  }
  for (const proto::Contig& contig : snapshot.contigs) {
    result.contigs.push_back({contig.name(), contig.length()});
  }
  return result;
}

/// A batch whose VCF version encodes the phase of a call's first allele.
struct PhasedBatch {
  size_t batch_index = 0;
  FieldId genotype_field_id = 0;
  bool has_phase_prefixes = false;

  /// Converts GT from the stored form to that of BCF.
  void convert_genotypes(fidelis::RowBlock& block) const {
    const fidelis::CellBlock& cells = block.batches[batch_index].cells;
    const auto column = std::ranges::find(cells.columns, genotype_field_id, &FieldColumn::field_id);
    for (size_t site = 0; column != cells.columns.end() && site < column->rows.size(); ++site) {
      const FieldShape shape = column->shapes[site];
      if (!fidelis::TypedValue{shape}.is_integer() || shape.value_count == 0) continue;
      const MutableByteSpan calls(column->rows[site], cells.sample_count * shape.get_cell_size());
      if (!has_phase_prefixes) clear_first_phase_bits(shape, calls);
      toggle_implicit_phases(shape, calls);
    }
  }
};

std::vector<PhasedBatch> list_phased_batches(const fidelis::ScanSnapshot& snapshot) {
  std::vector<PhasedBatch> batches;
  for (size_t index = 0; index < snapshot.batches.size(); ++index) {
    const proto::Manifest& manifest = *snapshot.batches[index].manifest;
    const std::optional<FieldId> field_id = find_field_id(manifest, kGenotypeFieldName);
    if (field_id && !snapshot.batches[index].has_alternate_counts &&
        has_vcf_version(manifest.header_text(), kPhasePrefixVersion)) {
      batches.push_back({index, *field_id, manifest.has_phase_prefixes()});
    }
  }
  return batches;
}

/// Errors: kFailedPrecondition for a record that has LGT instead of the GT that the scan counts,
/// or a count above INT8_MAX.
Status check_counted_records(const fidelis::ScanSnapshot& snapshot,
                             const fidelis::RowBlock& block) {
  for (size_t index = 0; index < snapshot.batches.size(); ++index) {
    const fidelis::ScanBatch& batch = snapshot.batches[index];
    if (!batch.has_alternate_counts || batch.field_ids.empty()) continue;
    const std::optional<FieldId> local_id = find_field_id(*batch.manifest, "LGT");
    const fidelis::SiteBlock& sites = *block.batches[index].sites;
    const fidelis::CellBlock& cells = block.batches[index].cells;
    for (uint32_t site = 0; site < sites.get_site_count(); ++site) {
      const RecordFormat& format = sites.get_format(site);
      const uint32_t ploidy = find_field_shape(format, batch.field_ids[0]).value_count;
      if (ploidy > INT8_MAX && cells.sample_count > 0 &&
          std::ranges::count(std::span(cells.columns[0].rows[site], cells.sample_count),
                             static_cast<uint8_t>(codec::kExcessiveAlternateCount)) > 0) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "returns_alternate_counts holds at most {}, and batch \"{}\" has a call "
                          "with more ALT copies at {}:{}; read GT instead",
                          INT8_MAX, batch.manifest->batch_name(),
                          snapshot.contigs[block.contig_index].name(), sites.positions[site] + 1);
      }
      if (ploidy > 0 || !local_id || find_field_shape(format, *local_id).value_count == 0) continue;
      return make_error(
          ErrorCode::kFailedPrecondition,
          "returns_alternate_counts needs a stored GT, and batch \"{}\" has LGT instead at {}:{}",
          batch.manifest->batch_name(), snapshot.contigs[block.contig_index].name(),
          sites.positions[site] + 1);
    }
  }
  return {};
}

}  // namespace

std::vector<std::string> ScanBatch::list_key_names() const {
  std::vector<std::string> names;
  for (const HeaderLine& line : parse_header_lines(header_text)) {
    if (line.dictionary_index < 0 || line.get_kind() == "contig") continue;
    names.resize(std::max<size_t>(names.size(), line.dictionary_index + 1));
    names[line.dictionary_index] = line.find_attribute("ID");
  }
  return names;
}

Scan::Scan(std::unique_ptr<State> state) : state_(std::move(state)) {}
Scan::~Scan() = default;

const ScanSnapshot& Scan::get_snapshot() const {
  std::call_once(state_->snapshot_flag,
                 [&] { state_->snapshot = convert_snapshot(state_->scan->get_snapshot()); });
  return state_->snapshot;
}

void Scan::cancel_scan() { state_->stop_source.request_stop(); }

const ScanStats& Scan::get_stats() const { return state_->scan->get_stats(); }

Status Scan::run_pipeline(const std::function<Result<ConsumeFunction>(RowBlock&)>& process) {
  const std::vector<PhasedBatch> phased_batches = list_phased_batches(state_->scan->get_snapshot());
  return state_->scan->run_scan<ConsumeFunction>(
      [&](fidelis::RowBlock& block) -> Result<ConsumeFunction> {
        FIDELIS_TRY(check_counted_records(state_->scan->get_snapshot(), block));
        for (const PhasedBatch& batch : phased_batches) batch.convert_genotypes(block);
        RowBlock converted = convert_block(std::move(block));
        const fidelis::ThreadPool::BlockingScope scope;
        return process(converted);
      },
      [](const ConsumeFunction& consume) { return consume(); });
}

}  // namespace fidelis::api

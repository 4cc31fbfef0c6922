#include "query/rows/derived_cells.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "formats/vcf/output_record.h"
#include "matrix/genotype_code.h"
#include "matrix/undecided_mask.h"
#include "matrix/value_list.h"

namespace fidelis {
namespace {

/// `value` fits the numeric `type`. Only the low bytes of the result are the BCF value.
uint32_t encode_number(double value, ValueType type) {
  if (type == ValueType::kFloat) {
    return std::isnan(value) ? kMissingFloatBits
                             : std::bit_cast<uint32_t>(static_cast<float>(value));
  }
  return std::isnan(value) ? 1U << ((8 * get_value_size(type)) - 1)
                           : static_cast<int32_t>(std::clamp<double>(value, INT32_MIN, INT32_MAX));
}

bool is_string_field(const OutputHeader& header, int32_t key_index) {
  return std::ranges::any_of(header.lines, [&](const HeaderLine& line) {
    return line.dictionary_index == key_index && line.get_kind() == "FORMAT" &&
           line.find_attribute("Type") == "String";
  });
}

FieldCells write_number_texts(std::span<const double> values, ScratchArena& arena) {
  std::vector<ValueList> lists(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    if (!std::isnan(values[index])) lists[index] = {fmt::format("{}", values[index])};
  }
  return write_value_lists(lists, ValueType::kChar, arena);
}

}  // namespace

Status DerivedCells::derive_cells(const MatrixRow& row) {
  const MatrixPlan& matrix = *plan_.matrix;
  fields_.clear();
  samples_ = {};
  removed_reference_count_ = added_call_count_ = removed_call_count_ = 0;
  const bool is_remapped = matrix.row_form == RowForm::kMerged && !row.alleles.empty();
  const bool may_respell_row = resolver_.may_respell_row(row.sources);
  if (row.sources.size() == matrix.batches.size() && !is_remapped && !may_respell_row &&
      !resolver_.resolves_sources())
    return {};
  arena_.release_bytes();
  resolver_.start_row(row.sources, row.split_allele);
  // A source with all alleles of the row still lacks that one, as it did before the withdrawal.
  const bool omits_private_allele =
      is_remapped && std::ranges::any_of(row.sources, [](const SiteSource& source) {
        return std::ranges::count(source.allele_map, kDroppedAllele) > 0;
      });
  for (const SiteSource& source : row.sources) {
    if (matrix.batches[source.batch_index].sample_count == 0) continue;
    if (may_respell_row && resolver_.lists_respelled_allele(source.batch_index)) {
      FIDELIS_TRY(matrix.get_status());
      samples_.add_respelled_source(resolver_.count_batch_alleles(source.batch_index));
    }
    std::vector<Evidence> filtered_records;
    if (is_remapped && (!source.allele_map.empty() || omits_private_allele) &&
        resolver_.lists_allele_elsewhere(source.batch_index, source.site_index)) {
      samples_.add_incomplete_source();
      samples_.has_split_allele |= resolver_.has_allele_in_other_row(source.site_index);
      filtered_records = resolver_.list_filtered_alleles(source.batch_index, source.site_index);
    }
    if (is_remapped && plan_.options.reads_genotypes()) {
      FIDELIS_TRY(mask_joined_calls(source, filtered_records));
      if (FIDELIS_TRY(has_uncovered_calls(source))) samples_.add_incomplete_source();
    }
    if (is_remapped && resolver_.has_untested_allele(source.batch_index, source.site_index))
      samples_.add_incomplete_source();
    if (resolver_.resolves_sources() && plan_.options.reads_genotypes())
      FIDELIS_TRY(add_uncalled_samples(source));
  }
  Status status;
  matrix.visit_absent_batches(row.sources, [&](uint32_t batch_index) {
    if (status) status = add_absent_batch(batch_index);
  });
  return status;
}

template <typename Calls>
uint32_t DerivedCells::count_tested_calls(uint32_t batch_index, const Calls& calls,
                                          uint32_t allele_count) const {
  if (!tests_chromosome_y_samples_) return count_complete_calls(calls, allele_count);
  return count_complete_calls(
      calls, allele_count, plan_.matrix->batches[batch_index].ploidies.get_chromosome_y_samples());
}

uint32_t DerivedCells::count_derived_calls(uint32_t batch_index, const Derivation& derivation,
                                           SiteTally tally) const {
  if (!tests_chromosome_y_samples_) return tally.count_complete_calls();
  const std::span samples = plan_.matrix->batches[batch_index].ploidies.get_chromosome_y_samples();
  if (derivation.evidence.empty())
    return tally_calls(derivation.reference_calls->calls, samples).count_complete_calls();
  if (packed_runs_ == nullptr) return tally_calls(calls_, samples).count_complete_calls();
  return count_complete_calls(*packed_runs_->get_runs()[batch_index].calls, 1, samples);
}

Result<uint32_t> DerivedCells::count_row_complete_calls(const MatrixRow& row,
                                                        ScratchArena& arena) const {
  uint32_t call_count = added_call_count_;
  for (const SiteSource& source : row.sources) {
    const uint32_t batch_index = source.batch_index;
    const BatchRules& rules = plan_.matrix->batches[batch_index];
    if (rules.sample_count == 0) continue;
    if (packed_runs_ != nullptr) {
      call_count += count_tested_calls(batch_index, *packed_runs_->get_runs()[batch_index].calls,
                                       row.allele_count);
      continue;
    }
    const FieldCells genotypes = FIDELIS_TRY(
        rules.read_genotypes(block_.batches[batch_index].cells, source.site_index, arena));
    if (!genotypes.has_integers()) continue;
    call_count += count_tested_calls(batch_index, genotypes.get_cells(rules.sample_count),
                                     get_sites(block_, source).allele_counts[source.site_index]);
  }
  return call_count - removed_call_count_;
}

Status DerivedCells::add_absent_batch(uint32_t batch_index) {
  const BatchMapping& batch = plan_.batches[batch_index];
  const Absence absence = resolver_.resolve_batch(batch_index);
  if (!has_derivation(absence)) {
    samples_.add_batch(absence, batch.sample_count);
    if (omits_non_carriers(absence))
      samples_.omitted_allele_count += resolver_.count_batch_alleles(batch_index);
    return absence == Absence::kUnknownOverlap ? plan_.matrix->get_status() : Status();
  }
  const Derivation& derivation = resolver_.get_derivation();
  const bool derives_values =
      derivation.rule == DerivationRule::kReferenceBlocks &&
      (plan_.depth_key_index != kNoKey || plan_.quality_key_index != kNoKey);
  // Nothing then depends on the calls, and the scan may have read LGT without LAA.
  if (!derives_values && !plan_.options.reads_genotypes()) return {};
  // First, because each derivation replaces the calls of the previous one.
  const SiteTally relaxed_tally = FIDELIS_TRY(tally_relaxed_calls(batch_index));
  const SiteTally tally =
      FIDELIS_TRY(add_genotypes(batch_index, derivation, plan_.genotype_key_index));
  samples_.add_omitted_alleles(tally, relaxed_tally, resolver_.has_respelled_allele());
  samples_.add_batch(absence, batch.sample_count, tally);
  added_call_count_ += count_derived_calls(batch_index, derivation, tally);
  if (absence == Absence::kAssumed &&
      resolver_.lacks_ploidies(batch_index, batch.sample_count,
                               resolver_.get_assumed_calls(batch_index)->tally)) {
    samples_.add_batch(Absence::kUnknownPloidy, 0);
  }
  if (!derives_values || tally.called_sample_count == 0) return {};
  add_least_values(batch_index, derivation, plan_.depth_key_index,
                   {batch.min_depth_field_id, batch.depth_field_id});
  add_least_values(batch_index, derivation, plan_.quality_key_index, {batch.quality_field_id});
  return {};
}

Result<SiteTally> DerivedCells::tally_relaxed_calls(uint32_t batch_index) {
  if (!plan_.counts_alleles && !plan_.options.writes_pgen &&
      !plan_.matrix->frequency_filter.is_active())
    return SiteTally();
  const std::optional<Derivation> relaxed = resolver_.find_relaxed_derivation();
  if (!relaxed) return SiteTally();
  if (relaxed->evidence.empty()) return relaxed->reference_calls->tally;
  return add_genotypes(batch_index, *relaxed, kNoKey);
}

Status DerivedCells::add_uncalled_samples(const SiteSource& source) {
  const auto absence = resolver_.resolve_source(source.batch_index, source.site_index);
  if (absence == Absence::kUnknownOverlap) {
    samples_.add_batch(Absence::kUnknownOverlap, 0);
    samples_.omitted_allele_count += resolver_.count_batch_alleles(source.batch_index);
  }
  if (absence != Absence::kInsideBlocks) return {};
  // In the other forms the cells stay as ingested, and the blocks have rows of their own.
  const bool is_split = plan_.matrix->row_form == RowForm::kSplit;
  const SiteTally tally = FIDELIS_TRY(add_genotypes(source.batch_index, resolver_.get_derivation(),
                                                    is_split ? plan_.genotype_key_index : kNoKey));
  if (is_split) {
    samples_.add_batch(Absence::kInsideBlocks, 0, tally);
    added_call_count_ += count_derived_calls(source.batch_index, resolver_.get_derivation(), tally);
  } else if (tally.called_sample_count > 0) {
    samples_.add_incomplete_source();
  }
  return {};
}

Result<bool> DerivedCells::has_uncovered_calls(const SiteSource& source) {
  const auto absence = resolver_.resolve_further_bases(source.batch_index, source.site_index);
  if (absence != Absence::kDerived) return absence.has_value();
  const Derivation own_calls{.record_count = 1,
                             .evidence = {{.site_key = source.site_index, .end = 1}}};
  const SiteTally stored = FIDELIS_TRY(add_genotypes(source.batch_index, own_calls, kNoKey));
  const SiteTally covered =
      FIDELIS_TRY(add_genotypes(source.batch_index, resolver_.get_derivation(), kNoKey));
  return covered.called_allele_count < stored.called_allele_count;
}

Status DerivedCells::mask_joined_calls(const SiteSource& source,
                                       std::span<const Evidence> filtered_records) {
  const bool tests_depths = resolver_.needs_source_depths(source.batch_index, source.site_index);
  if (filtered_records.empty() && !tests_depths) return {};
  const BatchRules& rules = plan_.matrix->batches[source.batch_index];
  const FieldCells stored = FIDELIS_TRY(
      rules.read_genotypes(block_.batches[source.batch_index].cells, source.site_index, arena_));
  if (!stored.has_integers()) return {};
  const ByteSpan stored_codes = stored.get_cells(rules.sample_count).data;
  uint8_t* const codes = arena_.allocate_bytes(stored_codes.size());
  std::ranges::copy(stored_codes, codes);
  const FieldCells masked{stored.shape, codes};
  const uint32_t former_count = removed_reference_count_;
  const auto mask_reference = [&](size_t sample) {
    for (size_t index = 0; index < masked.shape.value_count; ++index) {
      if (decode_allele(masked.get_cell(sample).get_integer(index)) != 0) continue;
      // Only the phase bit remains of the code, which fits its first byte.
      codes[(sample * masked.shape.get_cell_size()) +
            (index * get_value_size(masked.shape.type))] &= 1;
      ++removed_reference_count_;
    }
  };
  if (tests_depths) {
    const EvidenceCells cells =
        FIDELIS_TRY(read_evidence(source.batch_index, {.site_key = source.site_index}, arena_));
    for (size_t sample = 0; sample < rules.sample_count; ++sample) {
      if (!std::ranges::equal(cells.genotypes.get_cell(sample).data, stored.get_cell(sample).data))
        mask_reference(sample);
    }
    // The record's own alleles have those calls in their AN.
    if (removed_reference_count_ > former_count &&
        has_specified_allele(get_sites(block_, source), source.site_index))
      samples_.add_incomplete_source();
  }
  for (const Evidence& evidence : filtered_records) {
    const EvidenceCells cells = FIDELIS_TRY(read_evidence(source.batch_index, evidence, arena_));
    for (size_t sample = 0; sample < rules.sample_count; ++sample) {
      if (has_overlapping_allele(evidence, cells, sample)) mask_reference(sample);
    }
  }
  if (removed_reference_count_ == former_count) return {};
  const uint32_t allele_count = get_sites(block_, source).allele_counts[source.site_index];
  removed_call_count_ +=
      count_tested_calls(source.batch_index, stored.get_cells(rules.sample_count), allele_count) -
      count_tested_calls(source.batch_index, masked.get_cells(rules.sample_count), allele_count);
  if (plan_.genotype_key_index != kNoKey)
    fields_.push_back(
        {source.batch_index, plan_.genotype_key_index, masked, true, nullptr, &source});
  return {};
}

Result<EvidenceCells> DerivedCells::read_evidence(uint32_t batch_index, const Evidence& evidence,
                                                  ScratchArena& arena) const {
  const BatchRows& rows = block_.batches[batch_index];
  FIDELIS_TRY(check_mask_fields(*plan_.matrix, block_, batch_index, evidence.site_key, arena));
  return plan_.matrix->batches[batch_index].read_evidence_cells(rows, evidence.site_key, arena);
}

Result<SiteTally> DerivedCells::add_genotypes(uint32_t batch_index, const Derivation& derivation,
                                              int32_t key_index) {
  if (packed_runs_ != nullptr) return packed_runs_->derive_run(batch_index, derivation);
  const BatchRules& rules = plan_.matrix->batches[batch_index];
  if (derivation.evidence.empty()) {
    const ReferenceCalls& calls = *derivation.reference_calls;
    if (key_index != kNoKey) {
      fields_.push_back({batch_index,
                         key_index,
                         {calls.genotype_shape, calls.genotypes.data()},
                         !rules.assumption || !rules.assumption->owns_calls(calls),
                         calls.calls.data()});
    }
    return calls.tally;
  }
  evidence_cells_.clear();
  for (const Evidence& evidence : derivation.evidence)
    evidence_cells_.push_back(FIDELIS_TRY(read_evidence(batch_index, evidence, arena_)));
  LengthCoverage& coverage = coverages_[batch_index];
  if (const std::optional<LengthRange>& range = derivation.length_range) {
    for (const Evidence& record :
         coverage.advance_range(*range, resolver_.get_length_records(batch_index))) {
      length_arena_.release_bytes();
      const EvidenceCells cells = FIDELIS_TRY(read_evidence(batch_index, record, length_arena_));
      coverage.add_record(record, cells, rules.sample_count);
    }
  }
  calls_.resize(rules.sample_count);
  derive_calls(derivation, evidence_cells_, coverage, 0, calls_);
  if (key_index != kNoKey) {
    const FieldShape shape = choose_genotype_shape(calls_);
    uint8_t* const cells = arena_.allocate_bytes(calls_.size() * shape.get_cell_size());
    write_genotypes(calls_, shape, rules.is_fully_phased, cells);
    auto* const calls =
        reinterpret_cast<DerivedCall*>(arena_.allocate_bytes(std::span(calls_).size_bytes()));
    std::ranges::copy(calls_, calls);
    fields_.push_back({batch_index, key_index, {shape, cells}, true, calls});
  }
  return tally_calls(calls_);
}

void DerivedCells::add_least_values(uint32_t batch_index, const Derivation& derivation,
                                    int32_t key_index,
                                    std::initializer_list<std::optional<FieldId>> field_ids) {
  if (key_index == kNoKey) return;
  ValueType type = ValueType::kAbsent;
  bool has_text = false;
  std::vector<double> least_values(calls_.size(), std::nan(""));
  std::vector<FieldCells> candidates;
  for (size_t index = 0; index < derivation.evidence.size(); ++index) {
    const Evidence& evidence = derivation.evidence[index];
    candidates.clear();
    for (const std::optional<FieldId> field_id : field_ids) {
      const FieldCells cells =
          find_field_cells(block_.batches[batch_index].cells, evidence.site_key, field_id);
      if (cells.shape.get_cell_size() == 0) continue;
      const bool is_text = cells.shape.type == ValueType::kChar;
      has_text |= is_text;
      type = std::max(type, is_text ? ValueType::kInt32 : cells.shape.type);
      candidates.push_back(cells);
    }
    for (size_t sample = 0; sample < calls_.size() && !candidates.empty(); ++sample) {
      if (calls_[sample].called_count == 0 ||
          !covers_sample(evidence, evidence_cells_[index], sample)) {
        continue;
      }
      const double value = candidates.front().read_number(sample);
      least_values[sample] = std::fmin(
          least_values[sample], std::isnan(value) ? candidates.back().read_number(sample) : value);
    }
  }
  if (type == ValueType::kAbsent) return;
  if (has_text && is_string_field(plan_.header, key_index)) {
    return fields_.push_back(
        {batch_index, key_index, write_number_texts(least_values, arena_), true});
  }
  const size_t value_size = get_value_size(type);
  uint8_t* const cells = arena_.allocate_bytes(calls_.size() * value_size);
  for (size_t sample = 0; sample < calls_.size(); ++sample) {
    // The next cell, or the arena's padding, takes the excess bytes.
    store_unaligned(cells + (sample * value_size), encode_number(least_values[sample], type));
  }
  fields_.push_back({batch_index, key_index, {{type, 1}, cells}, true});
}

}  // namespace fidelis

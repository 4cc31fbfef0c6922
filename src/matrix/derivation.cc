#include "matrix/derivation.h"

#include <algorithm>

#include "matrix/genotype_code.h"

namespace fidelis {
namespace {

/// One stored GT cell.
struct StoredCall {
  DerivedCall counts;
  /// These three also describe a masked call.
  bool has_allele = false;
  bool has_alternate = false;
  bool has_overlapping_allele = false;
  /// In place of that, for an Evidence with a HaplotypePart.
  bool has_haplotype_part = false;

  bool is_complete() const { return counts.ploidy > 0 && counts.called_count == counts.ploidy; }
};

StoredCall read_call(const Evidence& evidence, const FieldCells& genotypes, size_t sample_index) {
  StoredCall call;
  if (!genotypes.has_integers()) return call;
  const TypedValue cell = genotypes.get_cell(sample_index);
  for (uint32_t index = 0; index < cell.shape.value_count; ++index) {
    const int32_t code = cell.get_integer(index);
    if (code == kEndOfVectorInt32) break;
    const int32_t allele = decode_allele(code);
    if (index < kMaxDerivedPloidy) {
      ++call.counts.ploidy;
      call.counts.called_count += allele >= 0 ? 1 : 0;
    }
    if (allele < 0) continue;
    call.has_allele = true;
    call.has_alternate |= allele > 0;
    call.has_overlapping_allele |= evidence.overlapping_alleles.has_allele(allele);
  }
  if (evidence.haplotype_part != HaplotypePart::kNone)
    std::swap(call.has_overlapping_allele, call.has_haplotype_part);
  return call;
}

StoredCall read_call(const Evidence& evidence, const EvidenceCells& cells, size_t sample_index) {
  const StoredCall call = read_call(evidence, cells.genotypes, sample_index);
  if (call.has_allele) return call;
  StoredCall unmasked = read_call(evidence, cells.unmasked_genotypes, sample_index);
  unmasked.counts = call.counts;
  return unmasked;
}

/// The result is not positive for a sample without a FORMAT/LEN block.
int64_t get_sample_length(const Evidence& evidence, const EvidenceCells& cells,
                          size_t sample_index) {
  const int64_t length = read_block_length(cells.lengths, sample_index);
  const bool is_ignored = length > 0 && evidence.ignores_carrier_lengths &&
                          read_call(evidence, cells, sample_index).has_alternate;
  return is_ignored ? 0 : length;
}

int64_t get_sample_end(const Evidence& evidence, const EvidenceCells& cells, size_t sample_index) {
  const int64_t length =
      evidence.uses_length ? get_sample_length(evidence, cells, sample_index) : 0;
  return length > 0 ? evidence.start + length : evidence.end;
}

DerivedCall derive_from_blocks(const Derivation& derivation, std::span<const EvidenceCells> cells,
                               const LengthCoverage& coverage, size_t sample_index) {
  int64_t covered_end = 0;
  uint8_t ploidy = UINT8_MAX;
  if (const std::optional<LengthRange>& range = derivation.length_range) {
    for (const auto& [block_ploidy, ends] : coverage.get_ends()) {
      if (ends[sample_index] <= range->position) continue;
      if (block_ploidy == 0) return {};
      covered_end = std::max(covered_end, ends[sample_index] - range->position);
      ploidy = std::min(ploidy, block_ploidy);
    }
    // `range` is set if any sample's LEN reaches the row, which says nothing about this sample.
    if (covered_end == 0) return {};
  }
  SampleCoverage sample{covered_end, ploidy};
  for (size_t index = derivation.record_count; index < cells.size() && sample.ploidy > 0; ++index)
    sample.add_record(derivation.evidence[index], cells[index], sample_index);
  return sample.get_call(derivation.length);
}

DerivedCall derive_from_records(const Derivation& derivation, std::span<const EvidenceCells> cells,
                                const LengthCoverage& coverage, size_t sample_index) {
  std::optional<DerivedCall> result;
  bool has_call = false;
  for (size_t index = 0; index < derivation.record_count; ++index) {
    const Evidence& evidence = derivation.evidence[index];
    const StoredCall call = read_call(evidence, cells[index], sample_index);
    if (call.has_overlapping_allele) return {call.counts.ploidy, 0};
    if (evidence.end <= 0) continue;
    has_call |= call.has_allele;
    if (!result || call.counts.called_count < result->called_count) result = call.counts;
  }
  if (derivation.length_range && !has_call) {
    const DerivedCall call = derive_from_blocks(derivation, cells, coverage, sample_index);
    if (call.called_count > 0) return call;
  }
  return derivation.rule == DerivationRule::kUncalledSamples ? DerivedCall()
                                                             : result.value_or(DerivedCall());
}

bool contradicts_reference(const Evidence& evidence, const EvidenceCells& cells,
                           size_t sample_index) {
  const StoredCall call = read_call(evidence, cells, sample_index);
  return call.has_overlapping_allele ||
         (!call.is_complete() && get_sample_end(evidence, cells, sample_index) > 0);
}

bool has_haplotype_part(const Derivation& derivation, std::span<const EvidenceCells> cells,
                        size_t sample_index, HaplotypePart part) {
  for (size_t index = 0; index < cells.size(); ++index) {
    const Evidence& evidence = derivation.evidence[index];
    if (evidence.haplotype_part == part &&
        read_call(evidence, cells[index], sample_index).has_haplotype_part)
      return true;
  }
  return false;
}

DerivedCall apply_rule(const Derivation& derivation, std::span<const EvidenceCells> cells,
                       const LengthCoverage& coverage, size_t sample_index,
                       DerivedCall assumed_call) {
  if (derivation.rule == DerivationRule::kReferenceBlocks)
    return derive_from_blocks(derivation, cells, coverage, sample_index);
  if (derivation.rule != DerivationRule::kAssumedReference)
    return derive_from_records(derivation, cells, coverage, sample_index);
  for (size_t index = 0; index < cells.size(); ++index) {
    if (contradicts_reference(derivation.evidence[index], cells[index], sample_index))
      assumed_call.called_count = 0;
  }
  return assumed_call;
}

/// Returns, per sample, whether each of its `cells` is known to be 0/0 without a LEN. Nearly all
/// are, and they differ only in their assumed ploidy.
Bytes flag_reference_samples(std::span<const EvidenceCells> cells, size_t sample_count) {
  constexpr uint16_t kWithoutPhases = 0xfefe;
  constexpr uint16_t kTwoReferences = encode_allele(0) * 0x0101;
  Bytes flags(sample_count, 1);
  for (const EvidenceCells& record : cells) {
    if (record.genotypes.shape != FieldShape{ValueType::kInt8, 2} ||
        record.lengths.shape.value_count > 0)
      return Bytes(sample_count, 0);
    const uint8_t* const codes = record.genotypes.data;
    uint8_t* const is_reference = flags.data();
    for (size_t sample = 0; sample < sample_count; ++sample) {
      is_reference[sample] &=
          (load_unaligned<uint16_t>(codes + (2 * sample)) & kWithoutPhases) == kTwoReferences;
    }
  }
  return flags;
}

std::vector<DerivedCall> make_reference_calls(std::span<const uint8_t> ploidies) {
  std::vector<DerivedCall> calls;
  calls.reserve(ploidies.size());
  for (const uint8_t ploidy : ploidies) calls.push_back({ploidy, ploidy});
  return calls;
}

}  // namespace

void SampleCoverage::add_record(const Evidence& evidence, const EvidenceCells& cells,
                                size_t sample_index) {
  if (evidence.is_length_only &&
      evidence.start + std::max<int64_t>(0, get_sample_length(evidence, cells, sample_index)) <= 0)
    return;
  const StoredCall call = read_call(evidence, cells, sample_index);
  if (call.has_overlapping_allele) ploidy = 0;
  const int64_t record_end = get_sample_end(evidence, cells, sample_index);
  if (!call.is_complete() || evidence.start > end || record_end <= 0) return;
  end = std::max(end, record_end);
  ploidy = std::min(ploidy, call.counts.ploidy);
}

SiteTally tally_calls(std::span<const DerivedCall> calls) {
  SiteTally tally;
  for (const DerivedCall call : calls) tally.add_tally(call.tally_copies(1));
  return tally;
}

SiteTally tally_calls(std::span<const DerivedCall> calls,
                      std::span<const uint32_t> sample_indexes) {
  SiteTally tally;
  for (const uint32_t index : sample_indexes) tally.add_tally(tally_calls(calls.subspan(index, 1)));
  return tally;
}

FieldShape choose_genotype_shape(std::span<const DerivedCall> calls) {
  uint8_t ploidy = 0;
  for (const DerivedCall call : calls) ploidy = std::max(ploidy, call.ploidy);
  return {ValueType::kInt8, ploidy};
}

void write_genotypes(std::span<const DerivedCall> calls, FieldShape shape, bool is_phased,
                     uint8_t* output) {
  for (const DerivedCall call : calls) {
    const bool has_phase = is_phased && call.called_count > 0 && call.called_count == call.ploidy;
    for (uint32_t index = 0; index < shape.value_count; ++index) {
      const bool is_padding = call.ploidy > 0 && index >= call.ploidy;
      *output++ = is_padding
                      ? kEndOfVectorInt8
                      : encode_allele(index < call.called_count ? 0 : -1, has_phase && index > 0);
    }
  }
}

ReferenceCalls::ReferenceCalls(std::span<const uint8_t> ploidies, bool is_phased)
    : ReferenceCalls(make_reference_calls(ploidies), is_phased) {}

ReferenceCalls::ReferenceCalls(std::vector<DerivedCall> derived_calls, bool is_phased)
    : calls(std::move(derived_calls)) {
  tally = tally_calls(calls);
  genotype_shape = choose_genotype_shape(calls);
  genotypes = Buffer::allocate(calls.size() * genotype_shape.get_cell_size());
  write_genotypes(calls, genotype_shape, is_phased, genotypes.data());
}

std::span<const Evidence> LengthRange::select_records(
    std::span<const Evidence> length_records) const {
  return length_records.subspan(first_index, end_index - first_index);
}

std::span<const Evidence> LengthCoverage::advance_range(const LengthRange& range,
                                                        std::span<const Evidence> length_records) {
  LengthRange added = range;
  // The records before `range` end before its row, and overlapping ranges are on one contig.
  if (range_ && range_->first_index <= range.first_index && range.first_index < range_->end_index &&
      range_->end_index <= range.end_index) {
    added.first_index = range_->end_index;
    range_->end_index = range.end_index;
  } else {
    range_ = range;
    ends_.clear();
  }
  return added.select_records(length_records);
}

void LengthCoverage::add_record(const Evidence& record, const EvidenceCells& cells,
                                size_t sample_count) {
  const auto extend_block = [&](uint8_t ploidy, size_t sample, int64_t end) {
    std::vector<int64_t>& ends = ends_.try_emplace(ploidy, sample_count, INT64_MIN).first->second;
    ends[sample] = std::max(ends[sample], end);
  };
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const int64_t length = get_sample_length(record, cells, sample);
    if (length <= 0) continue;
    const int64_t end = std::min(record.end, record.start + length);
    const StoredCall call = read_call(record, cells, sample);
    if (call.has_overlapping_allele) {
      extend_block(0, sample, end);
    } else if (record.uses_length && call.is_complete()) {
      extend_block(call.counts.ploidy, sample, end);
    }
  }
}

DerivedCall derive_call(const Derivation& derivation, std::span<const EvidenceCells> cells,
                        const LengthCoverage& coverage, size_t sample_index,
                        DerivedCall assumed_call) {
  DerivedCall call = apply_rule(derivation, cells, coverage, sample_index, assumed_call);
  if (has_haplotype_part(derivation, cells, sample_index, HaplotypePart::kSnp) &&
      has_haplotype_part(derivation, cells, sample_index, HaplotypePart::kIndel))
    call.called_count = 0;
  return call;
}

void derive_calls(const Derivation& derivation, std::span<const EvidenceCells> cells,
                  const LengthCoverage& coverage, uint32_t first_sample_index,
                  std::span<DerivedCall> calls) {
  const Bytes is_reference = flag_reference_samples(cells, calls.size());
  const DerivedCall* const assumed_calls =
      derivation.rule == DerivationRule::kAssumedReference
          ? derivation.reference_calls->calls.data() + first_sample_index
          : nullptr;
  // The result for the latest reference sample, and that sample's assumed call.
  DerivedCall reference_call;
  std::optional<DerivedCall> latest_assumed_call;
  for (size_t sample = 0; sample < calls.size(); ++sample) {
    const DerivedCall assumed_call =
        assumed_calls != nullptr ? assumed_calls[sample] : DerivedCall();
    if (is_reference[sample] != 0 && assumed_call == latest_assumed_call) {
      calls[sample] = reference_call;
      continue;
    }
    calls[sample] = derive_call(derivation, cells, coverage, sample, assumed_call);
    if (is_reference[sample] == 0) continue;
    reference_call = calls[sample];
    latest_assumed_call = assumed_call;
  }
}

bool has_overlapping_allele(const Evidence& evidence, const EvidenceCells& cells,
                            size_t sample_index) {
  return read_call(evidence, cells, sample_index).has_overlapping_allele;
}

bool covers_sample(const Evidence& evidence, const EvidenceCells& cells, size_t sample_index) {
  return get_sample_end(evidence, cells, sample_index) > 0 &&
         read_call(evidence, cells, sample_index).is_complete();
}

}  // namespace fidelis

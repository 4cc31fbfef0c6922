#include "operators/count_request.h"

#include <algorithm>
#include <array>
#include <functional>
#include <map>

namespace fidelis {
namespace {

constexpr std::array kCallFieldMembers = {&CallFields::genotype,
                                          &CallFields::local_genotype,
                                          &CallFields::local_alleles,
                                          &CallFields::local_alternates,
                                          &CallFields::block_length,
                                          &CallFields::quality,
                                          &CallFields::depth,
                                          &CallFields::block_depth,
                                          &CallFields::coverage_min_depth,
                                          &CallFields::coverage_depth,
                                          &CallFields::reference_quality,
                                          &CallFields::calibrated_quality,
                                          &CallFields::indel_depth};
/// Far beyond any contig, and far from an overflow.
constexpr int64_t kMaxOffset = int64_t{1} << 48;

void encode_evidence(const Evidence& evidence, proto::Evidence& encoded) {
  encoded.set_site_index(static_cast<uint32_t>(evidence.site_key));
  encoded.set_start(evidence.start);
  encoded.set_end(evidence.end);
  encoded.set_uses_length(evidence.uses_length);
  encoded.set_overlapping_alleles(static_cast<int64_t>(evidence.overlapping_alleles.bits));
  const std::vector<uint32_t>& high_indexes = evidence.overlapping_alleles.high_indexes;
  encoded.mutable_high_allele_indexes()->Assign(high_indexes.begin(), high_indexes.end());
  encoded.set_is_length_only(evidence.is_length_only);
  encoded.set_ignores_carrier_lengths(evidence.ignores_carrier_lengths);
  encoded.set_is_monomorphic(evidence.is_monomorphic);
  encoded.set_haplotype_part(static_cast<uint32_t>(evidence.haplotype_part));
}

Evidence decode_evidence(const proto::Evidence& encoded) {
  return {encoded.site_index(),
          std::min(encoded.start(), kMaxOffset),
          encoded.end(),
          encoded.uses_length(),
          {static_cast<uint64_t>(encoded.overlapping_alleles()),
           {encoded.high_allele_indexes().begin(), encoded.high_allele_indexes().end()}},
          encoded.is_length_only(),
          encoded.ignores_carrier_lengths(),
          encoded.is_monomorphic(),
          static_cast<HaplotypePart>(encoded.haplotype_part())};
}

}  // namespace

proto::CallFields encode_call_fields(const CallFields& fields) {
  proto::CallFields encoded;
  for (const auto member : kCallFieldMembers) {
    encoded.add_field_ids(fields.*member ? *(fields.*member) : -1);
  }
  if (fields.mask.min_quality) encoded.set_min_quality(*fields.mask.min_quality);
  if (fields.mask.min_depth) encoded.set_min_depth(*fields.mask.min_depth);
  encoded.set_masks_only_monomorphic_depths(fields.masks_only_monomorphic_depths);
  encoded.set_masks_zero_depth_blocks(fields.masks_zero_depth_blocks);
  encoded.set_masks_absent_field(fields.mask.absent_field == AbsentMaskField::kMask);
  encoded.set_skips_unreadable_calls(fields.skips_unreadable_calls);
  return encoded;
}

CallFields decode_call_fields(const proto::CallFields& encoded) {
  CallFields fields;
  for (int index = 0; index < std::min<int>(encoded.field_ids_size(), kCallFieldMembers.size());
       ++index) {
    const int32_t field_id = encoded.field_ids(index);
    if (field_id >= 0) fields.*kCallFieldMembers[index] = static_cast<FieldId>(field_id);
  }
  if (encoded.has_min_quality()) fields.mask.min_quality = encoded.min_quality();
  if (encoded.has_min_depth()) fields.mask.min_depth = encoded.min_depth();
  fields.masks_only_monomorphic_depths = encoded.masks_only_monomorphic_depths();
  fields.masks_zero_depth_blocks = encoded.masks_zero_depth_blocks();
  if (encoded.masks_absent_field()) fields.mask.absent_field = AbsentMaskField::kMask;
  fields.skips_unreadable_calls = encoded.skips_unreadable_calls();
  return fields;
}

void encode_groups(const SampleSubsets& groups, proto::CountsOperator& request) {
  for (const std::vector<uint32_t>& samples : groups) {
    request.add_groups()->mutable_sample_indexes()->Assign(samples.begin(), samples.end());
  }
}

Result<SampleSubsets> decode_groups(const proto::CountsOperator& request, size_t sample_count) {
  SampleSubsets groups;
  for (const proto::SampleSubset& group : request.groups()) {
    const auto& samples =
        groups.emplace_back(group.sample_indexes().begin(), group.sample_indexes().end());
    if (groups.size() > kMaxGroupCount || samples.empty() || samples.back() >= sample_count ||
        std::ranges::adjacent_find(samples, std::greater_equal()) != samples.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "groups[{}] must be among the first {}, and ascend below sample_count={}",
                        groups.size() - 1, kMaxGroupCount, sample_count);
    }
  }
  return groups;
}

std::vector<const ReferenceCalls*> encode_derivations(std::span<const Derivation> derivations,
                                                      std::span<const Evidence> length_records,
                                                      proto::CountsOperator& request) {
  std::vector<const ReferenceCalls*> reference_calls;
  std::map<const ReferenceCalls*, uint32_t> ploidies_indexes;
  proto::DerivationList list;
  for (const Derivation& derivation : derivations) {
    proto::Derivation& encoded = *list.add_derivations();
    encoded.set_rule(static_cast<uint32_t>(derivation.rule));
    encoded.set_length(derivation.length);
    encoded.set_record_count(derivation.record_count);
    for (const Evidence& evidence : derivation.evidence)
      encode_evidence(evidence, *encoded.add_evidence());
    if (const std::optional<LengthRange>& range = derivation.length_range) {
      proto::LengthRange& encoded_range = *encoded.mutable_length_range();
      encoded_range.set_first_index(range->first_index);
      encoded_range.set_end_index(range->end_index);
      encoded_range.set_position(range->position);
    }
    if (!derivation.reference_calls) continue;
    const auto [entry, is_new] =
        ploidies_indexes.try_emplace(derivation.reference_calls.get(), reference_calls.size());
    encoded.set_ploidies_index(entry->second);
    if (is_new) reference_calls.push_back(entry->first);
  }
  for (const Evidence& record : length_records) encode_evidence(record, *list.add_length_records());
  request.set_derivations(list.SerializeAsString());
  return reference_calls;
}

void encode_ploidies(std::span<const ReferenceCalls* const> reference_calls,
                     uint32_t first_sample_index, uint32_t sample_count,
                     proto::CountsOperator& request) {
  for (const ReferenceCalls* calls : reference_calls) {
    std::string& ploidies = *request.add_ploidies();
    for (const DerivedCall call :
         std::span(calls->calls).subspan(first_sample_index, sample_count)) {
      ploidies.push_back(static_cast<char>(call.ploidy));
    }
  }
}

Result<DecodedDerivations> decode_derivations(const proto::CountsOperator& request,
                                              size_t sample_count) {
  std::vector<std::shared_ptr<const ReferenceCalls>> reference_calls;
  for (const std::string& ploidies : request.ploidies()) {
    if (ploidies.size() != sample_count) {
      return make_error(ErrorCode::kInvalidArgument, "ploidies has size={}, but sample_count={}",
                        ploidies.size(), sample_count);
    }
    reference_calls.push_back(std::make_shared<ReferenceCalls>(view_as_bytes(ploidies)));
  }
  constexpr auto kAssumedRule = static_cast<uint32_t>(DerivationRule::kAssumedReference);
  proto::DerivationList list;
  if (!list.ParseFromString(request.derivations())) {
    return make_error(ErrorCode::kInvalidArgument, "derivations is not a DerivationList");
  }
  std::vector<Derivation> derivations;
  for (const proto::Derivation& encoded : list.derivations()) {
    const bool is_assumed = encoded.rule() == kAssumedRule;
    if (encoded.rule() > static_cast<uint32_t>(DerivationRule::kUncalledSamples) ||
        encoded.record_count() > static_cast<uint32_t>(encoded.evidence_size()) ||
        (is_assumed && encoded.ploidies_index() >= reference_calls.size())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid derivation: rule={} record_count={} ploidies_index={}",
                        encoded.rule(), encoded.record_count(), encoded.ploidies_index());
    }
    Derivation& derivation =
        derivations.emplace_back(Derivation{.rule = static_cast<DerivationRule>(encoded.rule()),
                                            .record_count = encoded.record_count(),
                                            .length = encoded.length()});
    if (is_assumed) derivation.reference_calls = reference_calls[encoded.ploidies_index()];
    for (const proto::Evidence& evidence : encoded.evidence())
      derivation.evidence.push_back(decode_evidence(evidence));
    if (!encoded.has_length_range()) continue;
    const proto::LengthRange& range = encoded.length_range();
    if (range.first_index() > range.end_index() ||
        std::cmp_greater(range.end_index(), list.length_records_size())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "first_index={} and end_index={} do not fit length_records_size={}",
                        range.first_index(), range.end_index(), list.length_records_size());
    }
    derivation.length_range = {.end_index = range.end_index(),
                               .first_index = range.first_index(),
                               .position = std::max(range.position(), -kMaxOffset)};
  }
  std::vector<Evidence> length_records(list.length_records_size());
  std::ranges::transform(list.length_records(), length_records.begin(), decode_evidence);
  return DecodedDerivations{std::move(derivations), std::move(length_records)};
}

}  // namespace fidelis

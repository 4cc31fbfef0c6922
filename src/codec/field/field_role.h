#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace fidelis::codec {

/// Selects a field's predictor. The values are part of the format. Fields are coded in this
/// order, so a field predicts only from lower roles.
enum class FieldRole : uint8_t {
  kGenotype,
  kAlleleDepths,
  kLocalAlleleDepths,
  kDepth,
  kLikelihoods,
  kLocalLikelihoods,
  kGenotypeQuality,
  kLocalAlleles,
  kDosages,
  kProbabilities,
  kGeneric,
};

FieldRole get_field_role(std::string_view name);

/// Whether the values are those of the alleles that LAA lists.
inline bool has_local_alleles(FieldRole role) {
  return role == FieldRole::kLocalAlleleDepths || role == FieldRole::kLocalLikelihoods;
}

/// Returns the index in `roles` of the field that predicts a field of `role`, besides GT.
std::optional<size_t> find_source_field(FieldRole role, std::span<const FieldRole> roles);

/// The usual number of values per cell, against which the actual number is coded.
inline int32_t get_expected_value_count(FieldRole role, int32_t allele_count) {
  switch (role) {
    case FieldRole::kAlleleDepths:
      return allele_count;
    case FieldRole::kLikelihoods:
    case FieldRole::kProbabilities:
      return static_cast<int32_t>(static_cast<uint32_t>(allele_count) * (allele_count + 1U) / 2);
    case FieldRole::kDosages:
      return allele_count - 1;
    default:
      return 0;
  }
}

}  // namespace fidelis::codec

#include "codec/field/field_role.h"

#include <algorithm>
#include <array>
#include <utility>

namespace fidelis::codec {

FieldRole get_field_role(std::string_view name) {
  constexpr std::array<std::string_view, static_cast<size_t>(FieldRole::kGeneric)> kNames = {
      "GT", "AD", "LAD", "DP", "PL", "LPL", "GQ", "LAA", "DS", "GP"};
  return static_cast<FieldRole>(std::ranges::find(kNames, name) - kNames.begin());
}

std::optional<size_t> find_source_field(FieldRole role, std::span<const FieldRole> roles) {
  // A role and its source, in order of preference.
  constexpr std::pair<FieldRole, FieldRole> kSources[] = {
      {FieldRole::kDepth, FieldRole::kAlleleDepths},
      {FieldRole::kDepth, FieldRole::kLocalAlleleDepths},
      {FieldRole::kLikelihoods, FieldRole::kAlleleDepths},
      {FieldRole::kLocalLikelihoods, FieldRole::kLocalAlleleDepths},
      {FieldRole::kGenotypeQuality, FieldRole::kLikelihoods},
      {FieldRole::kGenotypeQuality, FieldRole::kLocalLikelihoods},
      {FieldRole::kGenotypeQuality, FieldRole::kDepth},
      {FieldRole::kProbabilities, FieldRole::kDosages},
  };
  for (const auto& [predicted_role, source_role] : kSources) {
    if (predicted_role != role) continue;
    const auto source = std::ranges::find(roles, source_role);
    if (source != roles.end()) return source - roles.begin();
  }
  return std::nullopt;
}

}  // namespace fidelis::codec

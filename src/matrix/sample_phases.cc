#include "matrix/sample_phases.h"

#include <algorithm>
#include <span>

#include "matrix/genotype_code.h"

namespace fidelis {
namespace {

constexpr auto kNoCall = static_cast<char>(SamplePhase::kNoCall);
constexpr auto kPhased = static_cast<char>(SamplePhase::kPhased);
constexpr auto kUnphased = static_cast<char>(SamplePhase::kUnphased);

char get_pair_phase(int32_t previous, int32_t code) {
  if (std::min(previous, code) < encode_allele(0)) return kNoCall;
  return (code & 1) != 0 ? kPhased : kUnphased;
}

}  // namespace

void add_call_phases(const TypedValue& codes, std::string& phases) {
  const std::span<char> output(phases);
  if (codes.shape == FieldShape{ValueType::kInt8, 2}) {
    // The same result, in a form that is vectorized.
    const ByteSpan pairs = codes.data;
    for (size_t sample = 0; sample < output.size(); ++sample) {
      const char phase = get_pair_phase(static_cast<int8_t>(pairs[2 * sample]),
                                        static_cast<int8_t>(pairs[(2 * sample) + 1]));
      output[sample] = std::max(output[sample], phase);
    }
    return;
  }
  const size_t width = codes.shape.value_count;
  for (size_t sample = 0; sample < output.size(); ++sample) {
    for (size_t index = (sample * width) + 1; index < (sample + 1) * width; ++index) {
      const char phase = get_pair_phase(codes.get_integer(index - 1), codes.get_integer(index));
      output[sample] = std::max(output[sample], phase);
    }
  }
}

void merge_phases(std::string_view other, std::string& phases) {
  if (phases.size() == 1 && !other.empty()) phases.resize(other.size(), phases[0]);
  if (other.size() != 1 && other.size() != phases.size()) {
    phases.assign(1, kUnphased);
    return;
  }
  for (size_t index = 0; index < phases.size(); ++index)
    phases[index] = std::max(phases[index], other[other.size() == 1 ? 0 : index]);
}

std::string compact_phases(std::string phases) {
  if (phases.empty()) return {kNoCall};
  if (phases.find_first_not_of(phases[0]) == std::string::npos) phases.resize(1);
  return phases;
}

void set_manifest_phases(std::string phases, proto::Manifest& manifest) {
  phases = compact_phases(std::move(phases));
  manifest.set_is_fully_phased(std::ranges::max(phases) == kPhased);
  if (phases.size() > 1 && phases.find(kPhased) != std::string::npos)
    manifest.set_sample_phases(std::move(phases));
}

bool is_fully_phased(const proto::Manifest& manifest,
                     const google::protobuf::RepeatedField<uint32_t>& withdrawn_sample_indexes) {
  if (manifest.sample_phases().empty()) return manifest.is_fully_phased();
  std::string phases = manifest.sample_phases();
  for (const uint32_t index : withdrawn_sample_indexes) {
    if (index < phases.size()) phases[index] = kNoCall;
  }
  return std::ranges::max(phases) == kPhased;
}

}  // namespace fidelis

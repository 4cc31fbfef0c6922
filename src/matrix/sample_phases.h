#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "codec/typed_value.h"
#include "proto/manifest.pb.h"

/// Whether each sample's calls with several called alleles are phased. "Phases" are a SamplePhase
/// per sample, or a single one for all samples.
namespace fidelis {

/// Stored values. A sample has the greatest value of its calls.
enum class SamplePhase : uint8_t { kNoCall = 0, kPhased = 1, kUnphased = 2 };

/// Adds one record's GT `codes` to `phases`, which has an element per sample.
void add_call_phases(const TypedValue& codes, std::string& phases);

/// Adds `other` to `phases`. Either may have a single element. Sizes that differ otherwise, and an
/// empty `other`, make all samples unphased.
void merge_phases(std::string_view other, std::string& phases);

/// Returns a single element if all are equal.
std::string compact_phases(std::string phases);

/// Sets `is_fully_phased`, and `sample_phases` if a withdrawal can change that.
void set_manifest_phases(std::string phases, proto::Manifest& manifest);

/// Returns `is_fully_phased` of a batch that has only the remaining samples of `manifest`.
bool is_fully_phased(const proto::Manifest& manifest,
                     const google::protobuf::RepeatedField<uint32_t>& withdrawn_sample_indexes);

}  // namespace fidelis

#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "matrix/derivation.h"
#include "operators/genotype_counts.h"
#include "proto/count.pb.h"

/// The wire form of what a node counts in one tile.
namespace fidelis {

proto::CallFields encode_call_fields(const CallFields& fields);
CallFields decode_call_fields(const proto::CallFields& encoded);

void encode_groups(const SampleSubsets& groups, proto::CountsOperator& request);
/// Errors: kInvalidArgument for too many groups, or indexes that do not ascend below
/// `sample_count`.
Result<SampleSubsets> decode_groups(const proto::CountsOperator& request, size_t sample_count);

/// The low 32 bits of each site key are the index in the tile. Returns the argument of
/// encode_ploidies().
std::vector<const ReferenceCalls*> encode_derivations(std::span<const Derivation> derivations,
                                                      std::span<const Evidence> length_records,
                                                      proto::CountsOperator& request);
/// The tile's selected samples are `sample_count` of the calls, from `first_sample_index` on.
void encode_ploidies(std::span<const ReferenceCalls* const> reference_calls,
                     uint32_t first_sample_index, uint32_t sample_count,
                     proto::CountsOperator& request);

struct DecodedDerivations {
  std::vector<Derivation> derivations;
  std::vector<Evidence> length_records;
};

/// Each site key is an index in the tile.
/// Errors: kInvalidArgument for an unknown rule, unsorted length records, or ploidies that do not
/// fit `sample_count`.
Result<DecodedDerivations> decode_derivations(const proto::CountsOperator& request,
                                              size_t sample_count);

}  // namespace fidelis

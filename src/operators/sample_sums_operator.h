#pragma once

#include <string>

#include "operators/sample_sums.h"
#include "operators/task_selection.h"

namespace fidelis {

/// A split row, in a batch that lists it.
struct ListedTerm {
  /// The low 32 bits are the record's index in its tile.
  uint64_t site_key = 0;
  /// REF is 0.
  uint32_t allele_index = 0;
  RowWeight weight;
};

/// Returns proto::SampleSumsOperator::terms. `listed_terms` ascend by site, and `derived_weights`
/// has one element per derivation of the request.
std::string encode_sample_terms(std::span<const ListedTerm> listed_terms,
                                std::span<const RowWeight> derived_weights);

/// Returns the selected fields of a task with `request`, ascending.
std::vector<FieldId> list_summed_fields(const proto::SampleSumsOperator& request);

/// Returns SampleSums::encode_result() of the selected samples.
/// Errors: kInvalidArgument for terms that do not fit the selection; those of read_genotypes().
Result<Bytes> run_sample_sums_operator(const proto::SampleSumsOperator& request,
                                       const SelectedTile& tile);

}  // namespace fidelis

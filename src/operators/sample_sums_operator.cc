#include "operators/sample_sums_operator.h"

#include <algorithm>
#include <utility>

#include "operators/count_request.h"
#include "operators/derivation_counter.h"
#include "operators/packed_deriver.h"

namespace fidelis {
namespace {

void append_weight(const RowWeight& weight, proto::RowWeights& encoded) {
  encoded.add_call_weights(weight.call_weight);
  encoded.add_reference_scores(weight.reference_score);
  encoded.add_alternate_scores(weight.alternate_score);
  encoded.add_allele_flags(weight.allele_flags);
}

void drop_zero_weights(proto::RowWeights& encoded) {
  const auto drop_column = [](auto* column) {
    if (std::ranges::count(*column, 0) == column->size()) column->Clear();
  };
  drop_column(encoded.mutable_reference_scores());
  drop_column(encoded.mutable_alternate_scores());
  drop_column(encoded.mutable_allele_flags());
}

bool has_row_count(const proto::RowWeights& encoded, ptrdiff_t row_count) {
  return std::ranges::all_of(
      std::array{encoded.call_weights_size(), encoded.reference_scores_size(),
                 encoded.alternate_scores_size(), encoded.allele_flags_size()},
      [=](int size) { return size == 0 || size == row_count; });
}

RowWeight get_weight(const proto::RowWeights& encoded, int index) {
  const auto get_value = [=](const auto& column) { return column.empty() ? 0 : column[index]; };
  return {get_value(encoded.call_weights()), get_value(encoded.allele_flags()),
          get_value(encoded.reference_scores()), get_value(encoded.alternate_scores())};
}

/// Adds the listed terms of a request as their sites are decoded.
class TermCursor {
 public:
  TermCursor(const proto::SampleTerms& terms, TileSummer& summer)
      : terms_(terms), summer_(summer) {}

  bool has_terms() const { return next_index_ < terms_.site_gaps_size(); }
  Status check_end() const {
    if (!has_terms()) return {};
    return make_error(ErrorCode::kInvalidArgument, "site_gaps[{}] gives no selected site",
                      next_index_);
  }
  bool is_at_site(uint32_t site_index) const {
    return has_terms() && site_index_ + terms_.site_gaps(next_index_) == site_index;
  }

  /// Takes the sites in ascending order. Returns the number of terms at the site.
  uint32_t add_site(uint32_t site_index, uint32_t allele_count, const PackedRow& row) {
    const int first_index = next_index_;
    for (; is_at_site(site_index); ++next_index_) {
      site_index_ = site_index;
      summer_.add_row(row, terms_.allele_indexes(next_index_), allele_count,
                      get_weight(terms_.listed_weights(), next_index_));
    }
    return next_index_ - first_index;
  }

 private:
  const proto::SampleTerms& terms_;
  TileSummer& summer_;
  int next_index_ = 0;
  /// Of the previous term.
  uint32_t site_index_ = 0;
};

/// Sums the stored GT from its bits.
Result<SampleSums> sum_packed_genotypes(const SelectedTile& tile, const proto::SampleTerms& terms,
                                        std::span<const Derivation> derivations,
                                        TileSummer& summer) {
  const size_t sample_count = tile.selection.sample_indexes.size();
  PackedDeriver evidence(derivations, sample_count);
  FIDELIS_TRY(check_evidence_size(evidence.get_site_count(), sample_count));
  TermCursor cursor(terms, summer);
  FIDELIS_TRY(tile.decode_packed_slices(
      tile.selection.field_ids[0],
      [&](auto site_indexes, auto allele_counts, std::span<const PackedRow> rows) {
        for (size_t site = 0; site < rows.size(); ++site) {
          cursor.add_site(site_indexes[site], allele_counts[site], rows[site]);
          evidence.add_site(site_indexes[site], rows[site]);
        }
        return Status();
      }));
  FIDELIS_TRY(cursor.check_end());
  for (int index = 0; const Derivation& derivation : derivations) {
    summer.add_row(evidence.derive_row(derivation).calls, /*allele_index=*/0, /*allele_count=*/1,
                   get_weight(terms.derived_weights(), index++));
  }
  return summer.take_sums();
}

Result<SampleSums> sum_cells(const SelectedTile& tile, const proto::SampleTerms& terms,
                             const DecodedDerivations& derived, const CallFields& fields,
                             std::optional<FieldId> depth_id, TileSummer& summer) {
  const size_t sample_count = tile.selection.sample_indexes.size();
  DerivationCounter evidence(derived.derivations, derived.length_records, fields);
  FIDELIS_TRY(check_evidence_size(evidence.get_site_count(), sample_count));
  TermCursor cursor(terms, summer);
  ScratchArena arena;
  GenotypePacker packer;
  FIDELIS_TRY(tile.decode_slices(
      [&](std::span<const uint32_t> site_indexes, const CellBlock& cells) -> Status {
        for (uint32_t site = 0; site < cells.site_count; ++site) {
          FIDELIS_TRY(evidence.add_site(site_indexes[site], cells, site));
          if (!cursor.is_at_site(site_indexes[site])) continue;
          arena.release_bytes();
          const FieldCells genotypes = FIDELIS_TRY(read_genotypes(cells, site, fields, arena));
          const PackedRow row = packer.pack_row(genotypes.get_cells(cells.sample_count),
                                                cells.sample_count, cells.allele_counts[site]);
          summer.add_depths(find_field_cells(cells, site, depth_id),
                            cursor.add_site(site_indexes[site], cells.allele_counts[site], row));
        }
        return {};
      }));
  FIDELIS_TRY(cursor.check_end());
  SampleSums sums = summer.take_sums();
  evidence.visit_calls(0, sample_count, [&](size_t index, std::span<const DerivedCall> calls) {
    sums.add_derived_calls(calls, get_weight(terms.derived_weights(), static_cast<int>(index)));
  });
  return sums;
}

std::optional<FieldId> get_depth_id(const proto::SampleSumsOperator& request) {
  if (!request.has_depth_field_id()) return std::nullopt;
  return static_cast<FieldId>(request.depth_field_id());
}

}  // namespace

std::string encode_sample_terms(std::span<const ListedTerm> listed_terms,
                                std::span<const RowWeight> derived_weights) {
  proto::SampleTerms terms;
  uint32_t previous_index = 0;
  for (const ListedTerm& term : listed_terms) {
    const auto site_index = static_cast<uint32_t>(term.site_key);
    terms.add_site_gaps(site_index - std::exchange(previous_index, site_index));
    terms.add_allele_indexes(term.allele_index);
    append_weight(term.weight, *terms.mutable_listed_weights());
  }
  for (const RowWeight& weight : derived_weights)
    append_weight(weight, *terms.mutable_derived_weights());
  drop_zero_weights(*terms.mutable_listed_weights());
  drop_zero_weights(*terms.mutable_derived_weights());
  return terms.SerializeAsString();
}

std::vector<FieldId> list_summed_fields(const proto::SampleSumsOperator& request) {
  std::vector<FieldId> field_ids =
      decode_call_fields(request.calls().call_fields()).list_field_ids();
  const std::optional<FieldId> depth_id = get_depth_id(request);
  if (depth_id && !std::ranges::binary_search(field_ids, *depth_id))
    field_ids.insert(std::ranges::lower_bound(field_ids, *depth_id), *depth_id);
  return field_ids;
}

Result<Bytes> run_sample_sums_operator(const proto::SampleSumsOperator& request,
                                       const SelectedTile& tile) {
  const auto sample_count = static_cast<uint32_t>(tile.selection.sample_indexes.size());
  if (!std::ranges::equal(list_summed_fields(request), tile.selection.field_ids)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "field_ids differs from call_fields and depth_field_id");
  }
  const CallFields fields = decode_call_fields(request.calls().call_fields());
  const DecodedDerivations derived = FIDELIS_TRY(decode_derivations(request.calls(), sample_count));
  const std::span derivations = derived.derivations;
  proto::SampleTerms terms;
  if (!terms.ParseFromString(request.terms()) ||
      terms.allele_indexes_size() != terms.site_gaps_size() ||
      !has_row_count(terms.listed_weights(), terms.site_gaps_size()) ||
      !has_row_count(terms.derived_weights(), std::ssize(derivations))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "terms is not a SampleTerms with site_gaps_size={} and derivation_count={}",
                      terms.site_gaps_size(), derivations.size());
  }
  TileSummer summer(sample_count, request.computes_scores());
  const bool sums_stored_bits = fields.genotype && tile.selection.field_ids.size() == 1 &&
                                !fields.computes_genotypes() && derived.length_records.empty() &&
                                tile.hidden_sample_indexes.empty();
  const SampleSums sums = FIDELIS_TRY(
      sums_stored_bits ? sum_packed_genotypes(tile, terms, derivations, summer)
                       : sum_cells(tile, terms, derived, fields, get_depth_id(request), summer));
  return sums.encode_result();
}

}  // namespace fidelis

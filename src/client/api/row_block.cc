#include <bit>

#include "client/api/api_states.h"
#include "formats/vcf/output_record.h"
#include "formats/vcf/typed_output.h"

namespace fidelis::api {

struct SiteBlock::State {
  /// Without the vectors that the public block took.
  fidelis::BatchRows rows;
};

namespace {

/// Returns no bytes for a column that was not read.
ByteSpan get_bytes(const ByteColumn& column, uint32_t site_index) {
  return site_index + 1 < column.offsets.size() ? column.get_value(site_index) : ByteSpan();
}

}  // namespace

SiteBlock::SiteBlock(std::shared_ptr<const State> state)
    : positions(state->rows.sites->positions),
      reference_lengths(state->rows.sites->reference_lengths),
      allele_counts(state->rows.sites->allele_counts),
      state_(std::move(state)) {}

std::string_view SiteBlock::get_allele(uint32_t site_index, uint32_t allele_index) const {
  ByteSpan alleles = get_bytes(state_->rows.sites->alleles, site_index);
  for (uint32_t index = 0; index < allele_index; ++index) take_typed_value(alleles);
  return view_as_text(parse_typed_value(alleles).data);
}

std::string_view SiteBlock::get_id(uint32_t site_index) const {
  return view_as_text(parse_typed_value(get_bytes(state_->rows.sites->ids, site_index)).data);
}

std::optional<float> SiteBlock::get_quality(uint32_t site_index) const {
  const std::vector<uint32_t>& bits = state_->rows.sites->quality_bits;
  if (bits.empty() || bits[site_index] == kMissingFloatBits) return std::nullopt;
  return std::bit_cast<float>(bits[site_index]);
}

std::vector<int32_t> SiteBlock::list_filters(uint32_t site_index) const {
  const auto filters = parse_typed_value(get_bytes(state_->rows.sites->filters, site_index));
  std::vector<int32_t> key_indexes(filters.is_integer() ? filters.shape.value_count : 0);
  for (size_t index = 0; index < key_indexes.size(); ++index) {
    key_indexes[index] = filters.get_integer(index);
  }
  return key_indexes;
}

std::optional<TypedValue> SiteBlock::find_info(uint32_t site_index, int32_t key_index) const {
  const fidelis::SiteBlock& sites = *state_->rows.sites;
  std::optional<TypedValue> value;
  // `info` may have only some keys, such as those of the row key.
  for (const InfoColumn* info : {&sites.info, &sites.structural_info}) {
    if (value || info->pair_counts.empty()) continue;
    info->visit_site(site_index, [&](ByteSpan pairs) {
      visit_info_pairs(pairs, [&](const InfoPair& pair) {
        if (!value && pair.key_index == key_index) value = {pair.value.shape, pair.value.data};
      });
    });
  }
  return value;
}

RowBlock convert_block(fidelis::RowBlock block) {
  RowBlock result{block.sequence_number, block.contig_index, block.row_count};
  for (fidelis::BatchRows& rows : block.batches) {
    BatchRows& converted = result.batches.emplace_back();
    converted.site_indexes = std::move(rows.site_indexes);
    converted.cells = {rows.cells.site_count, rows.cells.sample_count,
                       std::move(rows.cells.columns)};
    converted.sites =
        std::make_shared<SiteBlock>(std::make_shared<SiteBlock::State>(std::move(rows)));
  }
  return result;
}

}  // namespace fidelis::api

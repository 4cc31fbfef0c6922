#include "operators/counts_page_builder.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "matrix/genotype_code.h"
#include "matrix/local_alleles.h"

namespace fidelis {
namespace {

constexpr uint32_t kLevelBitCount = 3;
constexpr uint8_t kAbsentStateLevel = (1U << kLevelBitCount) - 1;
constexpr uint8_t kZeroDepthState = 1U << (2 * kLevelBitCount);
constexpr uint8_t kLengthState = 2 * kZeroDepthState;
constexpr uint32_t kUncalled = UINT32_MAX;
constexpr uint32_t kIrregular = UINT32_MAX - 1;

uint8_t get_class_level(uint8_t state, uint32_t shift) {
  const uint8_t level = (state >> shift) & kAbsentStateLevel;
  return level == kAbsentStateLevel ? CallClass::kAbsentFieldLevel : level;
}

}  // namespace

MaskGrid choose_mask_grid(uint32_t batch_sample_count) {
  // journal/counts-chunk.md has the sizes of both grids.
  constexpr uint32_t kMinFullGridSampleCount = 2048;
  if (batch_sample_count < kMinFullGridSampleCount) return {{20}, {10}};
  return {{10, 20, 30}, {7, 8, 10, 15, 20}};
}

CountsPageBuilder::CountsPageBuilder(
    const std::function<std::optional<FieldId>(std::string_view)>& find_field,
    uint32_t batch_sample_count)
    : grid_(choose_mask_grid(batch_sample_count)), fields_(find_call_fields(find_field)) {
  for (const MaskRule& rule : kMaskRules) {
    for (const auto& [name, member] : rule.fields) fields_.*member = find_field(name);
  }
}

Bytes CountsPageBuilder::build_page(const CellBlock& cells, uint32_t first_site_index,
                                    uint32_t site_count) {
  sample_count_ = cells.sample_count;
  for (uint32_t site = first_site_index; site < first_site_index + site_count; ++site) {
    arena_.release_bytes();
    if (!add_site(cells, site)) writer_.omit_histograms();
    writer_.finish_site();
  }
  class_indexes_.clear();
  return std::exchange(writer_, {}).encode_page(grid_, sample_count_);
}

bool CountsPageBuilder::add_site(const CellBlock& cells, uint32_t site_index) {
  const Result<FieldCells> genotypes = read_unmasked_genotypes(cells, site_index, fields_, arena_);
  if (!genotypes) return false;
  if (!genotypes->has_integers()) return true;
  states_.assign(sample_count_, 0);
  if (!add_levels(cells, site_index, kMaskRules[0], grid_.min_qualities, 0) ||
      !add_levels(cells, site_index, kMaskRules[1], grid_.min_depths, kLevelBitCount)) {
    return false;
  }
  flag_zero_depths(cells, site_index);
  return genotypes->shape == FieldShape{ValueType::kInt8, 2} ? add_byte_pairs(*genotypes)
                                                             : add_any_genotypes(*genotypes);
}

bool CountsPageBuilder::add_levels(const CellBlock& cells, uint32_t site_index,
                                   const MaskRule& rule, std::span<const uint32_t> minimums,
                                   uint32_t shift) {
  const std::span states(states_);
  const auto is_present = [&](FieldId field_id) {
    return find_field_cells(cells, site_index, field_id).shape.get_cell_size() > 0;
  };
  if (!rule.has_matching_field(fields_, is_present)) {
    for (CallState& state : states) state |= kAbsentStateLevel << shift;
    return true;
  }
  CallFields fields = fields_;
  const CallState step = 1U << shift;
  for (const uint32_t minimum : minimums) {
    fields.mask.*rule.minimum = minimum;
    const Result<ByteSpan> failures = flag_masked_samples(cells, site_index, fields, arena_);
    if (!failures) return false;
    const uint8_t* const flags = failures->data();
    for (size_t sample = 0; sample < states.size(); ++sample)
      states[sample] += flags[sample] == 0 ? step : CallState{0};
  }
  return true;
}

void CountsPageBuilder::flag_zero_depths(const CellBlock& cells, uint32_t site_index) {
  const FieldCells min_depths = find_field_cells(cells, site_index, fields_.block_depth);
  const FieldCells depths = find_field_cells(cells, site_index, fields_.depth);
  if (min_depths.shape.value_count + depths.shape.value_count == 0) return;
  CallState min_state = UINT8_MAX;
  for (const CallState state : states_) min_state = std::min(min_state, state);
  if (min_state >> kLevelBitCount != 0) return;
  const FieldCells lengths = find_field_cells(cells, site_index, fields_.block_length);
  const std::span states(states_);
  for (size_t sample = 0; sample < states.size(); ++sample) {
    if (states[sample] >> kLevelBitCount != 0 || !has_zero_depth(min_depths, depths, sample))
      continue;
    states[sample] |= kZeroDepthState | (read_block_length(lengths, sample) > 0 ? kLengthState : 0);
  }
}

bool CountsPageBuilder::add_any_genotypes(const FieldCells& genotypes) {
  for (size_t sample = 0; sample < sample_count_; ++sample) {
    if (!add_calls(genotypes.get_cell(sample), states_[sample], 1)) return false;
  }
  return true;
}

bool CountsPageBuilder::add_byte_pairs(const FieldCells& genotypes) {
  constexpr uint16_t kWithoutPhases = 0xfefe;
  static constexpr std::array<uint8_t, 2> kReferenceCodes = {encode_allele(0), encode_allele(0)};
  const std::span<const CallState> states = states_;
  const uint8_t* const codes = genotypes.data;
  // Most samples are reference calls that pass every mask, and take no step of their own.
  const auto best_state = static_cast<CallState>(grid_.min_qualities.size() |
                                                 (grid_.min_depths.size() << kLevelBitCount));
  const auto is_reference = [&](size_t sample) {
    return (load_unaligned<uint16_t>(codes + (2 * sample)) & kWithoutPhases) ==
           load_unaligned<uint16_t>(kReferenceCodes.data());
  };
  const size_t word_count = (states.size() + sizeof(uint64_t) - 1) / sizeof(uint64_t);
  uint8_t* const flags = arena_.allocate_bytes(word_count * sizeof(uint64_t));
  store_unaligned<uint64_t>(flags + ((word_count - 1) * sizeof(uint64_t)), 0);
  for (size_t sample = 0; sample < states.size(); ++sample)
    flags[sample] = static_cast<uint8_t>(!is_reference(sample)) |
                    static_cast<uint8_t>(states[sample] != best_state);
  std::array<uint32_t, kZeroDepthState> reference_counts{};
  uint32_t best_count = states.size();
  for (size_t first = 0; first < states.size(); first += sizeof(uint64_t)) {
    for (auto bits = load_unaligned<uint64_t>(flags + first); bits != 0; bits &= bits - 1) {
      const size_t sample = first + (std::countr_zero(bits) / 8);
      --best_count;
      if (is_reference(sample) && states[sample] < kZeroDepthState) {
        ++reference_counts[states[sample]];
      } else if (!add_calls(genotypes.get_cell(sample), states[sample], 1)) {
        return false;
      }
    }
  }
  reference_counts[best_state] = best_count;
  for (CallState state = 0; state < kZeroDepthState; ++state) {
    if (reference_counts[state] > 0)
      add_calls({genotypes.shape, kReferenceCodes}, state, reference_counts[state]);
  }
  return true;
}

bool CountsPageBuilder::add_calls(const TypedValue& genotype, CallState state,
                                  uint32_t call_count) {
  constexpr size_t kMaxKeyCodeCount = 6;
  uint32_t class_index = 0;
  if (genotype.shape.type == ValueType::kInt8 && genotype.data.size() <= kMaxKeyCodeCount) {
    uint64_t key = 0x100 + state;
    for (const uint8_t code : genotype.data) key = (key << 8) | code;
    const auto [entry, is_new] = class_indexes_.try_emplace(key);
    if (is_new) entry->second = classify_call(genotype, state);
    class_index = entry->second;
  } else {
    class_index = classify_call(genotype, state);
  }
  if (class_index < kIrregular) writer_.add_calls(class_index, call_count);
  return class_index != kIrregular;
}

uint32_t CountsPageBuilder::classify_call(const TypedValue& genotype, CallState state) {
  size_t ploidy = genotype.shape.value_count;
  while (ploidy > 0 && genotype.get_integer(ploidy - 1) == kEndOfVectorInt32) --ploidy;
  std::vector<int32_t> alleles(ploidy);
  for (size_t index = 0; index < ploidy; ++index)
    alleles[index] = decode_allele(genotype.get_integer(index));
  std::ranges::sort(alleles);
  if (alleles.empty() || alleles.back() < 0) return kUncalled;
  if (alleles.front() < -1 || ploidy > UINT8_MAX) return kIrregular;
  const bool starts_block = (state & kLengthState) != 0 && alleles.back() == 0;
  return writer_.find_class_index({.alleles = std::move(alleles),
                                   .quality_level = get_class_level(state, 0),
                                   .depth_level = get_class_level(state, kLevelBitCount),
                                   .has_zero_depth = (state & kZeroDepthState) != 0,
                                   .starts_zero_depth_block = starts_block});
}

}  // namespace fidelis

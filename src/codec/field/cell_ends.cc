#include "codec/field/cell_ends.h"

#include <numeric>

namespace fidelis::codec {
namespace {

/// Most blocks follow a rule, and then need no plane.
enum EndRule : int32_t { kAllComplete, kDotIfCallMissing, kAllMissingIfCallMissing, kNoRule };

[[gnu::always_inline]] inline uint8_t apply_rule(int32_t rule, uint8_t value_count, uint8_t state) {
  const uint8_t complete_end = value_count * 2;
  const uint8_t missing_end =
      rule == kAllComplete ? complete_end : rule == kAllMissingIfCallMissing && value_count > 1;
  return state == kMissingCall ? missing_end : complete_end;
}

/// A symbol is 0 for a complete cell, 1 for ".", and otherwise counts the end from the back.
struct TrailingEndCode {
  [[gnu::always_inline]] static uint8_t encode_end(size_t /*lane*/, uint8_t complete_end,
                                                   uint8_t end) {
    return end == 0 ? 1 : complete_end - (end & ~1) + (end & 1);
  }
  [[gnu::always_inline]] static uint8_t decode_end(size_t /*lane*/, uint8_t complete_end,
                                                   uint8_t symbol) {
    return symbol == 1 ? 0 : complete_end - (symbol & ~1) + (symbol & 1);
  }
};

/// A symbol is 0 for a cell of LAD or LPL that has the values of just REF and the called alleles.
struct LocalEndCode {
  [[gnu::always_inline]] uint8_t encode_end(size_t lane, uint8_t /*complete_end*/,
                                            uint8_t end) const {
    const uint8_t allele_count = high_alleles[lane] + 1;
    return end ^ static_cast<uint8_t>(allele_count * (has_genotype_values ? allele_count + 1 : 2));
  }
  [[gnu::always_inline]] uint8_t decode_end(size_t lane, uint8_t complete_end,
                                            uint8_t symbol) const {
    return encode_end(lane, complete_end, symbol);
  }

  const uint8_t* high_alleles;
  bool has_genotype_values;
};

Plane<uint8_t> find_end_contexts(const Grid& grid, const CallPlanes& calls,
                                 const FieldPlanes* source, const FieldPlanes& field) {
  Plane<uint8_t> contexts = grid.allocate_plane<uint8_t>(field.row_counts[0]);
  const uint8_t* states = calls.states.data();
  for_each_cell<kByteLoop>(
      grid, field.row_counts[0],
      [states, source_ends = source != nullptr ? source->ends.data() : states,
       max_class = static_cast<uint8_t>(source != nullptr ? 3 : 0),
       contexts = contexts.data()](size_t lane, int16_t count) {
        const auto context =
            static_cast<uint8_t>(states[lane] + std::min(source_ends[lane], max_class) * 4);
        contexts[lane] = count != 0 ? context : kSkippedContext;
      },
      field.numeric_counts.data());
  return contexts;
}

template <typename EndCode>
void code_end_plane(const FieldContext& context, EndCode code) {
  const auto& [coder, grid, calls, source, field, encoding] = context;
  const Plane<uint8_t> contexts = find_end_contexts(grid, calls, source, field);
  const uint32_t row_count = field.row_counts[0];
  const Plane<int16_t> symbol_plane = grid.allocate_plane<int16_t>(row_count);
  const int32_t* counts = field.numeric_counts.data();
  uint8_t* ends = field.ends.data();
  int16_t* symbols = symbol_plane.data();
  if (coder.is_encoding()) {
    for_each_cell<kByteLoop>(
        grid, row_count,
        [=](size_t lane, int16_t count) {
          symbols[lane] = code.encode_end(lane, count * 2, ends[lane]);
        },
        counts);
  }
  context.code_symbols(kEndStream, 0, contexts.data(), symbols);
  if (coder.is_encoding()) return;
  for_each_cell<kByteLoop>(
      grid, row_count,
      [=](size_t lane, int16_t count) {
        const auto complete_end = static_cast<uint8_t>(count * 2);
        ends[lane] = std::min(code.decode_end(lane, complete_end, symbols[lane]), complete_end);
      },
      counts);
}

}  // namespace

// Moves the end of each cell of some rows from after its last value towards its first.
void find_cell_ends(const Grid& grid, const FieldPlanes& field, size_t first_row, size_t end_row) {
  const size_t first_lane = grid.get_lane_count(first_row);
  uint8_t* ends = &field.ends[first_lane];
  const int32_t* counts = &field.numeric_counts[first_row];
  for_each_cell<kByteLoop>(
      grid, end_row - first_row, [=](size_t lane, int16_t count) { ends[lane] = count * 2; },
      counts);
  for (auto index = static_cast<uint8_t>(field.values.size()); index-- > 0;) {
    if (field.row_counts[index] <= first_row) continue;
    // Computed in the loop, it would widen the comparison to 32 bits.
    const int16_t vector_end = index == 0 ? kMissingValue : kEndOfVector;
    for_each_cell<kByteLoop>(
        grid, std::min<size_t>(end_row, field.row_counts[index]) - first_row,
        [=, values = &field.values[index][first_lane]](size_t lane, int16_t count) {
          const uint8_t end = ends[lane];
          const uint8_t next_end = index * 2 + 2;
          const bool is_last = count == index + 1;
          const bool is_missing = values[lane] == kMissingValue;
          const bool extends_missing =
              is_missing & (end == static_cast<uint8_t>(next_end + !is_last));
          const bool extends_vector_end = (values[lane] == vector_end) & (end == next_end);
          ends[lane] = extends_vector_end ? next_end - 2 : extends_missing ? next_end - 1 : end;
        },
        counts);
  }
}

void collect_end_statistics(const FieldContext& context, FieldStatistics& statistics) {
  const FieldPlanes& field = context.field;
  // By sample, because padding lanes do not count.
  const Plane<uint8_t> broken_rules(context.grid.pitch, 0);
  run_vectorized([pitch = size_t{context.grid.pitch}, row_count = field.row_counts[0],
                  counts = field.numeric_counts.data(), states = context.calls.states.data(),
                  ends = field.ends.data(), broken_rules = broken_rules.data()] {
    for (size_t row = 0; row < row_count; ++row) {
      visit_lanes<kByteLoop>(pitch, [=, count = static_cast<uint8_t>(counts[row])](size_t sample) {
        const size_t lane = row * pitch + sample;
        uint8_t bits = broken_rules[sample];
#pragma unroll
        for (int32_t rule = 0; rule < kNoRule; ++rule)
          bits |= ends[lane] != apply_rule(rule, count, states[lane]) ? 1U << rule : 0;
        broken_rules[sample] = bits;
      });
    }
  });
  statistics.broken_end_rules |=
      std::reduce(broken_rules.data(), broken_rules.data() + context.grid.sample_count, uint8_t{0},
                  std::bit_or<uint8_t>());
}

void code_cell_ends(const FieldContext& context) {
  const auto& [coder, grid, calls, source, field, encoding] = context;
  int32_t rule = coder.is_encoding() ? encoding->statistics.choose_end_rule() : kNoRule;
  coder.code_parameter(rule);
  if (rule == kNoRule) {
    if (!has_local_alleles(field.role)) return code_end_plane(context, TrailingEndCode());
    return code_end_plane(context, LocalEndCode{calls.high_alleles.data(),
                                                field.role == FieldRole::kLocalLikelihoods});
  }
  if (coder.is_encoding()) return;
  for_each_cell<kByteLoop>(
      grid, field.row_counts[0],
      [rule, states = calls.states.data(), ends = field.ends.data()](size_t lane, int16_t count) {
        ends[lane] = apply_rule(rule, count, states[lane]);
      },
      field.numeric_counts.data());
}

}  // namespace fidelis::codec

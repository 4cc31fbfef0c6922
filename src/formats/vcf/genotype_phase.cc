#include "formats/vcf/genotype_phase.h"

#include "formats/vcf/value_text.h"

namespace fidelis {
namespace {

/// Calls `function` with the offset of each call, and with 1 or 0 for whether its first code is an
/// allele and for its implicit phase. The diploid loop has no branch, so that it vectorizes.
template <typename Function>
void visit_calls(FieldShape shape, ByteSpan calls, Function function) {
  if (shape == kDiploidShape) {
    for (size_t index = 0; index < calls.size() / 2; ++index) {
      const auto first = static_cast<int8_t>(calls[2 * index]);
      const auto second = static_cast<int8_t>(calls[(2 * index) + 1]);
      function(2 * index, first >= 0, second < 0 ? first >= 2 : second & 1);
    }
    return;
  }
  for (size_t offset = 0; offset < calls.size(); offset += shape.get_cell_size()) {
    const TypedValue call{shape, calls.subspan(offset, shape.get_cell_size())};
    function(offset, call.get_integer(0) >= 0, get_implicit_phase(call));
  }
}

}  // namespace

void toggle_implicit_phases(FieldShape shape, MutableByteSpan calls) {
  visit_calls(shape, calls, [calls](size_t offset, uint8_t is_allele, uint8_t phase) {
    calls[offset] ^= is_allele & phase;
  });
}

void clear_first_phase_bits(FieldShape shape, MutableByteSpan calls) {
  visit_calls(shape, calls,
              [calls](size_t offset, uint8_t is_allele, uint8_t) { calls[offset] &= ~is_allele; });
}

bool has_first_phase_bit(FieldShape shape, ByteSpan calls) {
  uint8_t bits = 0;
  visit_calls(shape, calls, [&bits, calls](size_t offset, uint8_t is_allele, uint8_t) {
    bits |= calls[offset] & is_allele;
  });
  return bits != 0;
}

}  // namespace fidelis

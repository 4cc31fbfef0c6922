#include "codec/field/linked_rows.h"

#include "codec/simd/index_search.h"

namespace fidelis::codec {
namespace {

void add_reference_rows(PlaneCoder& coder, std::span<const int32_t> links,
                        const BitMatrix& matrix) {
  const Plane<uint32_t> storage(links.size());
  const std::span<const uint32_t> rows = list_indexes(links, ValueMatch::kNotEqual, 0, storage);
  const bool is_valid =
      run_vectorized([=, words = matrix.get_words(0), word_count = matrix.get_row_word_count()] {
        for (const uint32_t row : rows) {
          const RowLink link = RowLink::parse_link(links[row]);
          if (link.distance > row) return false;
          uint64_t* row_words = words + row * word_count;
          const uint64_t* reference = row_words - link.distance * word_count;
          const uint64_t reference_mask = link.distance != 0 ? UINT64_MAX : 0;
          const uint64_t inversion = link.is_inverted ? UINT64_MAX : 0;
          visit_lanes<4>(word_count, [=](size_t word) {
            row_words[word] ^= (reference[word] & reference_mask) ^ inversion;
          });
        }
        return true;
      });
  if (!is_valid) coder.set_failed();
}

}  // namespace

void code_linked_rows(PlaneCoder& coder, const LinkOptions& options, const BitMatrix& matrix) {
  const uint32_t row_count = matrix.get_row_count();
  const Plane<int32_t> links(row_count);
  const Plane<int32_t> levels(row_count);
  const BitMatrix residuals =
      coder.is_encoding() ? link_rows(matrix, options, links.data(), levels.data()) : BitMatrix();
  coder.code_site_column(links.data(), row_count);
  coder.code_site_column(levels.data(), row_count);

  const Plane<uint32_t> storage(row_count);
  for (uint32_t level = 0, coded_count = 0; coded_count < row_count; ++level) {
    if (level == kDensityLevelCount) return coder.set_failed();
    const std::span<const uint32_t> rows = list_indexes(
        {levels.data(), row_count}, ValueMatch::kEqual, static_cast<int32_t>(level), storage);
    coded_count += rows.size();
    for (size_t plane = 0; plane < matrix.get_plane_count() && !rows.empty(); ++plane)
      coder.code_bits({coder.is_encoding() ? residuals : matrix, plane, rows});
  }
  if (coder.is_decoding()) add_reference_rows(coder, {links.data(), row_count}, matrix);
}

}  // namespace fidelis::codec

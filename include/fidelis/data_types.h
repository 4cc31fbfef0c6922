#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <vector>

/// Value types that the API shares with the library's codec.
namespace fidelis {

/// Zero-based and half-open. The default is a whole contig.
struct PositionRange {
  int64_t start = 0;
  int64_t end = std::numeric_limits<int64_t>::max();

  auto operator<=>(const PositionRange&) const = default;
};

enum class Layout : uint8_t { kSampleMajor, kPositionMajor };

/// Parts of a SiteBlock that are stored and read separately. Combine them with `|`.
enum SiteColumn : uint8_t {
  /// Positions, reference lengths, allele counts and the shapes of the cells. Always read.
  kSiteCore = 1 << 0,
  kSiteAlleles = 1 << 1,
  kSiteIds = 1 << 2,
  kSiteQualities = 1 << 3,
  kSiteFilters = 1 << 4,
  /// The INFO keys END, SVLEN and SVTYPE.
  kSiteStructuralInfo = 1 << 5,
  kSiteInfo = 1 << 6,
};
using SiteColumnMask = uint32_t;
inline constexpr size_t kSiteColumnCount = 7;
inline constexpr SiteColumnMask kAllSiteColumns = (1U << kSiteColumnCount) - 1;

/// Marks a row that a batch does not list.
inline constexpr uint32_t kNoSite = std::numeric_limits<uint32_t>::max();

/// Index into a batch's list of FORMAT fields.
using FieldId = uint16_t;

/// BCF's type codes. Values use BCF's encodings, the missing and end-of-vector sentinels included.
enum class ValueType : uint8_t {
  kAbsent = 0,
  kInt8 = 1,
  kInt16 = 2,
  kInt32 = 3,
  kFloat = 5,
  kChar = 7
};

constexpr size_t get_value_size(ValueType type) {
  constexpr uint8_t kSizes[8] = {0, 1, 2, 4, 0, 4, 0, 1};
  return kSizes[static_cast<uint8_t>(type) & 7];
}

/// The type and vector length of a value, as in the input record. `{kAbsent, 0}` when the record
/// lacks the field.
struct FieldShape {
  ValueType type = ValueType::kAbsent;
  uint32_t value_count = 0;

  /// Bytes per sample.
  size_t get_cell_size() const { return get_value_size(type) * value_count; }
  bool operator==(const FieldShape&) const = default;
};

/// One field of a CellBlock; both vectors have one element per site.
struct FieldColumn {
  FieldId field_id = 0;
  std::vector<FieldShape> shapes;
  /// rows[site] addresses one cell per sample, as in a BCF record, without alignment.
  /// Rows need not be adjacent: they may point into input or output records.
  std::vector<uint8_t*> rows;
};

}  // namespace fidelis

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace fidelis {

/// What the cells are at a position where a batch has no record.
enum class Unlisted : uint8_t { kMissing, kReference };

/// Converts "missing" or "reference"; an absent `text` gives an absent result.
inline Result<std::optional<Unlisted>> parse_unlisted(const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  if (text == "missing") return Unlisted::kMissing;
  if (text == "reference") return Unlisted::kReference;
  return make_error(ErrorCode::kInvalidArgument, "unlisted \"{}\" is not missing or reference",
                    *text);
}

enum class RowForm : uint8_t {
  /// Records of different batches are one row when their allele lists are the same.
  kStored,
  /// Records whose ALT lists differ are joined, as by `bcftools merge`.
  kMerged,
  /// One row per normalized ALT allele.
  kSplit,
};

/// What a mask does with the calls of a record that has none of its fields.
enum class AbsentMaskField : uint8_t { kError, kKeep, kMask };

/// Converts "keep" or "mask"; an absent `text` gives kError.
inline Result<AbsentMaskField> parse_absent_mask_field(const std::optional<std::string>& text) {
  if (!text) return AbsentMaskField::kError;
  if (text == "keep") return AbsentMaskField::kKeep;
  if (text == "mask") return AbsentMaskField::kMask;
  return make_error(ErrorCode::kInvalidArgument, "absent_mask_field \"{}\" is not keep or mask",
                    *text);
}

/// A stored call is missing if its value of a field with a minimum is lower or missing.
struct CallMask {
  /// Of the first of GQ, RGQ and GQX that the call has.
  std::optional<uint32_t> min_quality;
  /// Of the first of MIN_DP, DP and DPI that the call has.
  std::optional<uint32_t> min_depth;
  AbsentMaskField absent_field = AbsentMaskField::kError;

  bool has_minimum() const { return min_quality || min_depth; }
};

/// Inclusive.
struct FrequencyBound {
  double value = 0;
  /// Bounds the least frequent allele, REF included, in place of the sum of the ALT alleles.
  bool is_minor = false;
};

/// Selects rows by their calls in the selected samples, after the mask.
struct FrequencyFilter {
  std::optional<FrequencyBound> min_frequency;
  std::optional<FrequencyBound> max_frequency;
  std::optional<FrequencyBound> min_count;
  std::optional<FrequencyBound> max_count;
  /// Of the samples, those without a called allele.
  std::optional<FrequencyBound> max_missing_fraction;

  bool is_active() const {
    return min_frequency || max_frequency || min_count || max_count || max_missing_fraction;
  }
  bool requires_carrier() const {
    return (min_frequency && min_frequency->value > 0) || (min_count && min_count->value > 0);
  }
};

/// The options that define the matrix for every kind of query.
struct MatrixOptions {
  /// Overrides the declarations of all batches.
  std::optional<Unlisted> unlisted;
  /// A record counts only if its FILTER has one of these names, of which "." matches an empty
  /// FILTER. Absent for all records.
  std::optional<std::vector<std::string>> filter_names;
  CallMask mask;
  FrequencyFilter frequency_filter;
  /// Tells open_matrix_scan() that its caller drops the rows without a selected carrier.
  bool is_non_reference_only = false;

  /// Whether the stored rows or their GT change with the values of the cells.
  bool depends_on_calls() const { return mask.has_minimum() || frequency_filter.is_active(); }
};

/// For a query in which the unlisted samples of an undeclared batch left AF undefined.
inline constexpr const char* kUndeclaredBatchWarning =
    "some rows have no AF, and their AC / AN may be too high, because a batch that was ingested "
    "without --unlisted lacks them; give --unlisted reference if the batches list every site that "
    "has a carrier, or else --unlisted missing";

inline constexpr const char* kBiasedPgenWarning =
    "PLINK 2 computes a biased frequency for some rows, because a batch lists their allele twice, "
    "or lacks them and is missing there, as outside its callable regions or beside an overlapping "
    "record; `count` gives those rows no AF";

}  // namespace fidelis

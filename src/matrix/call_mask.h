#pragma once

#include "matrix/field_cells.h"
#include "matrix/record_schema.h"
#include "matrix/row_block.h"
#include "matrix/scratch_arena.h"

namespace fidelis {

/// One minimum of a CallMask, and the FORMAT fields that it tests.
struct MaskRule {
  static constexpr size_t kFieldCount = 3;
  struct Field {
    std::string_view name;
    std::optional<FieldId> CallFields::* member;
  };

  std::string_view option_name;
  std::string_view field_name;
  std::optional<uint32_t> CallMask::* minimum;
  /// In the order of precedence.
  std::array<Field, kFieldCount> fields;

  /// Whether `is_match` holds for the ID of one of those fields that the batch defines.
  bool has_matching_field(const CallFields& batch_fields, const auto& is_match) const {
    return std::ranges::any_of(fields, [&](const Field& field) {
      const std::optional<FieldId> field_id = batch_fields.*field.member;
      return field_id && is_match(*field_id);
    });
  }
  /// `cause` completes "needs FORMAT/GQ, which".
  Error make_absence_error(std::string_view cause) const;
};

inline constexpr std::array kMaskRules = {MaskRule{"--min-gq",
                                                   "GQ",
                                                   &CallMask::min_quality,
                                                   {{{"GQ", &CallFields::quality},
                                                     {"RGQ", &CallFields::reference_quality},
                                                     {"GQX", &CallFields::calibrated_quality}}}},
                                          MaskRule{"--min-dp",
                                                   "DP",
                                                   &CallMask::min_depth,
                                                   {{{kMinDepthFieldName, &CallFields::block_depth},
                                                     {"DP", &CallFields::depth},
                                                     {"DPI", &CallFields::indel_depth}}}}};

/// With AbsentMaskField::kError, returns a rule of `fields.mask` whose fields the record all lacks,
/// and otherwise null. The functions below skip that rule, so the caller must fail if a call
/// remains.
const MaskRule* find_undecided_mask_rule(const BatchRows& rows, uint32_t site_index,
                                         const CallFields& fields);
/// The same for any CallMask::absent_field.
const MaskRule* find_absent_mask_rule(const RecordFormat& format, const CallFields& fields);

/// Returns one byte in `arena` per sample of site `site_index` of `cells`, which is 1 if its call
/// fails `fields.mask`, and otherwise 0. Errors: those of mask_genotypes().
Result<ByteSpan> flag_masked_samples(const CellBlock& cells, uint32_t site_index,
                                     const CallFields& fields, ScratchArena& arena);

/// Returns a copy of `genotypes` in `arena`, in which a sample with a nonzero element of `failures`
/// is missing and keeps its ploidy.
FieldCells mask_samples(const FieldCells& genotypes, ByteSpan failures, ScratchArena& arena);

/// Returns `genotypes`, those of site `site_index` of `cells`, in which the calls that fail
/// `fields.mask` are missing and keep their ploidy. The result may be in `arena`.
/// Errors: kUnsupported for a value of Type String that is neither a number nor ".".
Result<FieldCells> mask_genotypes(const FieldCells& genotypes, const CellBlock& cells,
                                  uint32_t site_index, const CallFields& fields,
                                  ScratchArena& arena);

}  // namespace fidelis

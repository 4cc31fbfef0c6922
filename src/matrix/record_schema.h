#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "codec/cell_block.h"
#include "matrix/matrix_options.h"
#include "model/record_span.h"

namespace fidelis {

namespace proto {
class Manifest;
}

inline constexpr std::string_view kGenotypeFieldName = "GT";
inline constexpr std::string_view kDosageFieldName = "DS";
/// The least DP of a reference block.
inline constexpr std::string_view kMinDepthFieldName = "MIN_DP";

/// The FORMAT fields of a batch that decide its samples' calls; absent where it defines none.
struct CallFields {
  std::optional<FieldId> genotype;
  /// For a record without GT: LGT, whose indexes refer to LA, which starts with REF, or to LAA,
  /// which does not.
  std::optional<FieldId> local_genotype;
  std::optional<FieldId> local_alleles;
  std::optional<FieldId> local_alternates;
  /// LA and LAA, also without LGT. No call then needs them, but the other local fields do.
  std::array<std::optional<FieldId>, 2> local_allele_lists;
  /// LEN.
  std::optional<FieldId> block_length;
  /// MIN_DP and DP, where cells are derived from the batch's blocks or monomorphic records. The
  /// first of them that a call has is its coverage depth.
  std::optional<FieldId> coverage_min_depth;
  std::optional<FieldId> coverage_depth;
  /// For a batch without blocks, in which only a monomorphic record has a coverage depth.
  bool masks_only_monomorphic_depths = false;
  /// Makes a stored call missing if it starts a FORMAT/LEN block with a coverage depth of 0.
  bool masks_zero_depth_blocks = false;
  /// GQ, DP and MIN_DP, as far as `mask` needs them.
  std::optional<FieldId> quality;
  std::optional<FieldId> depth;
  std::optional<FieldId> block_depth;
  /// What callers write in their place: RGQ (GATK), and GQX and DPI (Strelka).
  std::optional<FieldId> reference_quality;
  std::optional<FieldId> calibrated_quality;
  std::optional<FieldId> indel_depth;
  CallMask mask;
  /// Makes an LGT that cannot be read a missing call instead of an error.
  bool skips_unreadable_calls = false;

  bool has_genotypes() const { return genotype || local_genotype; }
  /// Whether LGT may correct the GT of a block, as in Hail's sparse export.
  bool corrects_block_genotypes() const { return genotype && local_genotype && block_length; }
  /// Whether the calls may differ from a stored GT.
  bool computes_genotypes() const {
    return local_genotype || mask.has_minimum() || masks_zero_depth_blocks;
  }
  /// Ascending.
  std::vector<FieldId> list_field_ids() const;
};

/// Returns the fields that no query option selects. `find_field` takes the name of a FORMAT key.
CallFields find_call_fields(
    const std::function<std::optional<FieldId>(std::string_view)>& find_field);

/// What the matrix needs to know of a batch's header.
struct RecordSchema {
  CallFields fields;
  /// The dictionary indexes of CHR2, and then of POS2, END2 and END. Empty without CHR2.
  std::vector<int32_t> partner_key_indexes;
  SpanKeys span_keys;
  /// One dictionary index, or -1, per element of kRepeatKeyNames. Empty without any of them.
  std::vector<int32_t> repeat_key_indexes;
  /// Whether the batch defines one of kLocusKeyNames.
  bool has_locus_keys = false;

  /// Whether the identity of an allele may depend on the INFO keys of kAlleleKeyNames.
  bool has_allele_keys() const {
    return !partner_key_indexes.empty() || !repeat_key_indexes.empty();
  }
};

inline constexpr auto kAlleleKeyNames = std::to_array<std::string_view>(
    {"CHR2", "POS2", "END2", "END", "RN", "RUS", "RUL", "RUC", "RB"});
/// The INFO keys of RecordSchema::partner_key_indexes.
inline constexpr auto kPartnerKeyNames = std::span(kAlleleKeyNames).first<4>();
/// Those that describe a <CNV:TR> allele.
inline constexpr auto kRepeatKeyNames = std::span(kAlleleKeyNames).subspan<4>();

RecordSchema make_record_schema(const proto::Manifest& manifest, const CallMask& mask = {});

std::optional<FieldId> find_field_id(const proto::Manifest& manifest, std::string_view name);

/// Returns the dictionary index of the key `name` of `kind` "INFO" or "FILTER".
std::optional<int32_t> find_dictionary_index(const proto::Manifest& manifest, std::string_view kind,
                                             std::string_view name);

}  // namespace fidelis

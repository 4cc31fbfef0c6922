#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"
#include "codec/site_block.h"
#include "codec/typed_value.h"

namespace fidelis {

namespace proto {
class Manifest;
class SiteGroup;
}  // namespace proto

/// How to read the keys of one batch that decide a record's span.
struct SpanKeys {
  /// The dictionary index of INFO/END, or -1.
  int32_t end_key_index = -1;
  /// Of SiteBlock::sv_lengths.
  ValueType sv_length_type = ValueType::kInt32;
  /// FORMAT/LEN.
  std::optional<FieldId> block_length;
};

SpanKeys make_span_keys(const proto::Manifest& manifest);
/// Returns SpanKeys::sv_length_type for the Type of SVLEN in a header.
ValueType get_sv_length_type(std::string_view declared_type);

/// END, SVLEN and LEN may have any Type, and text without a digit, such as "NA", is a missing
/// value. Errors: kInvalidArgument for any other `value` of the key `name` that is no exact
/// integer.
Status check_span_value(std::string_view name, const TypedValue& value);
std::optional<int64_t> read_greatest_integer(const TypedValue& value);

/// For these two, `cells` has the shape of one cell of FORMAT/LEN, and the data of any number.
Status check_block_lengths(const TypedValue& cells);
/// Returns 0 if no cell has a positive value.
uint32_t find_max_block_length(const TypedValue& cells);

/// For the following functions, `sites` has its alleles and structural INFO.

/// Returns nothing for an END that is absent, missing or before POS.
std::optional<int64_t> read_end(const SiteBlock& sites, uint32_t site_index, const SpanKeys& keys);
/// As read_end(), for one ALT allele. Returns nothing unless END has one value per ALT allele.
std::optional<int64_t> read_allele_end(const SiteBlock& sites, uint32_t site_index,
                                       const SpanKeys& keys, size_t alternate_index);
/// Returns the absolute value of SVLEN, which before VCF 4.4 is negative for a deletion. A single
/// value holds for every ALT allele.
std::optional<int64_t> read_sv_length(const SiteBlock& sites, uint32_t site_index,
                                      const SpanKeys& keys, size_t alternate_index);

/// Returns the stored bytes of an SVLEN that check_span_value() refuses, such as ">1200", else "".
std::string_view read_inexact_sv_length(const SiteBlock& sites, uint32_t site_index,
                                        const SpanKeys& keys);
/// Errors: those of check_span_value() for an SVLEN that may decide the end of an allele.
Status check_sv_length(const SiteBlock& sites, uint32_t site_index, const SpanKeys& keys);

/// Returns the number of bases that REF, END and SVLEN give a record; docs/reference/input.md has
/// the rule. The stored span is the greater of this and FORMAT/LEN.
uint32_t measure_span(const SiteBlock& sites, uint32_t site_index, const SpanKeys& keys);

/// Replaces the stored spans by those of measure_span(), but shortens none with FORMAT/LEN.
void correct_spans(SiteBlock& sites, const SpanKeys& keys);

/// Whether the batch was stored under other rules for spans, so that readers apply correct_spans().
/// That may lengthen any record, so the stored ends of its pages and site groups bound nothing.
bool needs_span_correction(const proto::Manifest& manifest);

/// Whether the batch was stored without the spans of its FORMAT/LEN, which only its tiles hold.
bool lacks_block_spans(const proto::Manifest& manifest);

bool defines_block_length(const proto::Manifest& manifest);

/// Rounds each span's `max_end - last_position` up to a power of two of at least 65,536. The exact
/// value can be one sample's FORMAT/LEN. Idempotent.
void round_max_ends(proto::SiteGroup& group);
/// Applies round_max_ends() to each site group if `manifest` defines FORMAT/LEN. The spans of one
/// with `has_erased_ends` become unbounded.
void redact_block_ends(proto::Manifest& manifest);

/// Sets `has_erased_ends`, and gives each span the least `max_end` of round_max_ends().
void erase_block_ends(proto::SiteGroup& group);
/// The same for each site group, if `manifest` defines FORMAT/LEN.
void erase_block_ends(proto::Manifest& manifest);

}  // namespace fidelis

#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "fidelis/result.h"
#include "fidelis/row_block.h"

/// The rows of `fidelis count` and `fidelis calls`. Their views are valid during the callback.
namespace fidelis::api {

/// Each member has the meaning of the command line option that it names.
struct TableOptions {
  /// --unlisted: "missing" or "reference".
  std::optional<std::string> unlisted = {};
  /// --apply-filters.
  std::optional<std::vector<std::string>> filter_names = {};
  /// --min-gq and --min-dp.
  std::optional<uint32_t> min_quality = {};
  std::optional<uint32_t> min_depth = {};
  /// --absent-mask-field: "keep" or "mask".
  std::optional<std::string> absent_mask_field = {};
  /// --min-af, --max-af, --min-ac, --max-ac and --max-missing-fraction.
  std::optional<double> min_frequency = {};
  std::optional<double> max_frequency = {};
  std::optional<uint32_t> min_count = {};
  std::optional<uint32_t> max_count = {};
  std::optional<double> max_missing_fraction = {};
};

/// One normalized ALT allele.
struct SplitAllele {
  std::string_view contig;
  /// Zero-based and half-open.
  int64_t position = 0;
  int64_t end = 0;
  std::string_view reference;
  std::string_view alternate;
};

/// The members are the columns of docs/reference/count.md.
struct AlleleCount {
  SplitAllele allele;
  /// AC, AN and AF.
  uint32_t copy_count = 0;
  uint32_t called_allele_count = 0;
  std::optional<double> frequency;
  /// These six add up to the number of selected samples.
  uint32_t heterozygous_count = 0;
  uint32_t homozygous_count = 0;
  uint32_t hemizygous_count = 0;
  uint32_t non_carrier_count = 0;
  uint32_t missing_count = 0;
  uint32_t unlisted_count = 0;
  /// Among the non-carriers.
  uint32_t derived_count = 0;
  uint32_t assumed_count = 0;
};

/// One carrier of one allele.
struct CarrierCall {
  SplitAllele allele;
  std::string_view sample_name;
  /// As in VCF, such as "0|1", where 1 is this allele.
  std::string_view genotype;
  /// One per ScanRequest::field_names, for REF and this allele. A field that the record lacks has
  /// no elements.
  std::span<const TypedValue> fields;
};

/// These two run on the calling thread, and must not throw. Their error ends the query.
using CountConsumer = std::function<Status(const AlleleCount&)>;
using CallConsumer = std::function<Status(const CarrierCall&)>;

}  // namespace fidelis::api

#pragma once

#include <filesystem>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace fidelis {

struct OutputFormat {
  bool is_bcf = false;
  /// The BGZF level; absent for uncompressed output.
  std::optional<int> compression_level;
  /// False leaves the choice of the encoder to compress_bcf_records() or compress_vcf_records().
  bool has_explicit_level = false;
  /// PLINK 2's format, to which the other members do not apply.
  bool is_pgen = false;

  bool operator==(const OutputFormat&) const = default;
};

/// `type` is bcftools' -O: v, z, b or u, with an optional level such as z1, or empty. As in
/// bcftools, a suffix .vcf, .vcf.gz, .vcf.bgz or .bcf of `path` takes precedence, except that
/// "u" leaves a .bcf file uncompressed. Without `type`, .pgen selects PGEN, and
/// check_output_suffix() applies.
Result<OutputFormat> choose_output_format(std::string_view type, const std::filesystem::path& path);

/// Returns `path`, and for PGEN the paths of the .pvar and the .psam file after it.
std::vector<std::filesystem::path> list_output_paths(const OutputFormat& format,
                                                     const std::filesystem::path& path);

/// Returns the FORMAT keys to read for `format`, given the requested ones. Absent means the
/// default: GT for PGEN, and otherwise all. Errors: kInvalidArgument for a key that PGEN lacks.
Result<std::optional<std::vector<std::string>>> choose_output_fields(
    const OutputFormat& format, std::optional<std::vector<std::string>> field_names);

/// Refuses a `path` whose suffix names a known file format or compression other than
/// `supported_suffixes` and gzip. A suffix without such a meaning, such as .txt, is accepted.
Status check_output_suffix(const std::filesystem::path& path,
                           std::initializer_list<std::string_view> supported_suffixes);

bool has_gzip_suffix(const std::filesystem::path& path);

}  // namespace fidelis

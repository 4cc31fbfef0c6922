#pragma once

#include <filesystem>
#include <initializer_list>
#include <optional>
#include <string_view>

#include "base/result.h"

namespace fidelis {

struct OutputFormat {
  bool is_bcf = false;
  /// The BGZF level; absent for uncompressed output.
  std::optional<int> compression_level;
  /// False leaves the choice of the encoder for BCF records to compress_bcf_records().
  bool has_explicit_level = false;

  bool operator==(const OutputFormat&) const = default;
};

/// `type` is bcftools' -O: v, z, b or u, with an optional level such as z1, or empty. As in
/// bcftools, a suffix .vcf, .vcf.gz, .vcf.bgz or .bcf of `path` takes precedence, except that
/// "u" leaves a .bcf file uncompressed. Without `type`, check_output_suffix() applies.
Result<OutputFormat> choose_output_format(std::string_view type, const std::filesystem::path& path);

/// Refuses a `path` whose suffix names a known file format or compression other than
/// `supported_suffixes` and gzip. A suffix without such a meaning, such as .txt, is accepted.
Status check_output_suffix(const std::filesystem::path& path,
                           std::initializer_list<std::string_view> supported_suffixes);

bool has_gzip_suffix(const std::filesystem::path& path);

}  // namespace fidelis

#include "formats/output_format.h"

#include <fmt/format.h>

#include <algorithm>

#include "formats/tables/text_lines.h"
#include "formats/vcf/bgzf_compressor.h"

namespace fidelis {

Result<OutputFormat> choose_output_format(std::string_view type,
                                          const std::filesystem::path& path) {
  std::string_view letters = type;
  int level = kDefaultCompressionLevel;
  if (type.size() == 2 && (type[0] == 'z' || type[0] == 'b') && std::isdigit(type[1]) != 0) {
    level = type[1] - '0';
    letters.remove_suffix(1);
  }
  if (letters.size() > 1 || letters.find_first_not_of("vzbu") != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "output type \"{}\" is not v, z, b, u, z0-z9 or b0-b9", type);
  }
  const std::string suffix = get_format_suffix(path);
  if (suffix == ".pgen") {
    if (type.empty() && !has_gzip_suffix(path)) return OutputFormat{.is_pgen = true};
    return make_error(ErrorCode::kInvalidArgument,
                      "output={}: PGEN takes no output type and no compression", path.string());
  }
  if (type.empty()) FIDELIS_TRY(check_output_suffix(path, {".vcf", ".bcf"}));
  if (suffix == ".vcf" || (letters.empty() && suffix != ".bcf"))
    letters = has_gzip_suffix(path) ? "z" : "v";
  if (suffix == ".bcf" && letters != "u") letters = "b";
  OutputFormat format{.is_bcf = letters == "b" || letters == "u",
                      .has_explicit_level = type.size() == 2};
  if (letters == "b" || letters == "z") format.compression_level = level;
  return format;
}

std::vector<std::filesystem::path> list_output_paths(const OutputFormat& format,
                                                     const std::filesystem::path& path) {
  if (!format.is_pgen) return {path};
  return {path, std::filesystem::path(path).replace_extension(".pvar"),
          std::filesystem::path(path).replace_extension(".psam")};
}

Result<std::optional<std::vector<std::string>>> choose_output_fields(
    const OutputFormat& format, std::optional<std::vector<std::string>> field_names) {
  if (!format.is_pgen) return field_names;
  if (!field_names) field_names.emplace(1, "GT");
  const auto is_supported = [](const std::string& name) { return name == "GT" || name == "DS"; };
  if (!field_names->empty() && std::ranges::all_of(*field_names, is_supported)) return field_names;
  return make_error(ErrorCode::kInvalidArgument,
                    "fields=\"{}\": PGEN holds only the fields GT and DS, and needs one of them",
                    fmt::join(*field_names, ","));
}

Status check_output_suffix(const std::filesystem::path& path,
                           std::initializer_list<std::string_view> supported_suffixes) {
  static constexpr std::string_view kFormatSuffixes[] = {
      ".7z",  ".arrow",   ".bam",     ".bcf",  ".bed",  ".bgen", ".bim",  ".bz2",  ".cram", ".csi",
      ".csv", ".fam",     ".feather", ".gds",  ".gen",  ".h5",   ".hdf5", ".json", ".lz4",  ".npy",
      ".npz", ".parquet", ".ped",     ".pgen", ".psam", ".sav",  ".tar",  ".tbi",  ".tgz",  ".vcf",
      ".vcz", ".vds",     ".xls",     ".xlsx", ".xz",   ".zarr", ".zip",  ".zst"};
  const std::string suffix = get_format_suffix(path);
  if (std::ranges::count(kFormatSuffixes, suffix) == 0 ||
      std::ranges::count(supported_suffixes, suffix) != 0) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "output={}: this command does not write the format {}; use the suffix {}, "
                    "optionally followed by .gz",
                    path.string(), suffix, fmt::join(supported_suffixes, " or "));
}

bool has_gzip_suffix(const std::filesystem::path& path) {
  const std::string suffix = convert_to_lower_case(path.extension().string());
  return suffix == ".gz" || suffix == ".bgz";
}

}  // namespace fidelis

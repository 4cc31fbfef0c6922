#include "formats/output_format.h"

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
  const std::string last_suffix = convert_to_lower_case(path.extension().string());
  const bool has_gzip_suffix = last_suffix == ".gz" || last_suffix == ".bgz";
  const std::string suffix = get_format_suffix(path);
  if (suffix == ".vcf" || (letters.empty() && suffix != ".bcf"))
    letters = has_gzip_suffix ? "z" : "v";
  if (suffix == ".bcf" && letters != "u") letters = "b";
  OutputFormat format{.is_bcf = letters == "b" || letters == "u"};
  if (letters == "b" || letters == "z") format.compression_level = level;
  return format;
}

}  // namespace fidelis

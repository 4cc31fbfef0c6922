#include "formats/tables/text_lines.h"

#include <algorithm>
#include <locale>

#include "base/text.h"
#include "formats/vcf/input/input_stream.h"

namespace fidelis {
namespace {

constexpr size_t kReadBytes = 256 << 10;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

Status check_line(std::string_view line) {
  if (line.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file is binary or UTF-16; save it as UTF-8 text");
  }
  if (line.size() <= kMaxTextLineBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "the line exceeds the limit of {} bytes",
                    kMaxTextLineBytes);
}

}  // namespace

Status add_line_context(const Status& status, const std::filesystem::path& path,
                        size_t line_number) {
  if (status) return {};
  return status.get_error().add_context(fmt::format("{}:{}", path.string(), line_number));
}

Result<size_t> visit_text_lines(const std::filesystem::path& path, const LineVisitor& visit_line) {
  ThreadPool thread_pool(1);
  const auto stream = InputStream::open_input(path, thread_pool);
  if (!stream) return stream.get_error();
  std::string text;
  size_t line_number = 1;
  size_t last_line_number = 1;
  char previous_terminator = '\n';
  for (bool has_more = true; has_more;) {
    const size_t searched_size = text.size();
    const Result<Buffer> bytes = (*stream)->read_after({}, kReadBytes);
    if (!bytes) return bytes.get_error().add_context(path.string());
    has_more = !bytes->empty();
    last_line_number = line_number;
    text += has_more ? view_as_text(*bytes) : "\n";
    size_t start = 0;
    for (size_t end = searched_size; end < text.size(); ++end) {
      if (text[end] != '\n' && text[end] != '\r' && end - start <= kMaxTextLineBytes) continue;
      std::string_view line(text.data() + start, end - start);
      FIDELIS_TRY(add_line_context(check_line(line), path, line_number));
      // Concatenated files have a byte order mark on later lines too.
      if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
      if (!trim_whitespace(line).empty()) FIDELIS_TRY(visit_line(line, line_number));
      const bool ends_crlf = end == start && previous_terminator == '\r' && text[end] == '\n';
      if (!ends_crlf) ++line_number;
      previous_terminator = text[end];
      start = end + 1;
    }
    text.erase(0, start);
  }
  return last_line_number;
}

std::string get_format_suffix(const std::filesystem::path& path) {
  const std::string suffix = convert_to_lower_case(path.extension().string());
  return suffix == ".gz" || suffix == ".bgz" ? get_format_suffix(path.stem()) : suffix;
}

std::string convert_to_lower_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(), [](char character) {
    return std::tolower(character, std::locale::classic());
  });
  return result;
}

}  // namespace fidelis

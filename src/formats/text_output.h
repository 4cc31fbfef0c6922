#pragma once

#include <filesystem>
#include <string>

#include "formats/output_file.h"

namespace fidelis {

/// The output of a command that writes a table.
class TextOutput {
 public:
  /// "-" is stdout, and the suffix .gz or .bgz selects BGZF. The file is opened by the first write,
  /// so that a refused query leaves an existing file as it was.
  /// Errors: kInvalidArgument for the suffix of another format, such as .bcf or .zst.
  static Result<TextOutput> create_output(const std::filesystem::path& path);

  /// Errors: those of OutputFile.
  Status write_text(std::string_view text);
  Status finish_output();

  /// The two steps of write_text(). The first is thread-safe.
  OutputBuffer encode_text(OutputBuffer text) const;
  Status write_buffer(const OutputBuffer& buffer);

 private:
  explicit TextOutput(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
  std::optional<OutputFile> file_;
};

}  // namespace fidelis

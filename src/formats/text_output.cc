#include "formats/text_output.h"

#include "formats/output_format.h"
#include "formats/vcf/bgzf_compressor.h"

namespace fidelis {

Result<TextOutput> TextOutput::create_output(const std::filesystem::path& path) {
  FIDELIS_TRY(check_output_suffix(path, {".tsv"}));
  return TextOutput(path);
}

Status TextOutput::write_text(std::string_view text) {
  OutputBuffer buffer;
  buffer.append_reference(view_as_bytes(text));
  return write_buffer(encode_text(std::move(buffer)));
}

OutputBuffer TextOutput::encode_text(OutputBuffer text) const {
  if (!has_gzip_suffix(path_)) return text;
  return compress_bgzf(text, kDefaultCompressionLevel);
}

Status TextOutput::finish_output() {
  OutputBuffer buffer;
  if (has_gzip_suffix(path_)) buffer.append_reference(get_bgzf_eof_block());
  FIDELIS_TRY(write_buffer(buffer));
  return file_->finish_output();
}

Status TextOutput::write_buffer(const OutputBuffer& buffer) {
  if (!file_) file_ = FIDELIS_TRY(OutputFile::open_path(path_));
  return file_->write_buffer(buffer);
}

}  // namespace fidelis

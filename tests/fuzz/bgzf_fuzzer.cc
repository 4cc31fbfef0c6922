// Decompresses arbitrary bytes as BGZF or gzip. The result must not depend on the read size.
#include "formats/vcf/input/input_stream.h"
#include "tests/fuzz/memory_file.h"

namespace fidelis {
namespace {

Result<std::string> read_stream(const std::string& path, size_t read_size_bytes) {
  static ThreadPool thread_pool(1);
  const auto stream = FIDELIS_TRY(InputStream::open_input(path, thread_pool));
  std::string content;
  while (true) {
    const ByteSpan prefix = view_as_bytes(content).last(std::min<size_t>(content.size(), 100));
    const Buffer bytes = FIDELIS_TRY(stream->read_after(prefix, read_size_bytes));
    if (bytes.size() == prefix.size()) return content;
    content.resize(content.size() - prefix.size());
    content += view_as_text(bytes);
  }
}

}  // namespace
}  // namespace fidelis

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string path = fidelis::write_memory_file({data, size});
  const auto expected = fidelis::read_stream(path, 1 << 20);
  const auto actual = fidelis::read_stream(path, 300);
  FIDELIS_CHECK(expected.is_ok() == actual.is_ok() && (!expected || *expected == *actual));
  return 0;
}

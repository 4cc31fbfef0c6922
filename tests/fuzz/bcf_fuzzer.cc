// Reads arbitrary bytes as what follows the magic number of an uncompressed BCF file.
#include "tests/fuzz/batch_input.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string bytes = "BCF\2\2";
  fidelis::read_batch_input(fidelis::view_as_bytes(bytes.append(data, data + size)));
  return 0;
}

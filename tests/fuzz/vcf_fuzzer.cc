// Reads arbitrary bytes as what follows the first line of a VCF file.
#include "tests/fuzz/batch_input.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string text = "##fileformat=VCFv4.5\n";
  fidelis::read_batch_input(fidelis::view_as_bytes(text.append(data, data + size)));
  return 0;
}

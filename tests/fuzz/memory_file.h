#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <string>

#include "base/bytes.h"
#include "fidelis/check.h"

namespace fidelis {

/// Returns the path of a file in memory that holds `content` until the next call.
inline std::string write_memory_file(ByteSpan content) {
  static const int descriptor = memfd_create("input", 0);
  FIDELIS_CHECK(ftruncate(descriptor, 0) == 0);
  FIDELIS_CHECK(pwrite(descriptor, content.data(), content.size(), 0) == std::ssize(content));
  return "/proc/self/fd/" + std::to_string(descriptor);
}

}  // namespace fidelis

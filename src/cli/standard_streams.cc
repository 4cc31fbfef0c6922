#include "cli/standard_streams.h"

#include <fcntl.h>
#include <unistd.h>

#include <iostream>

namespace fidelis {

void reserve_standard_descriptors() {
  // open() returns the lowest free number.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
  }
}

Status flush_standard_output() {
  if (std::cout.flush()) return {};
  return make_error(ErrorCode::kIoError, "cannot write to stdout");
}

}  // namespace fidelis

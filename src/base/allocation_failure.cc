#include "base/allocation_failure.h"

#include "base/process_limits.h"
#include "base/text.h"

namespace fidelis {
namespace {

constexpr const char* kMessage = "out of memory";

}  // namespace

Error make_allocation_error() { return {ErrorCode::kOutOfMemory, kMessage}; }

void check_address_space(size_t size_bytes) {
  constexpr size_t kReservedBytes = 32 << 20;
  if (read_available_address_space() < size_bytes + kReservedBytes) throw std::bad_alloc();
}

Error explain_allocation_error(Error error) {
  if (error.code != ErrorCode::kOutOfMemory || !error.message.ends_with(kMessage)) return error;
  error.message += fmt::format(
      " or threads: this process may use {}; select less, or lower the memory limit or the thread "
      "count",
      format_byte_count(static_cast<double>(get_memory_limit())));
  return error;
}

}  // namespace fidelis

#include "rpc/descriptor_limit.h"

#include <sys/resource.h>

#include <algorithm>
#include <list>

#include "base/files.h"
#include "base/fork_guard.h"

namespace fidelis {
namespace {

/// For each new socket, so that the number of connections falls.
constexpr size_t kClosedConnectionCount = 2;

struct ConnectionList {
  Mutex mutex;
  /// The next candidate is first.
  std::list<std::function<bool()>> close_functions FIDELIS_GUARDED_BY(mutex);
};

ConnectionList& get_connection_list() {
  // Never destroyed, because I/O threads may run while the process exits.
  static auto* const list = new ConnectionList;
  return *list;
}

rlimit get_descriptor_limit() {
  rlimit limit{};
  FIDELIS_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit;
}

void close_idle_connections() {
  ConnectionList& list = get_connection_list();
  const ProcessLock lock(list.mutex);
  auto& functions = list.close_functions;
  size_t closed_count = 0;
  for (size_t index = 0; index < functions.size() && closed_count < kClosedConnectionCount;
       ++index) {
    closed_count += functions.front()();
    functions.splice(functions.end(), functions, functions.begin());
  }
}

}  // namespace

std::shared_ptr<void> register_connection(std::function<bool()> close_if_idle) {
  ConnectionList& list = get_connection_list();
  const ForkGuard guard;
  MutexLock lock(list.mutex);
  const auto position =
      list.close_functions.insert(list.close_functions.end(), std::move(close_if_idle));
  // If the pointer fails to allocate, it calls the deleter.
  lock.unlock();
  return {&*position, [&list, position](void*) {
            const ProcessLock removal_lock(list.mutex);
            list.close_functions.erase(position);
          }};
}

void keep_descriptors_free(int new_descriptor) {
  const rlimit limit = get_descriptor_limit();
  // The kernel assigns the lowest free descriptor, so all lower ones are in use.
  if (new_descriptor >= 0 && static_cast<rlim_t>(new_descriptor) < limit.rlim_cur / 4 * 3) return;
  limit.rlim_cur < limit.rlim_max ? raise_descriptor_limit() : close_idle_connections();
}

bool is_reserved_descriptor(int descriptor) {
  return descriptor >= 0 &&
         static_cast<rlim_t>(descriptor) >= get_descriptor_limit().rlim_cur / 16 * 15;
}

size_t get_max_probe_count() {
  return std::clamp<rlim_t>(get_descriptor_limit().rlim_max / 8, 8, 512);
}

Error make_descriptor_limit_error() {
  return make_error(ErrorCode::kResourceExhausted,
                    "cannot open a socket: too many open files; raise `ulimit -n` above {}",
                    get_descriptor_limit().rlim_cur);
}

}  // namespace fidelis

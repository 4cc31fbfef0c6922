#include "cli/deployment/port_allocator.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/files.h"

namespace fidelis {
namespace {

constexpr unsigned kFirstPort = 10240;
/// The start of Linux's default ephemeral range.
constexpr unsigned kEndPort = 32768;
/// Larger than the ports of 3 machines, so that a running cluster has one bound in each block.
constexpr unsigned kBlockPortCount = 64;

bool can_bind_block(unsigned first_port) {
  for (unsigned port = first_port; port < first_port + kBlockPortCount; ++port) {
    if (!can_bind_port(port)) return false;
  }
  return true;
}

/// A reservation is a link from the block's first port to its cluster. Unreserved blocks come
/// first, then those of deleted clusters, then the oldest.
std::vector<unsigned> list_blocks(const std::filesystem::path& registry,
                                  const std::filesystem::path& cluster_directory) {
  std::vector<std::tuple<bool, time_t, unsigned>> ranked_blocks;
  for (unsigned port = kFirstPort; port < kEndPort; port += kBlockPortCount) {
    const auto link = registry / std::to_string(port);
    std::error_code error;
    if (read_symlink(link, error) == cluster_directory &&
        exists(cluster_directory / "config", error)) {
      continue;
    }
    struct stat link_status{};
    lstat(link.c_str(), &link_status);
    ranked_blocks.emplace_back(exists(link, error), link_status.st_mtime, port);
  }
  std::ranges::sort(ranked_blocks);
  std::vector<unsigned> blocks(ranked_blocks.size());
  std::ranges::transform(ranked_blocks, blocks.begin(), [](auto rank) { return get<2>(rank); });
  return blocks;
}

}  // namespace

bool can_bind_port(unsigned port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(static_cast<uint16_t>(port)),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int result = bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  close(descriptor);
  return result == 0;
}

Result<std::vector<uint16_t>> reserve_ports(size_t port_count,
                                            const std::filesystem::path& cluster_directory) {
  // Not under $TMPDIR: processes that share the ports must share the registry.
  const std::filesystem::path registry = fmt::format("/tmp/fidelis-ports-{}", getuid());
  mkdir(registry.c_str(), 0700);
  const File lock_file = FIDELIS_TRY(File::open_path(registry, O_RDONLY | O_NOFOLLOW));
  if (flock(lock_file.get_descriptor(), LOCK_EX) != 0) return make_errno_error("lock", registry);
  std::vector<uint16_t> ports;
  for (const unsigned first_port : list_blocks(registry, cluster_directory)) {
    if (ports.size() >= port_count) break;
    if (!can_bind_block(first_port)) continue;
    const auto link = registry / std::to_string(first_port);
    unlink(link.c_str());
    if (symlink(cluster_directory.c_str(), link.c_str()) != 0)
      return make_errno_error("link", link);
    for (unsigned offset = 0; offset < kBlockPortCount; ++offset) {
      ports.push_back(static_cast<uint16_t>(first_port + offset));
    }
  }
  if (ports.size() < port_count) {
    return make_error(ErrorCode::kResourceExhausted,
                      "too few free ports from {} to {}: required={} free={}", kFirstPort,
                      kEndPort - 1, port_count, ports.size());
  }
  ports.resize(port_count);
  return ports;
}

}  // namespace fidelis

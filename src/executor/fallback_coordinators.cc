#include "executor/fallback_coordinators.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "base/digest.h"
#include "base/files.h"
#include "base/log.h"
#include "base/text.h"
#include "proto/membership.pb.h"
#include "rpc/host_port.h"
#include "rpc/rpc_client.h"

namespace fidelis {
namespace {

constexpr Duration kRequestTimeout = 2s;

std::string format_header(const std::vector<std::string>& configured_addresses) {
  return fmt::format("# For {}\n", fmt::join(configured_addresses, ","));
}

/// A service account may have no home directory. Unlike /tmp, /var/tmp survives a power cut.
std::vector<std::filesystem::path> list_cache_paths(const std::string& header) {
  const std::string name = compute_digest(view_as_bytes(header)).format_hex() + ".coordinators";
  std::vector<std::filesystem::path> paths;
  if (const char* home = std::getenv("HOME"); home != nullptr && *home == '/') {
    paths.push_back(std::filesystem::path(home) / ".cache/fidelis" / name);
  }
  paths.emplace_back(fmt::format("/var/tmp/fidelis-{}/{}", geteuid(), name));
  return paths;
}

/// Any user may have created a name in /var/tmp.
bool is_private_directory(const std::filesystem::path& path) {
  struct stat attributes{};
  return lstat(path.c_str(), &attributes) == 0 && S_ISDIR(attributes.st_mode) &&
         attributes.st_uid == geteuid() && (attributes.st_mode & S_IWOTH) == 0;
}

bool write_cache_file(const std::filesystem::path& path, const std::string& content) {
  const std::filesystem::path directory = path.parent_path();
  mkdir(directory.parent_path().c_str(), 0700);
  mkdir(directory.c_str(), 0700);
  return is_private_directory(directory) && write_file_atomically(path, content);
}

}  // namespace

FallbackCoordinators::FallbackCoordinators(std::filesystem::path path,
                                           std::vector<std::string> configured_addresses)
    : path_(std::move(path)), configured_addresses_(std::move(configured_addresses)) {
  if (path_.empty()) return;
  const std::string header = format_header(configured_addresses_);
  const auto read_addresses = [&](const std::filesystem::path& file_path) {
    const Result<std::string> text = read_file(file_path);
    if (!text || !text->starts_with(header)) return;
    for (const auto line : split_text(std::string_view(*text).substr(header.size()), '\n')) {
      if (parse_host_port(line)) saved_addresses_.emplace_back(line);
    }
  };
  read_addresses(path_);
  cache_paths_ = list_cache_paths(header);
  for (const std::filesystem::path& cache_path : cache_paths_) {
    if (is_private_directory(cache_path.parent_path())) read_addresses(cache_path);
  }
}

void FallbackCoordinators::update_file(RpcClient& client, const std::string& address) const {
  if (path_.empty() || *has_answer_) return;
  proto::GetMembershipRequest request;
  for (const auto* addresses : {&configured_addresses_, &saved_addresses_})
    request.mutable_known_addresses()->Add(addresses->begin(), addresses->end());
  client.start_call<proto::GetMembershipResponse>(
      address, request, {.timeout = kRequestTimeout},
      [path = path_, cache_paths = cache_paths_, header = format_header(configured_addresses_),
       has_answer = has_answer_](auto reply) {
        if (!reply || has_answer->exchange(true)) return;
        const auto& addresses = reply->message.fallback_addresses();
        if (addresses.empty()) return;
        const std::string content = fmt::format("{}{}\n", header, fmt::join(addresses, "\n"));
        const Status status = write_file_atomically(path, content, 0644);
        if (status) return;
        for (const std::filesystem::path& cache_path : cache_paths) {
          if (write_cache_file(cache_path, content)) return;
        }
        log_warning(
            "the configured coordinators are all in one rack; add [\"{}\"] to "
            "standby_coordinators, since they cannot be saved: {}",
            fmt::join(addresses, "\", \""), status.get_error().message);
      });
}

}  // namespace fidelis

#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

namespace fidelis {

class RpcClient;

/// Keeps coordinators of other racks in a file, for a client whose configuration names those of
/// only one. Later processes then survive that rack. Thread-safe.
class FallbackCoordinators {
 public:
  /// Reads `path`, unless it was written for other `configured_addresses`: the configuration may
  /// now name a copy of the cluster, which has the same keys. An empty `path` disables the file.
  /// A user who cannot write `path` has it in a private directory of ~/.cache or /var/tmp.
  FallbackCoordinators(std::filesystem::path path, std::vector<std::string> configured_addresses);

  /// Returns the addresses that the constructor has read.
  const std::vector<std::string>& get_addresses() const { return saved_addresses_; }

  /// Asks `address` unless a coordinator has answered, and replaces the file if the answer has
  /// addresses. Does not block. Call it before a request to `address`, whose answer arrives second.
  void update_file(RpcClient& client, const std::string& address) const;

 private:
  const std::filesystem::path path_;
  const std::vector<std::string> configured_addresses_;
  /// The alternatives to `path_`, in order of preference.
  std::vector<std::filesystem::path> cache_paths_;
  std::vector<std::string> saved_addresses_;
  /// Shared with the callbacks of calls.
  const std::shared_ptr<std::atomic<bool>> has_answer_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace fidelis

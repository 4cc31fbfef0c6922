#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "rpc/access_policy.h"

namespace fidelis {

/// A server's AccessPolicy, kept in `data_directory`/access_state. A bad file is ignored and
/// written again. Each policy is also added to the process's ServerTrust. Thread-safe.
class AccessStore {
 public:
  AccessStore(std::string cluster_id, const std::filesystem::path& data_directory,
              const TlsFiles& tls);

  /// Does not block.
  std::shared_ptr<const AccessPolicy> get_policy() const;

  /// Both return whether the policy has changed.
  bool update_state(const std::function<void(proto::AccessState&)>& change_state);
  bool reload_setup_list();

 private:
  void publish_policy(std::shared_ptr<const AccessPolicy> policy);

  const std::string cluster_id_;
  const std::filesystem::path state_file_;
  const std::filesystem::path setup_file_;
  /// Format 1 kept one revoked serial number per line in it.
  const std::filesystem::path serial_number_file_;
  /// Orders the updates without blocking get_policy().
  Mutex update_mutex_;
  std::optional<std::filesystem::file_time_type> setup_file_time_ FIDELIS_GUARDED_BY(update_mutex_);
  /// The modification time for which a failed read has been logged.
  std::optional<std::filesystem::file_time_type> failed_file_time_
      FIDELIS_GUARDED_BY(update_mutex_);
  bool is_saved_ FIDELIS_GUARDED_BY(update_mutex_) = false;
  mutable Mutex mutex_;
  std::shared_ptr<const AccessPolicy> policy_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis

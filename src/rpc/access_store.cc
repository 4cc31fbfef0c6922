#include "rpc/access_store.h"

#include <unistd.h>

#include "base/cluster_file.h"
#include "base/files.h"
#include "base/log.h"
#include "base/text.h"
#include "rpc/listed_keys.h"

namespace fidelis {
namespace {

/// A list lacks keys that hosts still hold after the set-up directory was restored from a backup.
void replace_setup_list(const proto::AccessList& list, proto::AccessState& state) {
  std::map<std::string, proto::ListedKey> former_keys;
  for (const proto::AccessList* former : {&state.former_setup_list(), &state.setup_list()}) {
    for (const proto::ListedKey& key : former->keys())
      merge_key(key, former_keys[key.fingerprint()]);
  }
  for (const proto::ListedKey& key : list.keys()) {
    proto::ListedKey merged = key;
    merge_key(former_keys[key.fingerprint()], merged);
    if (merged.serial_numbers_size() == key.serial_numbers_size())
      former_keys.erase(key.fingerprint());
  }
  state.clear_former_setup_list();
  for (const auto& [fingerprint, key] : former_keys)
    *state.mutable_former_setup_list()->add_keys() = key;
  *state.mutable_setup_list() = list;
}

/// Whether `state` has another listed_keys than `former`, and no more revoked keys. A list without
/// the addresses of etcd keys does not count, because etcd then refuses only serial numbers.
bool is_setup_renewal(const proto::AccessState& former, const proto::AccessState& state) {
  return state.revocations().keys_size() == former.revocations().keys_size() &&
         state.reported_revocations().keys_size() == former.reported_revocations().keys_size() &&
         state.setup_list().SerializeAsString() != former.setup_list().SerializeAsString() &&
         std::ranges::any_of(former.setup_list().keys(),
                             [](const auto& key) { return !key.host().empty(); });
}

}  // namespace

AccessStore::AccessStore(std::string cluster_id, const std::filesystem::path& data_directory,
                         const TlsFiles& tls)
    : cluster_id_(std::move(cluster_id)),
      state_file_(data_directory / "access_state"),
      setup_file_(tls.ca_file.parent_path() / kListedKeysFileName),
      serial_number_file_(data_directory / "revoked_serial_numbers") {
  proto::AccessState state;
  const Status status = read_message_file(state_file_, cluster_id_, state);
  if (!status && !status.has_code(ErrorCode::kNotFound)) {
    log_warning("ignoring the saved access list: {}", status.get_error().message);
  }
  const auto lines = read_file(serial_number_file_);
  is_saved_ = status && !lines;
  if (lines) {
    for (const std::string_view line : split_text(*lines, '\n')) {
      if (!line.empty()) state.mutable_revocations()->add_revoked_serial_numbers(std::string(line));
    }
  }
  publish_policy(std::make_shared<AccessPolicy>(std::move(state)));
  reload_setup_list();
}

std::shared_ptr<const AccessPolicy> AccessStore::get_policy() const {
  const MutexLock lock(mutex_);
  return policy_;
}

bool AccessStore::update_state(const std::function<void(proto::AccessState&)>& change_state) {
  const MutexLock lock(update_mutex_);
  proto::AccessState state = get_policy()->get_state();
  const std::string former_content = state.SerializeAsString();
  change_state(state);
  const auto policy = std::make_shared<AccessPolicy>(std::move(state));
  const std::string content = policy->get_state().SerializeAsString();
  const bool has_changed = content != former_content;
  if (!has_changed && is_saved_) return false;
  publish_policy(policy);
  const Status status = write_cluster_file(state_file_, cluster_id_, content);
  is_saved_ = status.is_ok();
  if (status) {
    unlink(serial_number_file_.c_str());
  } else {
    log_warning("the access list is kept in memory only: {}", status.get_error().message);
  }
  return has_changed;
}

bool AccessStore::reload_setup_list() {
  std::error_code ignored;
  const auto file_time = std::filesystem::last_write_time(setup_file_, ignored);
  if (const MutexLock lock(update_mutex_);
      std::exchange(setup_file_time_, file_time) == file_time) {
    return false;
  }
  proto::AccessList list;
  if (const Status status = read_message_file(setup_file_, cluster_id_, list); !status) {
    const MutexLock lock(update_mutex_);
    setup_file_time_.reset();
    if (std::exchange(failed_file_time_, file_time) == file_time) return false;
    log_warning("{}; run `fidelis cluster renew` and copy this host's files again",
                status.get_error().message);
    return false;
  }
  return update_state([&](proto::AccessState& state) { replace_setup_list(list, state); });
}

void AccessStore::publish_policy(std::shared_ptr<const AccessPolicy> policy) {
  const auto former = get_policy();
  add_server_trust(policy->make_server_trust(),
                   former && is_setup_renewal(former->get_state(), policy->get_state()));
  const MutexLock lock(mutex_);
  policy_ = std::move(policy);
}

}  // namespace fidelis

#include "cli/deployment/credential_generator.h"

#include <unistd.h>

#include <algorithm>
#include <functional>
#include <map>
#include <tuple>

#include "base/cluster_file.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "cli/standard_streams.h"
#include "rpc/certificate_authority.h"
#include "rpc/listed_keys.h"

namespace fidelis {
namespace {

/// One key and its certificate.
struct Credential {
  TlsFiles files;
  const CertificateAuthority* authority;
  CertificateSubject subject;
  bool is_issuer = false;
};

std::vector<Credential> list_credentials(const DeploymentDirectory& directory,
                                         const CertificateAuthority& root,
                                         const CertificateAuthority& etcd_root) {
  const std::string administrator(kSetupAdministratorName);
  std::vector<Credential> credentials = {
      {make_tls_files(directory.get_path(), administrator), &root, {administrator, Role::kAdmin}}};
  for (const proto::MachineLayout& machine : directory.get_deployment().machines()) {
    const auto get_files =
        std::bind_front(make_machine_tls_files, std::cref(directory), std::cref(machine));
    const std::string& name = machine.name();
    credentials.push_back({get_files("server"), &root, {name, Role::kServer}});
    if (!machine.has_coordinator()) continue;
    credentials.push_back({get_files("etcd"), &etcd_root, {name, Role::kServer, {machine.host()}}});
    credentials.push_back({get_files("issuer"), &root, {name}, true});
  }
  return credentials;
}

/// Every key that the deployment has certified, with the serial numbers of its certificates.
/// Thread-safe.
class KeyHistory {
 public:
  void add_key(const proto::ListedKey& key) {
    const MutexLock lock(mutex_);
    merge_key(key, keys_[{key.name(), key.role(), key.fingerprint()}]);
  }

  /// A file that is absent or damaged has nothing to add.
  void add_certificate(const std::filesystem::path& path) {
    if (const auto certificate = read_certificate(path)) add_key(make_listed_key(*certificate));
  }

  std::string serialize_list() {
    const MutexLock lock(mutex_);
    proto::AccessList list;
    for (const auto& [order, key] : keys_) *list.add_keys() = key;
    return list.SerializeAsString();
  }

 private:
  Mutex mutex_;
  std::map<std::tuple<std::string, std::string, std::string>, proto::ListedKey> keys_
      FIDELIS_GUARDED_BY(mutex_);
};

Result<CertificateAuthority> open_root(const std::filesystem::path& path, CredentialChange change) {
  const bool is_exposed = !FIDELIS_TRY(CertificateAuthority::open_directory(path)).allows_issuers();
  if (is_exposed || change == CredentialChange::kRotateRoot) {
    FIDELIS_TRY(CertificateAuthority::rotate_root(path));
    print_diagnostic(
        "replaced the root key; on a real cluster, copy config/NAME/ to every host and delete any "
        "ca.key there\n");
  } else if (change == CredentialChange::kRemoveFormerRoots) {
    FIDELIS_TRY(CertificateAuthority::remove_former_roots(path));
  }
  return CertificateAuthority::open_directory(path);
}

Status write_key_list(const std::filesystem::path& directory, const std::string& cluster_id,
                      const std::string& content) {
  const auto former = read_cluster_file(directory / kListedKeysFileName, cluster_id);
  if (former && *former == content) return {};
  return write_cluster_file(directory / kListedKeysFileName, cluster_id, content);
}

}  // namespace

Status generate_credentials(const DeploymentDirectory& directory, CredentialChange change) {
  const proto::Deployment& deployment = directory.get_deployment();
  const auto ca_directory = directory.get_path() / "ca";
  std::error_code error;
  if (exists(directory.get_path() / "client.toml", error) &&
      !(exists(ca_directory / "cluster/ca.crt", error) &&
        exists(ca_directory / "etcd/ca.crt", error))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has a client.toml but lacks an authority that signed its certificates; "
                      "restore ca/, or use an empty directory",
                      directory.get_path().string());
  }
  const auto root = FIDELIS_TRY(open_root(ca_directory / "cluster", change));
  const auto etcd_root = FIDELIS_TRY(CertificateAuthority::open_directory(ca_directory / "etcd"));
  const std::vector<Credential> credentials = list_credentials(directory, root, etcd_root);

  KeyHistory history;
  proto::AccessList saved_list;
  if (read_message_file(ca_directory / kListedKeysFileName, deployment.cluster_id(), saved_list)) {
    for (const proto::ListedKey& key : saved_list.keys()) history.add_key(key);
  } else {
    // A revoked serial number must stay linked to its key once its certificate is replaced.
    for (const Credential& credential : credentials)
      history.add_certificate(credential.files.certificate_file);
    FIDELIS_TRY(write_key_list(ca_directory, deployment.cluster_id(), history.serialize_list()));
  }

  ThreadPool pool(kFileWriterThreadCount);
  FIDELIS_TRY(pool.run_parallel(credentials.size(), [&](size_t index) -> Status {
    const auto& [files, authority, subject, is_issuer] = credentials[index];
    if (change == CredentialChange::kRenew || !authority->has_issued(files)) {
      FIDELIS_TRY(is_issuer ? authority->issue_intermediate(subject.name, files)
                            : authority->issue_certificate(subject, files));
    }
    history.add_certificate(files.certificate_file);
    return {};
  }));
  const std::string list = history.serialize_list();
  FIDELIS_TRY(write_key_list(ca_directory, deployment.cluster_id(), list));
  return pool.run_parallel(deployment.machines_size(), [&](size_t index) {
    const std::string& machine = deployment.machines(static_cast<int>(index)).name();
    const auto path = directory.get_coordinator_config_path(machine).parent_path();
    unlink((path / "ca.key").c_str());
    return write_key_list(path, deployment.cluster_id(), list);
  });
}

TlsFiles make_tls_files(const std::filesystem::path& directory, const std::string& name) {
  return {directory / "ca.crt", directory / (name + ".crt"), directory / (name + ".key")};
}

TlsFiles make_machine_tls_files(const DeploymentDirectory& directory,
                                const proto::MachineLayout& machine, const std::string& name) {
  TlsFiles files =
      make_tls_files(directory.get_coordinator_config_path(machine.name()).parent_path(), name);
  if (name == "etcd") files.ca_file.replace_filename("etcd-ca.crt");
  return files;
}

}  // namespace fidelis

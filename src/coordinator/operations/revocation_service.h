#pragma once

#include "base/periodic_task.h"
#include "coordinator/operations/access_service.h"
#include "etcd/etcd_supervisor.h"

namespace fidelis {

/// Completes the revocation of a server's key: once etcd has closed that key's connections, it
/// replaces the grant keys. Serves ConfirmRevocationsRequest. Thread-safe.
class RevocationService {
 public:
  RevocationService(const CoordinatorContext& context, EtcdSupervisor& supervisor,
                    AccessService& access);

 private:
  Status replace_exposed_keys();
  Status announce_keys();
  Result<proto::Empty> confirm_revocations(const proto::ConfirmRevocationsRequest& request);

  const CoordinatorContext& context_;
  EtcdSupervisor& supervisor_;
  AccessService& access_;
  PeriodicTask task_;
};

}  // namespace fidelis

#pragma once

#include <memory>

#include "catalog/coordinator_context.h"
#include "coordinator/operations/access_service.h"
#include "coordinator/operations/audit_log.h"
#include "coordinator/operations/issuer_config.h"
#include "etcd/etcd_supervisor.h"

namespace fidelis {

struct OperationsConfig {
  EtcdConfig etcd;
  IssuerConfig issuer;
  AuditConfig audit;

  static Result<OperationsConfig> parse_config(const ConfigFile& file);
};

/// Wires a coordinator's user administration, metrics and status page, and connects
/// its etcd supervisor to them. Thread-safe.
class OperationsService {
 public:
  /// Call before the context's server starts serving.
  static Result<std::unique_ptr<OperationsService>> start_service(const CoordinatorContext& context,
                                                                  const OperationsConfig& config,
                                                                  EtcdSupervisor& supervisor,
                                                                  AccessService& access);
  ~OperationsService();

 private:
  struct State;
  explicit OperationsService(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace fidelis

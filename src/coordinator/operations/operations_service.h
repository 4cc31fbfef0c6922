#pragma once

#include <memory>
#include <string>
#include <vector>

#include "catalog/coordinator_context.h"
#include "etcd/etcd_supervisor.h"

namespace fidelis {

struct OperationsConfig {
  EtcdConfig etcd;
  /// `tls.ca_key_file`: signs users' certificates.
  std::filesystem::path ca_key_file;

  static Result<OperationsConfig> parse_config(const ConfigFile& file);
};

/// Wires a coordinator's user administration, revocations, metrics and status page, and connects
/// its etcd supervisor to them. Thread-safe.
class OperationsService {
 public:
  /// Call before the context's server starts serving.
  static Result<std::unique_ptr<OperationsService>> start_service(const CoordinatorContext& context,
                                                                  const OperationsConfig& config,
                                                                  EtcdSupervisor& supervisor);
  ~OperationsService();

  /// Does not block.
  std::vector<std::string> list_revoked_serial_numbers() const;

 private:
  struct State;
  explicit OperationsService(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace fidelis

#pragma once

#include <memory>
#include <string>

#include "base/periodic_task.h"
#include "rpc/tls_context.h"

namespace fidelis {

/// The latest valid certificate and key of a TlsFiles, for a program such as etcd that reads them
/// for each connection. Both are in one in-memory file, so they change together, also on a full
/// disk, and the key is written nowhere.
class ValidatedTlsFiles {
 public:
  /// Errors: those of TlsContext::create_context().
  static Result<std::unique_ptr<ValidatedTlsFiles>> watch_files(const TlsFiles& source);
  ~ValidatedTlsFiles();

  /// This process and its children can read these paths for the lifetime of this object.
  TlsFiles get_files() const;

 private:
  ValidatedTlsFiles(TlsFiles source, std::shared_ptr<TlsContext> context);

  Status update_copy();

  const TlsFiles source_;
  const std::shared_ptr<TlsContext> context_;
  int descriptor_ = -1;
  std::string content_;
  std::unique_ptr<PeriodicTask> task_;
};

}  // namespace fidelis

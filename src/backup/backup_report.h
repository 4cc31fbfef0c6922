#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/progress.h"

namespace fidelis {

/// How a backup command talks to its user while it runs. Both may be empty.
struct BackupObserver {
  void report_notice(const std::string& text) const {
    if (notice) notice(text);
  }
  void report_progress(uint64_t completed, uint64_t total) const {
    if (progress) progress(static_cast<double>(completed), static_cast<double>(total));
  }

  std::function<void(const std::string&)> notice;
  ProgressCallback progress;
};

/// The outcome of a backup command that has run to its end.
struct BackupReport {
  /// Of the snapshot.
  int64_t unix_seconds = 0;
  uint64_t batch_count = 0;
  /// Of the chunks that were copied or verified.
  uint64_t chunk_count = 0;
  uint64_t size_bytes = 0;
  /// Each names what the command could not do. With any, it has failed.
  std::vector<std::string> failures;
};

}  // namespace fidelis

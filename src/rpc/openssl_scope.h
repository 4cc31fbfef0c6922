#pragma once

#include <openssl/crypto.h>

#include "base/fork_guard.h"

namespace fidelis {

/// A ForkGuard for a client's calls of OpenSSL, which has process-wide locks.
class OpenSslScope {
 public:
  OpenSslScope() { thread_local const ThreadState state; }

 private:
  /// OpenSSL's own cleanup of an ending thread would take one of those locks without a guard.
  struct ThreadState {
    ~ThreadState() {
      const ForkGuard guard;
      OPENSSL_thread_stop();
    }
  };

  ForkGuard guard_;
};

}  // namespace fidelis

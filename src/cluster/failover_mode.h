#pragma once

#include <cstdlib>

namespace fidelis {

/// Whether $FIDELIS_DISABLE_FAILOVER is set. A scan then leaves a source only after an error, and a
/// coordinator does not replace the maintenance leader, so that their statistics do not depend on
/// timing. Only for tests, since one paused machine would hold them (journal/bugs/T11-*.md).
inline bool is_failover_disabled() {
  static const bool is_set = std::getenv("FIDELIS_DISABLE_FAILOVER") != nullptr;
  return is_set;
}

}  // namespace fidelis

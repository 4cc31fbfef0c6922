#include "base/random.h"

#include <unistd.h>

#include "fidelis/check.h"

namespace fidelis {

uint64_t generate_random_id() {
  uint64_t id = 0;
  while (id == 0) FIDELIS_CHECK(getentropy(&id, sizeof(id)) == 0);
  return id;
}

}  // namespace fidelis

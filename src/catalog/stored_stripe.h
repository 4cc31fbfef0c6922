#pragma once

#include <string>
#include <string_view>

#include "proto/stripe.pb.h"

namespace fidelis {

/// A stripe record, kept serialized because a parsed one takes several times the memory.
struct StoredStripe {
  std::string serialized_stripe;
  int64_t mod_revision = 0;

  proto::Stripe parse_stripe() const;
};

}  // namespace fidelis

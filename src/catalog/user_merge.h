#pragma once

#include <string>

#include "catalog/change_merge.h"
#include "proto/user.pb.h"

namespace fidelis {

/// Returns the user at `key`, whom both histories have changed. What either history has revoked
/// stays revoked.
proto::UserRecord merge_user(const std::string& key, const proto::UserRecord& incoming,
                             const ChangeOrigin& origin, const MergedHistory& merged);

}  // namespace fidelis

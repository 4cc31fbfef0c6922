#pragma once

#include <set>
#include <string>

#include "etcd/etcd_config.h"
#include "proto/membership.pb.h"

namespace fidelis {

Status write_membership_file(const EtcdConfig& config, const proto::Membership& membership);

/// A file of release 0.1.0 has no checksum or cluster ID. It is accepted only if the etcd log
/// beside it belongs to the epoch and the member that it names.
/// Errors: kNotFound; kCorruption for a damaged file or another cluster's.
Result<proto::Membership> read_membership_file(const EtcdConfig& config);

/// Returns the supervisors, other than the initial voters, that a file without a checksum names. On
/// a standby of release 0.1.0 only they can confirm the file.
std::set<std::string> read_unconfirmed_addresses(const EtcdConfig& config);

}  // namespace fidelis

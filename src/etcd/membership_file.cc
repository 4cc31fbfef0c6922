#include "etcd/membership_file.h"

#include "base/cluster_file.h"
#include "base/files.h"
#include "etcd/etcd_process.h"
#include "etcd/etcd_wal.h"
#include "etcd/membership_policy.h"

namespace fidelis {
namespace {

constexpr std::string_view kFileName = "etcd_membership.pb";

bool matches_local_log(const EtcdConfig& config, const proto::Membership& membership) {
  const proto::EtcdMember* member = find_member(membership, config.supervisor_address);
  return member != nullptr && member->member_id() != 0 &&
         member->member_id() ==
             read_wal_summary(get_etcd_directory(config, membership.epoch())).member_id;
}

}  // namespace

Status write_membership_file(const EtcdConfig& config, const proto::Membership& membership) {
  return write_cluster_file(config.data_directory / kFileName, config.cluster_id,
                            membership.SerializeAsString());
}

Result<proto::Membership> read_membership_file(const EtcdConfig& config) {
  const std::filesystem::path path = config.data_directory / kFileName;
  const Result<std::string> content = read_cluster_file(path, config.cluster_id);
  proto::Membership membership;
  if (membership.ParseFromString(content ? *content : FIDELIS_TRY(read_file(path))) &&
      (content || matches_local_log(config, membership))) {
    return membership;
  }
  return make_error(ErrorCode::kCorruption, "{} has no valid checksum for cluster_id={}",
                    path.string(), config.cluster_id);
}

std::set<std::string> read_unconfirmed_addresses(const EtcdConfig& config) {
  const Result<std::string> content = read_file(config.data_directory / kFileName);
  proto::Membership membership;
  if (!content || !membership.ParseFromString(*content)) return {};
  std::set<std::string> addresses;
  for (const auto& member : membership.members()) {
    addresses.insert(member.candidate().supervisor_address());
  }
  for (const std::string& address : config.initial_voters) addresses.erase(address);
  return addresses;
}

}  // namespace fidelis

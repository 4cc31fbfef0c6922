#include "etcd/membership_file.h"

#include "base/cluster_file.h"
#include "base/digest.h"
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

std::string compute_file_digest(const EtcdConfig& config, const std::string& content) {
  return compute_digest(view_as_bytes(config.cluster_id + " " + content)).serialize_bytes();
}

}  // namespace

Status write_membership_file(const EtcdConfig& config, const proto::Membership& membership) {
  proto::MembershipFile file;
  file.set_version(1);
  // Coordinators of 0.1.0 exchange these files, and keep the one with the greatest bytes.
  file.add_members()->mutable_candidate()->set_machine(
      fmt::format("{:016x}{:016x}", membership.epoch(), membership.version()));
  file.set_content(membership.SerializeAsString());
  file.set_digest(compute_file_digest(config, file.content()));
  return write_file_atomically(config.data_directory / kFileName, file.SerializeAsString());
}

Result<proto::Membership> read_membership_file(const EtcdConfig& config) {
  const std::filesystem::path path = config.data_directory / kFileName;
  const std::string bytes = FIDELIS_TRY(read_file(path));
  proto::Membership membership;
  if (proto::MembershipFile file; file.ParseFromString(bytes) &&
                                  file.digest() == compute_file_digest(config, file.content()) &&
                                  membership.ParseFromString(file.content())) {
    return membership;
  }
  // Up to release 0.3.0 it had a header line, and in 0.1.0 no checksum.
  const Result<std::string> content = read_cluster_file(path, config.cluster_id);
  if (membership.ParseFromString(content ? *content : bytes) &&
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
  addresses.erase("");
  for (const std::string& address : config.initial_voters) addresses.erase(address);
  return addresses;
}

}  // namespace fidelis

#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace fidelis {

/// An epoch is one etcd cluster (docs/internals/catalog-protocol.md). The high half of its ID is
/// its number, and the low half is random.
inline uint32_t get_epoch_number(uint64_t epoch) { return static_cast<uint32_t>(epoch >> 32); }

/// The coordinators beside etcd's voters, as one coordinator knows them.
struct VoterSet {
  /// Changes with the membership, and with each start of etcd without a quorum.
  uint64_t id = 0;
  /// One per voter, the own one included; empty while it is unknown.
  std::vector<std::string> coordinator_addresses;
  uint64_t epoch = 0;
  /// The own member has answered that it has no leader.
  bool is_member_leaderless = false;
  /// This process has not yet heard of a leader, but for a bounded time expects one: enough voters
  /// have their logs.
  bool is_starting = false;

  size_t get_quorum_count() const { return (coordinator_addresses.size() / 2) + 1; }
};

/// What is wrong with the own member.
enum class MemberFault : uint8_t {
  kNone,
  /// It answers no read, which a link or a pause can cause too.
  kUnresponsive,
  /// Its content fails a checksum, or differs from that of the verified voters.
  kDamaged,
  /// It has answered a defragmentation with an error, after which etcd panics at its next write.
  kFailedDefragmentation,
};

}  // namespace fidelis

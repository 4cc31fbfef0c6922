#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>

// How voters compare their copies of the catalog, as pure functions.
// docs/internals/catalog-protocol.md has the invariants.

namespace fidelis {

/// A revision, and the digest of all keys and values there.
struct ContentVersion {
  int64_t revision = 0;
  uint64_t digest = 0;
};

/// Returns the own copy's digest at a revision, or nothing for one that it has not reached or no
/// longer remembers.
using DigestLookup = std::function<std::optional<uint64_t>(int64_t revision)>;

/// Returns what a voter requires of readers after a request for `requested`. It attests only
/// content that it holds itself.
ContentVersion cast_vote(ContentVersion required, ContentVersion requested,
                         const DigestLookup& find_digest);

/// Whether `vote` counts towards the majority of a round that requested `requested_revision`.
bool is_vote_counted(ContentVersion vote, int64_t requested_revision,
                     const DigestLookup& find_digest);

/// A voter's content after a linearizable read of its own member.
struct VoterReading {
  ContentVersion version;
  bool is_verified = false;
};

/// Whether the own copy had the content of `version`, which a voter read between two linearizable
/// reads of the own member. `first_revision` is from the first of those.
bool matches_reading(ContentVersion version, int64_t first_revision,
                     const DigestLookup& find_digest);

enum class MemberVerdict : uint8_t {
  kUndecided,
  /// More voters have this content than can be faulty.
  kVerified,
  /// That many verified voters have another content.
  kDamaged,
  /// Too many voters differ for a verification, but they are not verified either.
  kDisputed,
};

/// Judges the own member by the `readings` of some of `voter_count` voters, its own included.
MemberVerdict judge_member(std::span<const VoterReading> readings, size_t voter_count,
                           int64_t first_revision, const DigestLookup& find_digest);

}  // namespace fidelis

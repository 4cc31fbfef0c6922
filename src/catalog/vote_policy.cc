#include "catalog/vote_policy.h"

#include <algorithm>

#include "catalog/epoch_policy.h"

namespace fidelis {

ContentVersion cast_vote(ContentVersion required, ContentVersion requested,
                         const DigestLookup& find_digest) {
  const bool is_raised =
      requested.revision > required.revision && find_digest(requested.revision) == requested.digest;
  return is_raised ? requested : required;
}

bool is_vote_counted(ContentVersion vote, int64_t requested_revision,
                     const DigestLookup& find_digest) {
  return vote.revision >= requested_revision &&
         find_digest(vote.revision).value_or(vote.digest) == vote.digest;
}

bool matches_reading(ContentVersion version, int64_t first_revision,
                     const DigestLookup& find_digest) {
  // A damaged member can hold an earlier state that is consistent in itself.
  return version.revision >= first_revision && find_digest(version.revision) == version.digest;
}

MemberVerdict judge_member(std::span<const VoterReading> readings, size_t voter_count,
                           int64_t first_revision, const DigestLookup& find_digest) {
  const size_t required_count = std::min(kToleratedLossCount, voter_count / 2) + 1;
  size_t match_count = 0;
  size_t verified_mismatch_count = 0;
  for (const VoterReading& reading : readings) {
    const bool is_match = matches_reading(reading.version, first_revision, find_digest);
    match_count += is_match;
    verified_mismatch_count += !is_match && reading.is_verified;
  }
  if (match_count >= required_count) return MemberVerdict::kVerified;
  if (verified_mismatch_count >= required_count) return MemberVerdict::kDamaged;
  return readings.size() - match_count + required_count > voter_count ? MemberVerdict::kDisputed
                                                                      : MemberVerdict::kUndecided;
}

}  // namespace fidelis

#include "catalog/user_merge.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "catalog/value_parsing.h"

namespace fidelis {
namespace {

/// The last end date of a history that has changed it applies. Of two such dates the later change
/// applies, or the earlier date if their order is unknown.
int64_t merge_end_dates(const std::string& key, int64_t kept_end, const ChangeOrigin& origin) {
  const auto is_unchanged = [&](int64_t end) {
    return origin.common_values.contains(key) &&
           end == parse_value<proto::UserRecord>(origin.common_values, key).end_unix_seconds();
  };
  const int64_t other_end =
      parse_value<proto::UserRecord>(*origin.final_values, key).end_unix_seconds();
  if (is_unchanged(kept_end)) return other_end;
  if (is_unchanged(other_end) || origin.is_earlier || other_end == 0) return kept_end;
  return kept_end == 0 ? other_end : std::min(kept_end, other_end);
}

}  // namespace

proto::UserRecord merge_user(const std::string& key, const proto::UserRecord& incoming,
                             const ChangeOrigin& origin, const MergedHistory& merged) {
  using Certificate = proto::UserCertificate;
  auto user = parse_value<proto::UserRecord>(merged.values, key);
  const bool is_revoked = std::ranges::all_of(user.certificates(), &Certificate::is_revoked) ||
                          std::ranges::all_of(incoming.certificates(), &Certificate::is_revoked);
  // The latest certificate stays the last one.
  std::vector certificates(user.certificates().begin(), user.certificates().end());
  for (const Certificate& certificate : incoming.certificates()) {
    auto known =
        std::ranges::find(certificates, certificate.serial_number(), &Certificate::serial_number);
    if (known == certificates.end()) known = certificates.insert(certificates.begin(), certificate);
    if (certificate.is_revoked()) known->set_is_revoked(true);
  }
  user.set_end_unix_seconds(merge_end_dates(key, user.end_unix_seconds(), origin));
  user.clear_certificates();
  for (Certificate& certificate : certificates) {
    if (is_revoked) certificate.set_is_revoked(true);
    *user.add_certificates() = std::move(certificate);
  }
  return user;
}

}  // namespace fidelis

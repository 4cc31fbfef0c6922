#pragma once

#include <filesystem>
#include <string_view>

#include "proto/access.pb.h"
#include "rpc/certificate.h"

namespace fidelis {

/// Beside a host's CA file: the keys that set-up has certified.
inline constexpr std::string_view kListedKeysFileName = "listed_keys";
inline constexpr std::string_view kSetupAdministratorName = "admin";

proto::ListedKey make_listed_key(const CertificateSummary& certificate);

/// Adds `key` to `merged`, which is empty or has the same fingerprint.
void merge_key(const proto::ListedKey& key, proto::ListedKey& merged);

/// Parses a file of base/cluster_file.h. Errors: kNotFound, kCorruption.
Status read_message_file(const std::filesystem::path& path, std::string_view cluster_id,
                         google::protobuf::MessageLite& message);

}  // namespace fidelis

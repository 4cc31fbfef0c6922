#include "rpc/listed_keys.h"

#include <algorithm>

#include "base/cluster_file.h"

namespace fidelis {

proto::ListedKey make_listed_key(const CertificateSummary& certificate) {
  proto::ListedKey key;
  key.set_fingerprint(certificate.key_fingerprint);
  key.set_name(certificate.name);
  key.set_role(certificate.role_name);
  key.add_serial_numbers(certificate.serial_number);
  key.set_expiry_unix_seconds(certificate.expiry_unix_seconds);
  key.set_host(certificate.host);
  return key;
}

void merge_key(const proto::ListedKey& key, proto::ListedKey& merged) {
  proto::ListedKey addition = key;
  addition.clear_serial_numbers();
  for (const std::string& number : key.serial_numbers()) {
    if (std::ranges::count(merged.serial_numbers(), number) == 0)
      addition.add_serial_numbers(number);
  }
  merged.MergeFrom(addition);
}

Status read_message_file(const std::filesystem::path& path, std::string_view cluster_id,
                         google::protobuf::MessageLite& message) {
  if (message.ParseFromString(FIDELIS_TRY(read_cluster_file(path, cluster_id)))) return {};
  message.Clear();
  return make_error(ErrorCode::kCorruption, "{} holds no {}", path.string(), message.GetTypeName());
}

}  // namespace fidelis

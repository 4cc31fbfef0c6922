#include "rpc/revocation_list.h"

#include <fmt/format.h>

#include "base/files.h"
#include "base/log.h"
#include "base/text.h"
#include "proto/stripe.pb.h"
#include "proto/user.pb.h"

namespace fidelis {

Result<std::unique_ptr<RevocationList>> RevocationList::attach_to_server(
    RpcServer& server, std::filesystem::path file) {
  const auto content = read_file(file);
  if (!content && !content.has_code(ErrorCode::kNotFound)) return content.get_error();
  std::unique_ptr<RevocationList> list(new RevocationList(server, std::move(file)));
  if (content) {
    for (const std::string_view line : split_text(*content, '\n')) {
      if (!line.empty()) list->serial_numbers_.emplace(line);
    }
  }
  server.set_authorizer([list = list.get()](const PeerIdentity& peer) -> Status {
    if (!list->is_revoked(peer)) return {};
    return make_error(ErrorCode::kPermissionDenied,
                      "the certificate is revoked: user={} serial_number={}", peer.name,
                      peer.serial_number);
  });
  server.add_method<proto::AddRevocationsRequest>(
      Access::kServerOnly, list->pool_,
      [list = list.get()](const auto& request, ServerCall&) -> Result<proto::Empty> {
        list->add_serial_numbers(
            {request.serial_numbers().begin(), request.serial_numbers().end()});
        return proto::Empty();
      });
  return list;
}

void RevocationList::add_serial_numbers(const std::vector<std::string>& serial_numbers) {
  {
    const std::lock_guard lock(mutex_);
    const size_t former_count = serial_numbers_.size();
    serial_numbers_.insert(serial_numbers.begin(), serial_numbers.end());
    if (serial_numbers_.size() == former_count) return;
  }
  server_.close_connections([this](const PeerIdentity& peer) { return is_revoked(peer); });
  const std::lock_guard lock(file_mutex_);
  const Status status =
      write_file_atomically(file_, fmt::format("{}\n", fmt::join(list_serial_numbers(), "\n")));
  if (!status) log_warning("revocations are kept in memory only: {}", status.get_error().message);
}

std::vector<std::string> RevocationList::list_serial_numbers() const {
  const std::lock_guard lock(mutex_);
  return {serial_numbers_.begin(), serial_numbers_.end()};
}

bool RevocationList::is_revoked(const PeerIdentity& peer) const {
  const std::lock_guard lock(mutex_);
  return serial_numbers_.contains(peer.serial_number);
}

}  // namespace fidelis

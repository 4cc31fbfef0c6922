#include "etcd/revoked_hosts.h"

#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>
#include <vector>

#include "base/files.h"
#include "etcd/peer_directory.h"
#include "rpc/host_port.h"
#include "rpc/pem.h"
#include "rpc/server_trust.h"

namespace fidelis {
namespace {

/// Under name constraints, etcd rejects a DNS name with an empty label, in a root or a certificate.
bool has_empty_label(const std::string& host) {
  return fmt::format(".{}.", host).find("..") != std::string::npos;
}

/// A DNS constraint covers the subdomains too.
bool matches_constraint(const std::string& host, const std::string& refused_host) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  if (!error) return address.to_string() == refused_host;
  return boost::algorithm::iends_with("." + host, "." + refused_host);
}

std::string format_constraint(const std::string& host) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  if (error) return "excluded;DNS:" + host;
  return fmt::format(
      "excluded;IP:{}/{}", host,
      address.is_v4() ? "255.255.255.255" : "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff");
}

std::set<std::string> list_accepted_hosts(const PeerDirectory& directory,
                                          const ServerTrust& trust) {
  std::set<std::string> hosts;
  const auto add_host = [&](const proto::Candidate& candidate) {
    if (const auto address = parse_host_port(candidate.supervisor_address()))
      hosts.insert(address->host);
  };
  const proto::SupervisorReport own_report = directory.get_own_report();
  add_host(own_report.candidate());
  for (const proto::EtcdMember& member : own_report.membership().members()) {
    if (!directory.is_revoked(member.candidate())) add_host(member.candidate());
  }
  for (const auto& [address, peer] : directory.list_peers()) {
    if (peer.identity && !is_server_revoked(trust, *peer.identity))
      add_host(peer.report.candidate());
  }
  return hosts;
}

}  // namespace

std::set<std::string> list_refused_hosts(const PeerDirectory& directory) {
  const auto trust = get_server_trust();
  if (trust->revoked_hosts.empty()) return {};
  const std::set<std::string> accepted_hosts = list_accepted_hosts(directory, *trust);
  if (std::ranges::any_of(accepted_hosts, has_empty_label)) return {};
  std::set<std::string> refused_hosts = trust->revoked_hosts;
  std::erase_if(refused_hosts, [&](const std::string& refused_host) {
    return has_empty_label(refused_host) ||
           std::ranges::any_of(accepted_hosts, [&](const std::string& host) {
             return matches_constraint(host, refused_host);
           });
  });
  return refused_hosts;
}

bool can_refuse_revoked_hosts(const PeerDirectory& directory) {
  const auto trust = get_server_trust();
  if (trust->revoked_hosts.empty()) return true;
  std::set<std::string> hosts = list_refused_hosts(directory);
  hosts.merge(list_accepted_hosts(directory, *trust));
  return std::ranges::includes(hosts, trust->revoked_hosts);
}

Result<std::filesystem::path> prepare_root_file(const EtcdConfig& config,
                                                const std::set<std::string>& refused_hosts) {
  if (refused_hosts.empty()) return config.tls.ca_file;
  std::vector<std::string> constraints(refused_hosts.size());
  std::ranges::transform(refused_hosts, constraints.begin(), format_constraint);
  const std::string value = fmt::to_string(fmt::join(constraints, ","));
  const std::shared_ptr<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_name_constraints, value.c_str()),
      X509_EXTENSION_free);
  // etcd does not verify the signature of a root, so this machine's key can make it.
  const KeyPointer key = FIDELIS_TRY(read_private_key(config.tls.key_file));
  std::string content;
  for (const CertificatePointer& root : FIDELIS_TRY(read_certificates(config.tls.ca_file))) {
    if (!extension || X509_add_ext(root.get(), extension.get(), -1) != 1 ||
        X509_sign(root.get(), key.get(), EVP_sha256()) == 0) {
      return make_openssl_error(fmt::format("add the name constraints \"{}\"", value));
    }
    content += format_certificate(*root);
  }
  const std::filesystem::path path = config.data_directory / "etcd_roots.crt";
  FIDELIS_TRY(write_file_atomically(path, content));
  return path;
}

}  // namespace fidelis

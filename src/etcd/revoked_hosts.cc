#include "etcd/revoked_hosts.h"

#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>
#include <map>
#include <ranges>
#include <vector>

#include "base/files.h"
#include "etcd/peer_directory.h"
#include "rpc/certificate.h"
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

struct AcceptedCoordinator {
  std::string host;
  /// From its latest report, if any.
  std::string certificate;
};

/// Returns the members and standbys with valid keys, by supervisor address.
std::map<std::string, AcceptedCoordinator> list_accepted_coordinators(
    const PeerDirectory& directory, const ServerTrust& trust) {
  std::map<std::string, AcceptedCoordinator> coordinators;
  auto peers = directory.list_peers();
  const auto add_coordinator = [&](const proto::Candidate& candidate,
                                   const std::string& certificate) {
    if (const auto address = parse_host_port(candidate.supervisor_address()))
      coordinators.try_emplace(candidate.supervisor_address(), address->host, certificate);
  };
  const proto::SupervisorReport own_report = directory.get_own_report();
  add_coordinator(own_report.candidate(), own_report.certificate());
  for (const proto::EtcdMember& member : own_report.membership().members()) {
    const proto::Candidate& candidate = member.candidate();
    if (!directory.is_revoked(candidate))
      add_coordinator(candidate, peers[candidate.supervisor_address()].report.certificate());
  }
  for (const auto& [address, peer] : peers) {
    if (peer.identity && !is_server_revoked(trust, *peer.identity))
      add_coordinator(peer.report.candidate(), peer.report.certificate());
  }
  return coordinators;
}

bool has_valid_key(const std::string& certificate, const ServerTrust& trust) {
  const Result<CertificateSummary> summary = parse_certificate(certificate);
  return summary && !trust.revoked_fingerprints.contains(summary->key_fingerprint);
}

}  // namespace

Result<std::string> read_pinnable_certificate(const EtcdConfig& config) {
  // Every later root permits an intermediate authority.
  if (X509_get_pathlen(FIDELIS_TRY(read_certificates(config.tls.ca_file)).front().get()) != 0)
    return std::string();
  return format_certificate(*FIDELIS_TRY(read_certificates(config.tls.certificate_file)).front());
}

RootConstraints compute_root_constraints(const PeerDirectory& directory) {
  const auto trust = get_server_trust();
  if (trust->revoked_hosts.empty()) return {};
  const auto coordinators = list_accepted_coordinators(directory, *trust);
  if (std::ranges::any_of(coordinators | std::views::values, has_empty_label,
                          &AcceptedCoordinator::host)) {
    return {};
  }
  const bool is_pinning_enabled = !directory.get_own_report().certificate().empty();
  RootConstraints constraints;
  for (const std::string& revoked_host : trust->revoked_hosts) {
    std::vector<std::string> certificates;
    for (const auto& [address, coordinator] : coordinators) {
      if (matches_constraint(coordinator.host, revoked_host))
        certificates.push_back(coordinator.certificate);
    }
    // With all members on one host, pins would end the quorum at each renewal.
    if (has_empty_label(revoked_host) || certificates.size() > (is_pinning_enabled ? 1 : 0))
      continue;
    constraints.refused_hosts.insert(revoked_host);
    for (const std::string& certificate : certificates) {
      if (has_valid_key(certificate, *trust)) constraints.pinned_certificates.insert(certificate);
    }
  }
  return constraints;
}

bool can_refuse_revoked_hosts(const PeerDirectory& directory) {
  const auto trust = get_server_trust();
  if (trust->revoked_hosts.empty()) return true;
  std::set<std::string> hosts = compute_root_constraints(directory).refused_hosts;
  for (const auto& [address, coordinator] : list_accepted_coordinators(directory, *trust)) {
    hosts.insert(coordinator.host);
  }
  return std::ranges::includes(hosts, trust->revoked_hosts);
}

Result<std::filesystem::path> prepare_root_file(const EtcdConfig& config,
                                                const RootConstraints& root_constraints) {
  const auto& [refused_hosts, pinned_certificates] = root_constraints;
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
  const auto roots = FIDELIS_TRY(read_certificates(config.tls.ca_file));
  // etcd accepts a certificate that is in this file without building a chain.
  for (const std::string& certificate : pinned_certificates) {
    if (!is_signed_under(certificate, roots)) continue;
    content += format_certificate(*FIDELIS_TRY(parse_certificates(certificate)).front());
  }
  for (const CertificatePointer& root : roots) {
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

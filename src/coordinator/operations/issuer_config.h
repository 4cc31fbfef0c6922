#pragma once

#include <filesystem>

#include "base/config_file.h"
#include "rpc/certificate_authority.h"

namespace fidelis {

/// The files with which a coordinator signs users' certificates.
struct IssuerConfig {
  /// `tls.ca_file`, `tls.issuer_certificate_file` and `tls.issuer_key_file`.
  TlsFiles files;
  /// `tls.ca_key_file`: the root's key, on a host that has not received an issuer yet.
  std::filesystem::path root_key_file;

  static Result<IssuerConfig> parse_config(const ConfigFile& file);

  bool signs_with_root_key() const;
  bool has_root_key() const;
};

}  // namespace fidelis

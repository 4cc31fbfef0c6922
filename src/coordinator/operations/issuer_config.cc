#include "coordinator/operations/issuer_config.h"

namespace fidelis {

Result<IssuerConfig> IssuerConfig::parse_config(const ConfigFile& file) {
  IssuerConfig config;
  config.files.ca_file = FIDELIS_TRY(file.get_path("tls.ca_file"));
  config.files.certificate_file =
      FIDELIS_TRY(file.get_path("tls.issuer_certificate_file", "issuer.crt"));
  config.files.key_file = FIDELIS_TRY(file.get_path("tls.issuer_key_file", "issuer.key"));
  config.root_key_file = FIDELIS_TRY(file.get_path("tls.ca_key_file", "ca.key"));
  return config;
}

bool IssuerConfig::signs_with_root_key() const {
  std::error_code error;
  return !exists(files.key_file, error) && has_root_key();
}

bool IssuerConfig::has_root_key() const {
  std::error_code error;
  return exists(root_key_file, error);
}

}  // namespace fidelis

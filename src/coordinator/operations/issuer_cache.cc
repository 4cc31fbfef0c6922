#include "coordinator/operations/issuer_cache.h"

#include "base/files.h"
#include "base/log.h"
#include "rpc/tls_context.h"

namespace fidelis {

Result<CertificateAuthority> IssuerCache::load_authority() {
  if (config_.signs_with_root_key()) {
    return CertificateAuthority::load_files(config_.files.ca_file, config_.root_key_file);
  }
  const MutexLock lock(mutex_);
  const Status status = reload_if_changed();
  const std::string error = status ? "" : status.get_error().message;
  if (!status) get_reload_failure_counter().add_value();
  if (std::exchange(logged_error_, error) != error && !status) {
    log_error("cannot reload the issuer of user certificates: {}", error);
  }
  if (authority_ && (status || verify_certificate(certificate_))) return *authority_;
  return status.get_error();
}

Status IssuerCache::reload_if_changed() {
  const TlsFiles& files = config_.files;
  std::string certificate = FIDELIS_TRY(read_file(files.certificate_file));
  std::string contents = certificate;
  contents += FIDELIS_TRY(read_file(files.key_file));
  contents += FIDELIS_TRY(read_file(files.ca_file));
  if (authority_ && contents == file_contents_) return {};
  const auto authority = CertificateAuthority::load_files(files.certificate_file, files.key_file);
  if (!authority) return authority.get_error();
  FIDELIS_TRY(verify_certificate(certificate));
  authority_ = *authority;
  certificate_ = std::move(certificate);
  file_contents_ = std::move(contents);
  return {};
}

Status IssuerCache::verify_certificate(const std::string& certificate) const {
  const auto roots = FIDELIS_TRY(read_certificates(config_.files.ca_file));
  if (is_signed_under(certificate, roots)) return {};
  return make_error(ErrorCode::kInvalidArgument, "no root of {} has signed {}",
                    config_.files.ca_file.string(), config_.files.certificate_file.string());
}

}  // namespace fidelis

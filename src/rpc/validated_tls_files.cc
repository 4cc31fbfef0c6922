#include "rpc/validated_tls_files.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/files.h"
#include "base/log.h"

namespace fidelis {
namespace {

constexpr Duration kReloadInterval = 250ms;

std::string format_credentials(SSL* connection) {
  return format_pem([&](BIO* output) {
    int result = PEM_write_bio_X509(output, SSL_get_certificate(connection));
    STACK_OF(X509)* chain = nullptr;
    SSL_get0_chain_certs(connection, static_cast<void*>(&chain));
    for (int index = 0; index < sk_X509_num(chain); ++index) {
      result &= PEM_write_bio_X509(output, sk_X509_value(chain, index));
    }
    return result & PEM_write_bio_PrivateKey(output, SSL_get_privatekey(connection), nullptr,
                                             nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace

ValidatedTlsFiles::ValidatedTlsFiles(TlsFiles source, std::shared_ptr<TlsContext> context)
    : source_(std::move(source)), context_(std::move(context)) {}

ValidatedTlsFiles::~ValidatedTlsFiles() {
  task_.reset();
  if (descriptor_ >= 0) close(descriptor_);
}

Result<std::unique_ptr<ValidatedTlsFiles>> ValidatedTlsFiles::watch_files(const TlsFiles& source) {
  auto context = FIDELIS_TRY(TlsContext::create_context(source));
  std::unique_ptr<ValidatedTlsFiles> files(new ValidatedTlsFiles(source, std::move(context)));
  FIDELIS_TRY(files->update_copy());
  files->task_ = std::make_unique<PeriodicTask>(kReloadInterval, [&watched = *files] {
    if (const Status status = watched.update_copy(); !status) {
      log_error("{}", status.get_error().message);
    }
  });
  return files;
}

TlsFiles ValidatedTlsFiles::get_files() const {
  std::error_code ignored;
  TlsFiles files = source_;
  files.certificate_file = files.key_file =
      std::filesystem::canonical("/proc/self/fd", ignored) / std::to_string(descriptor_);
  return files;
}

Status ValidatedTlsFiles::update_copy() {
  std::string content = format_credentials(context_->create_connection().get());
  if (content == content_) return {};
  const int descriptor = memfd_create("credentials", MFD_CLOEXEC);
  // A reader that has opened the former file keeps its content.
  const bool has_succeeded =
      descriptor >= 0 && write(descriptor, content.data(), content.size()) == std::ssize(content) &&
      (descriptor_ < 0 || dup3(descriptor, descriptor_, O_CLOEXEC) >= 0);
  Status status = has_succeeded ? Status() : make_errno_error("copy", source_.certificate_file);
  if (has_succeeded) content_ = std::move(content);
  if (has_succeeded && descriptor_ < 0) {
    descriptor_ = descriptor;
  } else if (descriptor >= 0) {
    close(descriptor);
  }
  return status;
}

}  // namespace fidelis

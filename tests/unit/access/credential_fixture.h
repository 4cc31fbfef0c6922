#pragma once

#include <gtest/gtest.h>

#include "rpc/certificate_authority.h"
#include "rpc/listed_keys.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {

class CredentialFixture : public testing::Test {
 protected:
  TlsFiles issue_files(const CertificateSubject& subject) const {
    const std::filesystem::path path = directory_.get_path() / subject.name;
    const TlsFiles files{path / "ca.crt", path / "tls.crt", path / "tls.key"};
    root_.issue_certificate(subject, files).take_value();
    return files;
  }

  static proto::ListedKey describe_key(const TlsFiles& files) {
    return make_listed_key(read_certificate(files.certificate_file).take_value());
  }

  ScratchDirectory directory_;
  const CertificateAuthority root_ =
      CertificateAuthority::open_directory(directory_.get_path() / "ca").take_value();
  const TlsFiles server_files_ = issue_files({"server", Role::kServer});
  const TlsFiles user_files_ = issue_files({"ada"});
};

}  // namespace fidelis

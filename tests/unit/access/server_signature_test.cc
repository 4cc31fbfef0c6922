#include "rpc/server_signature.h"

#include "rpc/server_trust.h"
#include "tests/unit/access/credential_fixture.h"

namespace fidelis {
namespace {

class ServerSignatureTest : public CredentialFixture {
 protected:
  bool is_accepted(TlsFiles signer_files, std::string_view signed_message = "claim") const {
    // An issuer writes no roots.
    signer_files.ca_file = server_files_.ca_file;
    const auto signer = TlsContext::create_context(signer_files).take_value();
    const auto signature = sign_message(*signer, signed_message).take_value();
    return verify_server_signature(*verifier_, "claim", signature).is_ok();
  }

  const std::shared_ptr<TlsContext> verifier_ =
      TlsContext::create_context(server_files_).take_value();
};

TEST_F(ServerSignatureTest, SignatureCoversOneMessageUntilTheRevocation) {
  const TlsFiles files = issue_files({"other", Role::kServer});
  EXPECT_TRUE(is_accepted(files));
  EXPECT_FALSE(is_accepted(files, "another claim"));
  add_server_trust(
      {.revoked_fingerprints = {read_certificate(files.certificate_file)->key_fingerprint}});
  EXPECT_FALSE(is_accepted(files));
}

TEST_F(ServerSignatureTest, OnlyTheRootCertifiesASigner) {
  EXPECT_FALSE(is_accepted(user_files_));
  const std::filesystem::path& path = directory_.get_path();
  const TlsFiles issuer_files{path / "roots.crt", path / "issuer.crt", path / "issuer.key"};
  ASSERT_TRUE(root_.issue_intermediate("server", issuer_files));
  for (const auto& authority :
       {CertificateAuthority::load_files(issuer_files.certificate_file, issuer_files.key_file),
        CertificateAuthority::open_directory(path / "other-ca")}) {
    const TlsFiles files{path / "roots.crt", path / "forged.crt", path / "forged.key"};
    ASSERT_TRUE(authority->issue_certificate({"forged", Role::kServer}, files));
    EXPECT_FALSE(is_accepted(files));
  }
}

TEST_F(ServerSignatureTest, VerifierNeedsNoClockAndMayHaveMissedARotation) {
  EXPECT_TRUE(
      is_accepted(issue_files({.name = "expired", .role = Role::kServer, .validity = -1h})));
  const std::filesystem::path& path = directory_.get_path();
  ASSERT_TRUE(CertificateAuthority::rotate_root(path / "ca"));
  const TlsFiles files{path / "roots.crt", path / "rotated.crt", path / "rotated.key"};
  ASSERT_TRUE(CertificateAuthority::open_directory(path / "ca")
                  ->issue_certificate({"rotated", Role::kServer}, files));
  EXPECT_TRUE(is_accepted(files));
}

}  // namespace
}  // namespace fidelis

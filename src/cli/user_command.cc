#include <fmt/chrono.h>

#include <iostream>

#include "base/files.h"
#include "cli/command.h"
#include "cli/deployment/config_generator.h"
#include "cli/standard_streams.h"
#include "proto/stripe.pb.h"
#include "proto/user.pb.h"
#include "rpc/certificate_authority.h"

namespace fidelis {
namespace {

struct UserArguments {
  std::string name;
  std::string role;
  std::string output_directory;
  uint32_t validity_days = 365;
  std::string serial_number;
};

Status add_user(Session& session, const UserArguments& arguments) {
  const std::filesystem::path directory = arguments.output_directory;
  const auto config_file = directory / "client.toml";
  std::error_code error;
  if (exists(config_file, error)) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists; choose another --output-directory",
                      config_file.string());
  }
  SessionConfig config = session.get_config();
  const std::string authority_certificate = FIDELIS_TRY(read_file(config.tls.ca_file));
  config.tls = make_tls_files(directory, "user");
  const bool had_key = exists(config.tls.key_file, error);
  proto::AddUserRequest request;
  request.set_name(arguments.name);
  request.set_role(arguments.role);
  request.set_validity_days(arguments.validity_days);
  request.set_public_key(FIDELIS_TRY(load_or_create_key(config.tls.key_file)));
  const auto response = session.call_coordinator<proto::IssueCertificateResponse>(request);
  if (!response) {
    // After a timeout the user may exist, and the same key makes a second run succeed.
    if (!had_key && !response.get_error().is_retryable()) remove(config.tls.key_file, error);
    return response.get_error();
  }
  FIDELIS_TRY(write_file_atomically(config.tls.ca_file, authority_certificate, 0644));
  FIDELIS_TRY(write_file_atomically(config.tls.certificate_file, response->certificate(), 0644));
  FIDELIS_TRY(write_file_atomically(config_file, format_client_config(config), 0644));
  print_diagnostic("wrote {}; give the whole directory to {}\n", config_file.string(),
                   arguments.name);
  return {};
}

Status renew_user(Session& session, const UserArguments&) {
  const auto response = FIDELIS_TRY(
      session.call_coordinator<proto::IssueCertificateResponse>(proto::RenewUserRequest()));
  return write_file_atomically(session.get_config().tls.certificate_file, response.certificate(),
                               0644);
}

Status revoke_user(Session& session, const UserArguments& arguments) {
  if (arguments.name.empty() == arguments.serial_number.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "give either NAME or --serial-number");
  }
  proto::RevokeUserRequest request;
  request.set_name(arguments.name);
  request.set_serial_number(arguments.serial_number);
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request));
  return {};
}

Status list_users(Session& session, const UserArguments&) {
  const auto response =
      FIDELIS_TRY(session.call_coordinator<proto::ListUsersResponse>(proto::ListUsersRequest()));
  std::cout << "#NAME\tROLE\tSTATE\tEXPIRES\tSERIAL_NUMBER\n";
  for (const proto::UserRecord& user : response.users()) {
    if (user.certificates().empty()) continue;
    const proto::UserCertificate& certificate = *user.certificates().rbegin();
    const std::time_t expiry = certificate.expiry_unix_seconds();
    const char* const valid_state = expiry < std::time(nullptr) ? "expired" : "active";
    std::cout << fmt::format("{}\t{}\t{}\t{:%F}\t{}\n", user.name(), user.role(),
                             certificate.is_revoked() ? "revoked" : valid_state,
                             fmt::gmtime(expiry), certificate.serial_number());
  }
  return {};
}

void add_user_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<UserArguments>();
  const auto add_command = [&](const char* path, const char* description,
                               Status (*run)(Session&, const UserArguments&)) -> CLI::App& {
    return command_line.add_command(path, description, [&command_line, arguments, run]() -> Status {
      return run(*FIDELIS_TRY(command_line.open_session()), *arguments);
    });
  };
  CLI::App& add = add_command("user add", "Issue a certificate and a client.toml", add_user);
  add.add_option("NAME", arguments->name, "Appears in the audit log")->required();
  add.add_option("--role", arguments->role, "reader, ingester or admin")->required();
  add.add_option("--output-directory", arguments->output_directory,
                 "Receives client.toml, the certificates and the key")
      ->check(refuse_empty_value)
      ->required();
  add.add_option("--valid-days", arguments->validity_days, "Of this certificate and its renewals")
      ->capture_default_str();
  CLI::App& revoke = add_command(
      "user revoke", "Refuse a user's certificates and end their connections", revoke_user);
  revoke.add_option("NAME", arguments->name, "As `user list` shows it");
  revoke.add_option("--serial-number", arguments->serial_number,
                    "Revoke one certificate, which may be a server's or the first administrator's");
  add_command("user list", "List the users as TSV", list_users);
  add_command("user renew", "Renew the certificate that the configuration names", renew_user);
}

const CommandRegistration kRegistration(add_user_commands);

}  // namespace
}  // namespace fidelis

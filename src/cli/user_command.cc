#include <fmt/chrono.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <iostream>

#include "base/files.h"
#include "cli/command.h"
#include "cli/deployment/config_generator.h"
#include "cli/deployment/credential_generator.h"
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
  std::string end_date = "never";
  std::string serial_number;
  std::string machine;
  std::string certificate_file;
  bool includes_setup_keys = false;
};

/// Returns 0 for "never". Access lasts through the UTC day of a date without a time.
Result<int64_t> parse_end_date(const std::string& text) {
  if (text == "never") return 0;
  const bool has_time = text.find('T') != std::string::npos;
  google::protobuf::Timestamp time;
  if (!google::protobuf::util::TimeUtil::FromString(has_time ? text : text + "T23:59:59Z", &time) ||
      time.seconds() <= 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--end-date=\"{}\" must be a date such as 2030-12-31, a time such as "
                      "2030-12-31T17:00:00Z, or never",
                      text);
  }
  return time.seconds() + (has_time ? 0 : 1);
}

/// Returns those of `directory` and its ancestors that do not exist, the innermost first.
std::vector<std::filesystem::path> list_missing_directories(std::filesystem::path directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  // "new/../old" is missing only until "new" is created.
  directory = weakly_canonical(directory, error);
  for (; directory.has_relative_path() && !exists(symlink_status(directory, error));
       directory = directory.parent_path()) {
    paths.push_back(directory);
  }
  return paths;
}

Status add_user(Session& session, const UserArguments& arguments) {
  const std::filesystem::path directory = arguments.output_directory;
  const auto config_file = directory / "client.toml";
  std::error_code error;
  if (exists(config_file, error)) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists; choose another --output-directory",
                      config_file.string());
  }
  SessionConfig config = session.get_config();
  config.tls = make_tls_files(directory, "user");
  const bool had_key = exists(config.tls.key_file, error);
  const std::vector<std::filesystem::path> new_directories = list_missing_directories(directory);
  proto::AddUserRequest request;
  request.set_name(arguments.name);
  request.set_role(arguments.role);
  request.set_validity_days(arguments.validity_days);
  request.set_end_unix_seconds(FIDELIS_TRY(parse_end_date(arguments.end_date)));
  request.set_public_key(FIDELIS_TRY(load_or_create_key(config.tls.key_file)));
  const auto response = session.call_coordinator<proto::IssueCertificateResponse>(request);
  if (!response) {
    // After a timeout the user may exist, and the same key makes a second run succeed.
    if (!had_key && !response.get_error().is_retryable()) {
      remove(config.tls.key_file, error);
      for (const std::filesystem::path& path : new_directories) remove(path, error);
    }
    return response.get_error();
  }
  FIDELIS_TRY(write_file_atomically(config.tls.ca_file, response->root_certificate(), 0644));
  FIDELIS_TRY(write_file_atomically(config.tls.certificate_file, response->certificate(), 0644));
  FIDELIS_TRY(write_file_atomically(config_file, format_client_config(config), 0644));
  print_diagnostic("wrote {}; give the whole directory to {}\n", config_file.string(),
                   arguments.name);
  return {};
}

Status renew_user(Session& session, const UserArguments&) {
  const auto response = FIDELIS_TRY(
      session.call_coordinator<proto::IssueCertificateResponse>(proto::RenewUserRequest()));
  const TlsFiles& files = session.get_config().tls;
  const CertificateSummary summary = FIDELIS_TRY(parse_certificate(response.certificate()));
  FIDELIS_TRY(write_file_atomically(files.certificate_file, response.certificate(), 0644));
  if (FIDELIS_TRY(read_file(files.ca_file)) != response.root_certificate()) {
    FIDELIS_TRY(write_file_atomically(files.ca_file, response.root_certificate(), 0644));
  }
  print_diagnostic("the certificate expires at {}\n",
                   format_unix_time(summary.expiry_unix_seconds));
  return {};
}

Status update_user(Session& session, const UserArguments& arguments) {
  proto::UpdateUserRequest request;
  request.set_name(arguments.name);
  request.set_end_unix_seconds(FIDELIS_TRY(parse_end_date(arguments.end_date)));
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request));
  return {};
}

/// Converts what `openssl x509 -text` prints, "0xee4c" or "0e:e4:c5", to the listed form. Other
/// text stays as it is, for the error message.
std::string normalize_serial_number(std::string text) {
  if (text.find_first_not_of("0123456789abcdefABCDEF:", text.starts_with("0x") ? 2 : 0) !=
      std::string::npos)
    return text;
  if (text.starts_with("0x")) text.erase(0, 2);
  std::erase(text, ':');
  for (char& digit : text) digit = static_cast<char>(std::toupper(static_cast<uint8_t>(digit)));
  return text.size() % 2 == 0 ? text : "0" + text;
}

Status revoke_user(Session& session, const UserArguments& arguments) {
  const std::array targets = {arguments.name, arguments.serial_number, arguments.machine,
                              arguments.certificate_file};
  if (std::ranges::count(targets, "") != std::ssize(targets) - 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "give one of NAME, --serial-number, --certificate and --machine");
  }
  proto::RevokeUserRequest request;
  if (!arguments.name.empty()) request.set_name(arguments.name);
  if (!arguments.serial_number.empty())
    request.set_serial_number(normalize_serial_number(arguments.serial_number));
  if (!arguments.machine.empty()) request.set_machine(arguments.machine);
  if (!arguments.certificate_file.empty()) {
    // The file may also hold a private key, which must not be sent.
    for (const auto& certificate : FIDELIS_TRY(read_certificates(arguments.certificate_file))) {
      *request.mutable_certificate() += format_certificate(*certificate);
    }
  }
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(request));
  if (!request.name().empty()) return {};
  // After the revocation of a server's key, the etcd members restart in turn.
  constexpr Duration kRevocationTimeout = 120s;
  FIDELIS_TRY(session.call_coordinator<proto::Empty>(proto::ConfirmRevocationsRequest(),
                                                     kRevocationTimeout));
  return {};
}

std::string_view get_state_name(const proto::ListedKey& key) {
  const std::time_t now = std::time(nullptr);
  if (key.is_revoked()) return "revoked";
  if (key.end_unix_seconds() != 0 && key.end_unix_seconds() <= now) return "ended";
  return key.expiry_unix_seconds() <= now ? "expired" : "active";
}

Status list_users(Session& session, const UserArguments& arguments) {
  proto::ListUsersRequest request;
  request.set_includes_setup_keys(arguments.includes_setup_keys);
  const auto response = FIDELIS_TRY(session.call_coordinator<proto::ListUsersResponse>(request));
  std::cout << "#NAME\tROLE\tSTATE\tEXPIRES\tSERIAL_NUMBER\tACCESS_ENDS\tROOT\n";
  for (const proto::ListUsersResponse::Entry& entry : response.entries()) {
    const proto::ListedKey& key = entry.key();
    if (key.serial_numbers().empty()) continue;
    std::cout << fmt::format(
        "{}\t{}\t{}\t{:%F}\t{}\t{}\t{}\n", key.name(), key.role(), get_state_name(key),
        fmt::gmtime(key.expiry_unix_seconds()), *key.serial_numbers().rbegin(),
        key.end_unix_seconds() == 0 ? "never" : format_unix_time(key.end_unix_seconds()),
        entry.has_former_root() ? "former" : "current");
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
  const char* const end_date_help =
      "The last day of access in UTC (2030-12-31), an RFC 3339 time, or never";
  add.add_option("--end-date", arguments->end_date, end_date_help)->capture_default_str();
  CLI::App& update = add_command("user update", "Change when a user's access ends", update_user);
  update.add_option("NAME", arguments->name, "As `user list` shows it")->required();
  update.add_option("--end-date", arguments->end_date, end_date_help)->required();
  CLI::App& revoke = add_command(
      "user revoke", "Refuse all certificates of a key and end their connections", revoke_user);
  revoke.add_option("NAME", arguments->name, "As `user list` shows it");
  revoke.add_option(
      "--serial-number", arguments->serial_number,
      "The key of this certificate, which may be a host's or the first administrator's");
  revoke.add_option("--certificate", arguments->certificate_file, "The key of this PEM file");
  revoke.add_option("--machine", arguments->machine, "All keys of this host");
  add_command("user list", "List the users as TSV", list_users)
      .add_flag("--all", arguments->includes_setup_keys,
                "Also list the keys of the hosts and the first administrator");
  add_command("user renew", "Renew the certificate that the configuration names", renew_user);
}

const CommandRegistration kRegistration(add_user_commands);

}  // namespace
}  // namespace fidelis

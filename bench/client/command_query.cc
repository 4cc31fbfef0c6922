#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include "bench/checksum/pgen_checksum.h"
#include "bench/client/queries.h"

namespace fidelis::bench {
namespace {

Result<pid_t> spawn_process(std::vector<std::string> arguments, int output_descriptor,
                            const std::filesystem::path& error_path) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, error_path.c_str(), O_WRONLY | O_CREAT,
                                   0600);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return process_id;
  return Error{ErrorCode::kIoError, "cannot start " + arguments[0] + ": " +
                                        std::generic_category().message(error_number)};
}

Result<uint64_t> run_command(std::vector<std::string> arguments,
                             const std::filesystem::path& directory) {
  const std::string command = arguments[1];
  if (command == "view") arguments.push_back("--output=" + (directory / "gene.pgen").string());
  int descriptors[2];
  FIDELIS_CHECK(pipe2(descriptors, O_CLOEXEC) == 0);
  const Result<pid_t> process_id =
      spawn_process(std::move(arguments), descriptors[1], directory / "stderr");
  close(descriptors[1]);
  Result<uint64_t> checksum = compute_table_checksum(descriptors[0], command == "count");
  close(descriptors[0]);
  if (!process_id) return process_id.get_error();
  int wait_status = 0;
  FIDELIS_CHECK(waitpid(*process_id, &wait_status, 0) == *process_id);
  // After a wrong line, the closed pipe ends the command.
  if (wait_status != 0 && (checksum || WIFEXITED(wait_status))) {
    std::string message;
    std::getline(std::ifstream(directory / "stderr"), message, '\0');
    return Error{ErrorCode::kUnavailable,
                 "wait_status=" + std::to_string(wait_status) + ": " + message};
  }
  return command == "view" ? compute_pgen_checksum(directory / "gene.pgen") : std::move(checksum);
}

}  // namespace

Result<uint64_t> run_command_query(const std::string& program, const std::string& config_path,
                                   const nlohmann::json& query,
                                   const std::filesystem::path& output_directory) {
  std::vector<std::string> arguments = query["command"];
  arguments.insert(arguments.begin(), program);
  arguments.push_back("--config=" + config_path);
  std::filesystem::create_directories(output_directory);
  Result<uint64_t> checksum = run_command(std::move(arguments), output_directory);
  std::filesystem::remove_all(output_directory);
  return checksum;
}

}  // namespace fidelis::bench

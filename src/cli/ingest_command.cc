#include <atomic>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/large_allocator.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/literal_arguments.h"
#include "cli/output_paths.h"
#include "cli/progress_bar.h"
#include "cli/selection_options.h"
#include "cli/standard_streams.h"
#include "formats/vcf/input/input_file.h"
#include "ingest/batch_commit.h"
#include "ingest/ingester.h"

namespace fidelis {
namespace {

constexpr int kInterruptedExitCode = 130;
/// A heap that keeps freed memory takes about 500 MB more with 32 threads.
constexpr uint64_t kMinRetainingLimitBytes = uint64_t{8} << 30;

struct IngestArguments {
  IngestOptions options;
  std::vector<std::string> position_fields;
  std::string stats_path;
  std::optional<std::string> part;
  bool commits_parts = false;
  bool aborts_parts = false;
};

Result<IngestPart> parse_part(const std::string& text) {
  IngestPart part;
  const auto parse_number = [](std::string_view digits, int64_t& number) {
    return std::from_chars(digits.begin(), digits.end(), number) ==
           std::from_chars_result{digits.end(), std::errc()};
  };
  const std::vector<std::string_view> numbers = split_text(text, '/');
  if (numbers.size() == 2 && parse_number(numbers[0], part.number) &&
      parse_number(numbers[1], part.count)) {
    return part;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid part \"{}\": expected I/N, such as 3/24",
                    text);
}

/// Frees the batch's names on SIGINT or SIGTERM, and then ends the process, whose main thread may
/// be blocked on stdin. The signals must be blocked in all threads.
class InterruptHandler {
 public:
  InterruptHandler()
      : thread_([this] {
          wait_for_termination_signal();
          if (is_finished_) return;
          stop_source_.request_stop();
          print_diagnostic("fidelis: interrupted; the batch was not acknowledged\n");
          std::_Exit(kInterruptedExitCode);
        }) {}

  ~InterruptHandler() {
    is_finished_ = true;
    pthread_kill(thread_.native_handle(), SIGINT);
    thread_.join();
  }

  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  std::stop_source stop_source_;
  std::atomic<bool> is_finished_ = false;
  std::thread thread_;
};

nlohmann::ordered_json convert_to_json(const IngestStats& stats) {
  nlohmann::ordered_json stored_bytes;
  for (size_t kind = 0; kind < kChunkKindCount; ++kind) {
    stored_bytes[std::string(get_chunk_kind_name(static_cast<ChunkKind>(kind)))] =
        stats.stripes.stored_bytes[kind];
  }
  return {{"was_already_stored", stats.was_already_stored},
          {"sample_count", stats.sample_count},
          {"site_count", stats.site_count},
          {"cell_count", stats.sample_count * stats.site_count},
          {"sample_group_count", stats.sample_group_count},
          {"site_group_count", stats.site_group_count},
          {"stripe_count", stats.stripes.stripe_count},
          {"input_bytes", stats.input_bytes},
          {"stored_bytes", stored_bytes},
          {"padding_bytes", stats.stripes.padding_bytes},
          {"written_bytes", stats.stripes.written_bytes},
          {"spilled_bytes", stats.spilled_bytes},
          {"write_seconds", stats.write_seconds},
          {"total_seconds", stats.total_seconds}};
}

void print_summary(const IngestOptions& options, const IngestStats& stats) {
  std::string subject = "batch " + options.batch_name;
  if (options.part) {
    subject = fmt::format("part {}/{} of {}", options.part->number, options.part->count, subject);
  }
  if (stats.was_already_stored) {
    print_diagnostic("{} is already saved{}\n", subject,
                     options.paths.empty() ? "" : " with the same content");
    return;
  }
  print_diagnostic("saved {}: {} samples, {} sites, {} of input in {:.1f} s\n", subject,
                   stats.sample_count, stats.site_count,
                   format_byte_count(static_cast<double>(stats.input_bytes)), stats.total_seconds);
}

Result<IngestStats> ingest_until_interrupted(const CommandLine& command_line,
                                             IngestOptions options) {
  block_termination_signals();
  options.progress = make_progress_bar("ingest", "B");
  Ingester ingester(FIDELIS_TRY(command_line.open_session()), std::move(options));
  const InterruptHandler interrupt_handler;
  return ingester.ingest_batch(interrupt_handler.get_stop_token());
}

Status run_abort(const CommandLine& command_line, const std::string& batch_name) {
  const std::shared_ptr<Session> session = FIDELIS_TRY(command_line.open_session());
  if (FIDELIS_TRY(abort_parts(*session, batch_name))) {
    print_diagnostic("aborted batch {}\n", batch_name);
  } else {
    print_diagnostic("batch {} has no parts to abort\n", batch_name);
  }
  return {};
}

Result<IngestStats> run_commit(const CommandLine& command_line, const IngestOptions& options) {
  return commit_parts(FIDELIS_TRY(command_line.open_session()), options);
}

/// `--batch $UNSET chr*.bcf` would take the first file as the option's value, and store the others.
Status check_not_input(std::string_view option_name, const std::string& value,
                       const std::vector<std::string>& paths) {
  std::error_code error;
  const auto is_same_file = [&](const std::string& path) {
    return std::filesystem::equivalent(path, value, error);
  };
  ThreadPool thread_pool(1);
  if (paths.empty() || !std::filesystem::is_regular_file(value, error) ||
      std::ranges::any_of(paths, is_same_file) || !InputFile::open_file(value, thread_pool)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "\"{}\" has genotypes that would not be ingested; is the value of {} missing?",
                    value, option_name);
}

Status run_ingest(const CommandLine& command_line, IngestArguments arguments) {
  if (arguments.aborts_parts) return run_abort(command_line, arguments.options.batch_name);
  const IngestOptions& options = arguments.options;
  FIDELIS_TRY(check_not_input("--batch", options.batch_name, options.paths));
  FIDELIS_TRY(check_not_input("--callable", options.callable_path.value_or(""), options.paths));
  if (arguments.part) arguments.options.part = FIDELIS_TRY(parse_part(*arguments.part));
  const uint64_t limit_bytes = FIDELIS_TRY(complete_options(arguments.options)).memory_limit_bytes;
  if (limit_bytes >= kMinRetainingLimitBytes) configure_heap_for_throughput();
  StatsFile stats_file = FIDELIS_TRY(StatsFile::open_path(arguments.stats_path));
  if (!arguments.position_fields.empty()) {
    arguments.options.position_fields = std::move(arguments.position_fields);
  }
  const IngestStats stats = FIDELIS_TRY(
      arguments.commits_parts ? run_commit(command_line, arguments.options)
                              : ingest_until_interrupted(command_line, arguments.options));
  print_summary(arguments.options, stats);
  // The exit code is the acknowledgment, so nothing may fail the command any more.
  if (const Status status = stats_file.write_json(convert_to_json(stats).dump(2) + '\n'); !status) {
    print_diagnostic("warning: {}\n", status.get_error().message);
  }
  return {};
}

void add_tuning_options(CLI::App& command, IngestOptions& options) {
  const CLI::AsSizeValue parse_size(/*kb_is_1000=*/false);
  command.add_option("--threads", options.thread_count, "Default one per CPU");
  command
      .add_option("--memory-limit", options.memory_limit_bytes,
                  "Such as 8G; default half of the process's memory, at most 64G")
      ->transform(parse_size)
      ->option_text("SIZE");
  command.add_option("--spill-directory", options.spill_directory,
                     "For temporary files; default $TMPDIR, else /var/tmp");
  command.add_option("--samples-per-tile", options.samples_per_tile,
                     "Default: up to 256, or up to 2048 for a small batch with GT alone");
  command
      .add_option("--extent-size", options.extent_size_bytes,
                  "Compressed bytes of one sample in one tile; default up to 1M, or 4M with "
                  "rotating disks")
      ->transform(parse_size)
      ->option_text("SIZE");
  command.add_option(
      "--write-window", options.write_window,
      "Machines that are written at one time, in stripes of up to 20; default 2, or 4 for all "
      "parts together");
}

void add_part_options(CLI::App& command, IngestArguments& arguments) {
  command
      .add_option_function<std::string>(
          "--part", [&arguments](const std::string& text) { arguments.part = text; },
          "Store the files as part I of N, counted from 1; it is invisible until --commit")
      ->type_name("I/N");
  CLI::Option* commit = command.add_flag("--commit", arguments.commits_parts,
                                         "Make the batch visible once all parts are finished");
  CLI::Option* abort = command.add_flag("--abort", arguments.aborts_parts,
                                        "Discard the parts of an uncommitted batch");
  command
      .add_flag("--commit-at-eof", arguments.options.commits_at_eof,
                "Commit what a pipe delivers, even if its producer fails; --part 1/1 is safer")
      ->excludes("--part");
  commit->excludes(abort);
  for (const char* name :
       {"FILE", "--part", "--commit-at-eof", "--position-fields", "--unlisted", "--callable"}) {
    command.get_option(name)->excludes(commit)->excludes(abort);
  }
  command.parse_complete_callback([&command, commit, abort] {
    if (command.count("FILE") + commit->count() + abort->count() == 0) {
      throw CLI::RequiredError("FILE");
    }
  });
}

void add_ingest_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<IngestArguments>();
  CLI::App& command = command_line.add_command(
      "ingest", "Add a batch of samples from VCF or BCF files",
      [&command_line, arguments] { return run_ingest(command_line, *arguments); });
  command.add_option("--batch", arguments->options.batch_name, "Name of the new batch")->required();
  add_literal_arguments(
      command, "FILE", arguments->options.paths,
      "Files with the same samples and disjoint regions, each sorted; - is stdin");
  command
      .add_option("--position-fields", arguments->position_fields,
                  "Keep the position-major copy of these FORMAT keys only, such as GT,DP")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_unlisted_option(command, arguments->options.unlisted,
                      "What the samples are at a site that the files lack; reference suits files "
                      "that list every site with a carrier");
  command
      .add_option_function<std::string>(
          "--callable",
          [arguments](const std::string& path) { arguments->options.callable_path = path; },
          "Limit --unlisted reference to these regions, such as an exome's targets")
      ->type_name("BED");
  command.add_flag("--allow-reused-names", arguments->options.allows_reused_names,
                   "Accept the names of withdrawn samples");
  command.add_option("--stats", arguments->stats_path, "Write sizes and times to this JSON file");
  add_part_options(command, *arguments);
  add_tuning_options(command, arguments->options);
}

const CommandRegistration kRegistration(add_ingest_command);

}  // namespace
}  // namespace fidelis

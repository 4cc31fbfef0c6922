#include "base/rack_label.h"

#include <algorithm>
#include <regex>
#include <utility>

#include "base/label_spelling.h"
#include "base/log.h"
#include "base/mutex.h"
#include "base/text.h"

namespace fidelis {
namespace {

constexpr size_t kMaxLabelBytes = 63;

Result<std::string> get_label(const ConfigFile& file) {
  // A file that is being copied is empty for a moment, which must not remove the label.
  FIDELIS_TRY(file.get_string("machine"));
  std::string label = FIDELIS_TRY(file.get_string("rack", ""));
  FIDELIS_TRY(check_rack_label(label));
  return label;
}

Result<std::string> load_label(const std::filesystem::path& path) {
  return get_label(FIDELIS_TRY(ConfigFile::load_file(path)));
}

}  // namespace

Status check_rack_label(std::string_view label) {
  const auto is_control = [](unsigned char character) { return std::iscntrl(character) != 0; };
  if (label.size() <= kMaxLabelBytes && label == trim_whitespace(label) &&
      std::ranges::none_of(label, is_control)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "rack=\"{}\" must be up to {} bytes, without control characters, or spaces at "
                    "its ends",
                    label, kMaxLabelBytes);
}

std::string normalize_rack_label(std::string_view label) {
  static const std::regex kLeadingZerosPattern("(^|[^0-9])0+(?=[0-9])");
  static const std::regex kSeparatorPattern("[-./:,]+");
  // A data frame with a missing value writes the label 1 as "1.0".
  static const std::regex kWholeNumberPattern("^(rack[0-9]+)-0$");
  // With the prefix, "1.10" is not the number 1.1.
  std::string form = normalize_label("rack " + std::string(label));
  form = std::regex_replace(form, kSeparatorPattern, " ");
  // Only a separator between digits has a meaning.
  form = normalize_label(form);
  form = std::regex_replace(form, kLeadingZerosPattern, "$1");
  return std::regex_replace(form, kWholeNumberPattern, "$1");
}

struct RackLabel::State {
  State(std::filesystem::path config_path, std::string initial_label)
      : path(std::move(config_path)), label(std::move(initial_label)) {}

  const std::filesystem::path path;
  Mutex mutex;
  std::string label FIDELIS_GUARDED_BY(mutex);
  std::filesystem::file_time_type loaded_file_time FIDELIS_GUARDED_BY(mutex);
  std::filesystem::file_time_type invalid_file_time FIDELIS_GUARDED_BY(mutex);
};

Result<RackLabel> RackLabel::parse_config(const ConfigFile& file) {
  std::string label = FIDELIS_TRY(get_label(file));
  RackLabel rack;
  rack.state_ = std::make_shared<State>(file.get_file_path(), std::move(label));
  return rack;
}

std::string RackLabel::read_label() const {
  if (!state_) return {};
  State& state = *state_;
  std::error_code ignored;
  const auto file_time = last_write_time(state.path, ignored);
  const MutexLock lock(state.mutex);
  if (file_time == state.loaded_file_time) return state.label;
  if (Result<std::string> label = load_label(state.path)) {
    state.label = std::move(*label);
    state.loaded_file_time = file_time;
  } else if (std::exchange(state.invalid_file_time, file_time) != file_time) {
    log_warning("keeping rack=\"{}\": {}", state.label, label.get_error().message);
  }
  return state.label;
}

}  // namespace fidelis

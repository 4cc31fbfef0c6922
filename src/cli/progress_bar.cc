#include "cli/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "base/text.h"
#include "base/time.h"
#include "cli/standard_streams.h"

namespace fidelis {
namespace {

constexpr int kBarWidth = 24;
constexpr std::string_view kEraseLine = "\r\033[K";

class ProgressBar {
 public:
  ProgressBar(std::string label, std::string unit)
      : label_(std::move(label)), unit_(std::move(unit)) {}
  ~ProgressBar() {
    if (is_visible_) print_diagnostic("{}", kEraseLine);
  }

  void draw_progress(double completed, double total) {
    if (Clock::now() < next_draw_time_) return;
    next_draw_time_ = Clock::now() + 200ms;
    is_visible_ = true;
    const double rate = completed / get_elapsed_seconds(start_time_);
    std::string line = label_;
    if (total > 0) {
      const double fraction = std::clamp(completed / total, 0.0, 1.0);
      line += fmt::format(" [{:<{}}] {:3.0f}%",
                          std::string(static_cast<size_t>(fraction * kBarWidth), '#'), kBarWidth,
                          fraction * 100);
    } else {
      line += " " + format_amount(completed);
    }
    line += fmt::format("  {}/s", format_amount(rate));
    if (total > completed && rate > 0) {
      const auto seconds = static_cast<int64_t>((total - completed) / rate);
      line += fmt::format("  {}:{:02}:{:02} remaining", seconds / 3600, seconds / 60 % 60,
                          seconds % 60);
    }
    print_diagnostic("{}{}", kEraseLine, line);
  }

 private:
  std::string format_amount(double amount) const {
    return unit_ == "B" ? format_byte_count(amount) : fmt::format("{:.0f} {}", amount, unit_);
  }

  const std::string label_;
  const std::string unit_;
  const TimePoint start_time_ = Clock::now();
  TimePoint next_draw_time_ = start_time_ + 1s;
  bool is_visible_ = false;
};

}  // namespace

ProgressCallback make_progress_bar(std::string label, std::string unit) {
  if (isatty(STDERR_FILENO) == 0) return {};
  return [bar = std::make_shared<ProgressBar>(std::move(label), std::move(unit))](
             double completed, double total) { bar->draw_progress(completed, total); };
}

}  // namespace fidelis

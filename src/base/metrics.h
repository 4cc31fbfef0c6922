#pragma once

#include <array>
#include <atomic>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace fidelis {

using MetricLabels = std::vector<std::pair<std::string, std::string>>;

/// A counter or a gauge. Thread-safe.
class Metric {
 public:
  void add_value(double amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }
  void set_value(double value) { value_.store(value, std::memory_order_relaxed); }
  double get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<double> value_ = 0;
};

/// A latency histogram. Thread-safe.
struct Histogram {
  static constexpr std::array kBoundsSeconds = {0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1,
                                                0.25,  0.5,    1.0,   2.5,  10.0,  60.0};
  void record_seconds(double seconds);

  /// Not cumulative; the last element counts the values above every bound.
  std::array<Metric, kBoundsSeconds.size() + 1> bucket_counts;
  Metric sum_seconds;
};

/// These return the process-wide metric with this name and these labels, and create it on first
/// use. They take a lock, so a hot path keeps the reference, which stays valid.
Metric& get_counter(std::string_view name, std::string_view help, const MetricLabels& labels = {});
Metric& get_gauge(std::string_view name, std::string_view help, const MetricLabels& labels = {});
Histogram& get_histogram(std::string_view name, std::string_view help,
                         const MetricLabels& labels = {});

/// Returns all metrics in the Prometheus text exposition format.
std::string format_metrics();

}  // namespace fidelis

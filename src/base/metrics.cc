#include "base/metrics.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/fork_guard.h"

namespace fidelis {
namespace {

/// Series are keyed by their formatted labels.
struct Family {
  std::string help;
  std::string_view type;
  std::map<std::string, Metric> metrics;
  std::map<std::string, Histogram> histograms;
};

struct Registry {
  Mutex mutex;
  std::map<std::string, Family> families FIDELIS_GUARDED_BY(mutex);
};

Registry& get_registry() {
  // Never destroyed, because threads may update metrics while the process exits.
  static auto* const registry = new Registry;
  return *registry;
}

std::string format_labels(const MetricLabels& labels) {
  std::string text;
  for (const auto& [name, value] : labels) {
    text += fmt::format("{}{}=\"", text.empty() ? "" : ",", name);
    for (const char character : value) {
      if (character == '\\' || character == '"' || character == '\n') text += '\\';
      text += character == '\n' ? 'n' : character;
    }
    text += '"';
  }
  return text;
}

template <typename Series>
Series& get_series(std::map<std::string, Series> Family::* member, std::string_view type,
                   std::string_view name, std::string_view help, const MetricLabels& labels) {
  Registry& registry = get_registry();
  const ProcessLock lock(registry.mutex);
  Family& family = registry.families[std::string(name)];
  family.help = help;
  family.type = type;
  return (family.*member)[format_labels(labels)];
}

std::string format_sample(const std::string& name, const std::string& labels, double value) {
  return labels.empty() ? fmt::format("{} {}\n", name, value)
                        : fmt::format("{}{{{}}} {}\n", name, labels, value);
}

std::string format_histogram(const std::string& name, const std::string& labels,
                             const Histogram& histogram) {
  std::string text;
  double count = 0;
  for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    count += histogram.bucket_counts[index].get_value();
    const std::string bound = index < Histogram::kBoundsSeconds.size()
                                  ? fmt::to_string(Histogram::kBoundsSeconds[index])
                                  : "+Inf";
    text += format_sample(name + "_bucket",
                          fmt::format("{}{}le=\"{}\"", labels, labels.empty() ? "" : ",", bound),
                          count);
  }
  return text + format_sample(name + "_sum", labels, histogram.sum_seconds.get_value()) +
         format_sample(name + "_count", labels, count);
}

}  // namespace

void Histogram::record_seconds(double seconds) {
  bucket_counts[std::ranges::lower_bound(kBoundsSeconds, seconds) - kBoundsSeconds.begin()]
      .add_value();
  sum_seconds.add_value(seconds);
}

Metric& get_counter(std::string_view name, std::string_view help, const MetricLabels& labels) {
  return get_series(&Family::metrics, "counter", name, help, labels);
}

Metric& get_gauge(std::string_view name, std::string_view help, const MetricLabels& labels) {
  return get_series(&Family::metrics, "gauge", name, help, labels);
}

Histogram& get_histogram(std::string_view name, std::string_view help, const MetricLabels& labels) {
  return get_series(&Family::histograms, "histogram", name, help, labels);
}

std::string format_metrics() {
  Registry& registry = get_registry();
  const ProcessLock lock(registry.mutex);
  std::string text;
  for (const auto& [name, family] : registry.families) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, family.help, family.type);
    for (const auto& [labels, metric] : family.metrics) {
      text += format_sample(name, labels, metric.get_value());
    }
    for (const auto& [labels, histogram] : family.histograms) {
      text += format_histogram(name, labels, histogram);
    }
  }
  return text;
}

}  // namespace fidelis

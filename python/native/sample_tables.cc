#include <nanobind/ndarray.h>
#include <nanobind/stl/optional.h>

#include <cmath>

#include "blocking_call.h"
#include "connection.h"
#include "conversion.h"
#include "query.h"
#include "query/output/samples/sample_counts.h"
#include "query/output/samples/score.h"
#include "string_caster.h"

namespace fidelis::python {
namespace {

/// Collects the (name, dimensions, NumPy array) of each column of a table with a row per sample.
class SampleColumns {
 public:
  explicit SampleColumns(const SampleSumTable& table) : table_(table) {
    ByteColumn names;
    for (size_t index = 0; index < table.get_sample_count(); ++index)
      names.append_value(view_as_bytes(table.get_name(index)));
    add_array("SAMPLE", convert_array(make_string_array("SAMPLE", kDimension, std::move(names))));
  }

  /// `get_value` takes the index of a sample.
  void add_column(const char* name, const auto& get_value) {
    using Value = decltype(get_value(size_t{0}));
    std::vector<Value> values(table_.get_sample_count());
    for (size_t index = 0; index < values.size(); ++index) values[index] = get_value(index);
    const nanobind::ndarray<nanobind::numpy, Value> array(values.data(), {values.size()});
    add_array(name, nanobind::cast(array, nanobind::rv_policy::copy));
  }

  /// Returns the columns and the shard, after the table's warning.
  nanobind::tuple finish_columns() const {
    if (table_.stats.has_undeclared_cells &&
        PyErr_WarnEx(PyExc_UserWarning, kUndeclaredSampleWarning, /*stack_level=*/2) != 0) {
      throw nanobind::python_error();
    }
    return nanobind::make_tuple(columns_, table_.shard);
  }

 private:
  static constexpr const char* kDimension = "samples";

  void add_array(const char* name, const nanobind::object& array) {
    columns_.append(nanobind::make_tuple(name, convert_texts(std::array{kDimension}), array));
  }

  const SampleSumTable& table_;
  nanobind::list columns_;
};

nanobind::tuple run_sample_count(const Connection& connection, const Selection& selection,
                                 const MatrixOptions& matrix, const ExecutionOptions& execution) {
  const SampleSumTable table =
      call_cancellable([=](const std::stop_token& stop_token) -> Result<SampleSumTable> {
        return execution.start_query(*connection.session, selection, [&](ScanRequest request) {
          return sum_samples(*connection.scan_client, std::move(request),
                             {.matrix = matrix, .stop_token = stop_token});
        });
      });
  SampleColumns columns(table);
  for (size_t column = 0; column < kSampleCountNames.size(); ++column) {
    columns.add_column(kSampleCountNames[column],
                       [&](size_t index) { return get_sample_counts(table, index)[column]; });
  }
  columns.add_column("MEAN_DP",
                     [&](size_t index) { return compute_mean_depth(table, index).value_or(NAN); });
  return columns.finish_columns();
}

nanobind::tuple run_score(const Connection& connection, const Selection& selection,
                          const MatrixOptions& matrix, const ExecutionOptions& execution) {
  const ScoreTable table =
      call_cancellable([=](const std::stop_token& stop_token) -> Result<ScoreTable> {
        return compute_scores(
            *connection.scan_client, selection,
            [&](ScanRequest& request) { return execution.apply_options(request); },
            {.matrix = matrix, .stop_token = stop_token});
      });
  SampleColumns columns(table.sums);
  columns.add_column("ALLELE_CT", [&](size_t index) { return table.get_allele_count(index); });
  columns.add_column("SCORE_SUM", [&](size_t index) { return table.compute_score(index); });
  return nanobind::make_tuple(columns.finish_columns(),
                              convert_text(format_score_stats_json(table)));
}

}  // namespace

void bind_sample_tables(nanobind::module_& module) {
  using nanobind::arg;
  module.def("count_samples", run_sample_count, arg(), arg(), arg(), arg());
  module.def("compute_scores", run_score, arg(), arg(), arg(), arg());
}

}  // namespace fidelis::python

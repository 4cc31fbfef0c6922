#include "query/output/count/count.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/vector.h>

#include <cmath>

#include "blocking_call.h"
#include "connection.h"
#include "conversion.h"
#include "query.h"
#include "query/output/arrays/result_size_check.h"
#include "query/selection/selection.h"
#include "string_caster.h"
#include "table_stream.h"

namespace fidelis::python {
namespace {

/// Collects alleles as the columns of `fidelis count`.
class CountTable {
 public:
  explicit CountTable(bool has_groups) : has_groups_(has_groups) {}

  void add_allele(const AlleleCount& count) {
    const NormalizedAllele& allele = count.allele;
    const AlleleTally& tally = count.tally;
    column_index_ = 0;
    add_text("CHROM", count.contig);
    add_integer("POS", allele.position + 1);
    add_text("REF", allele.reference);
    add_text("ALT", allele.alternate);
    add_integer("AC", tally.copy_count);
    add_integer("AN", count.called_allele_count);
    append_fixed(get_next_column("AF", ElementType::kFloat).bytes,
                 static_cast<float>(count.compute_frequency().value_or(NAN)));
    add_integer("N_HET", tally.heterozygous_count);
    add_integer("N_HOM", tally.homozygous_count);
    add_integer("N_HEMI", tally.hemizygous_count);
    add_integer("N_NONCARRIER", count.non_carrier_count);
    add_integer("N_MISSING", count.missing_count);
    add_integer("N_UNLISTED", count.unlisted_count);
    add_integer("END", allele.end);
    add_integer("N_DERIVED", count.absent_samples.derived_count);
    add_integer("N_ASSUMED", count.absent_samples.assumed_count);
    if (has_groups_) add_text("GROUP", count.group);
    for (const std::string_view name : count.carriers) carriers_.append_value(view_as_bytes(name));
    ++row_count_;
  }

  /// Returns about what the table takes as Python objects.
  uint64_t estimate_converted_bytes() const {
    constexpr uint64_t kStringObjectBytes = 64;
    const auto estimate_column = [](const ByteColumn& values) {
      return values.bytes.size() + kStringObjectBytes * values.offsets.size();
    };
    uint64_t size_bytes = estimate_column(carriers_);
    for (const Column& column : columns_) size_bytes += estimate_column(column.values);
    return size_bytes;
  }

  /// CARRIERS, the last array, is the concatenation of all alleles' carriers.
  ArraySet take_arrays() {
    const size_t row_count = row_count_;
    // An empty table has its columns too.
    if (row_count == 0) add_allele({});
    ArraySet arrays;
    for (Column& column : columns_) {
      if (row_count == 0) column.values = {};
      Array array = column.type == ElementType::kString
                        ? make_string_array(column.name, "alleles", std::move(column.values))
                        : Array{.name = column.name,
                                .type = column.type,
                                .dimensions = {"alleles"},
                                .data = Buffer::copy_from(column.values.bytes)};
      array.shape = {row_count};
      arrays.push_back(std::move(array));
    }
    arrays.push_back(make_string_array("CARRIERS", "carriers", std::move(carriers_)));
    return arrays;
  }

 private:
  struct Column {
    const char* name;
    ElementType type;
    /// Numbers use only its bytes.
    ByteColumn values;
  };

  ByteColumn& get_next_column(const char* name, ElementType type) {
    if (column_index_ == columns_.size()) columns_.push_back({name, type});
    return columns_[column_index_++].values;
  }
  void add_text(const char* name, std::string_view text) {
    get_next_column(name, ElementType::kString).append_value(view_as_bytes(text));
  }
  void add_integer(const char* name, int64_t value) {
    append_fixed(get_next_column(name, ElementType::kInt64).bytes, value);
  }

  const bool has_groups_;
  std::vector<Column> columns_;
  size_t column_index_ = 0;
  size_t row_count_ = 0;
  ByteColumn carriers_;
};

struct CountResult {
  ArraySet arrays;
  CountStats stats;
  std::optional<Shard> shard;
};

Result<CountScan> open_count_scan(const Connection& connection, const Selection& selection,
                                  const CountOptions& options, const ExecutionOptions& execution) {
  Session& session = *connection.session;
  return execution.start_query(session, selection, [&](ScanRequest request) -> Result<CountScan> {
    FIDELIS_TRY(select_grouped_samples(session, selection, options.groups.get(), request));
    return CountScan::open_scan(*connection.scan_client, std::move(request), options);
  });
}

Result<CountResult> collect_counts(const Connection& connection, const Selection& selection,
                                   const CountOptions& options, const ExecutionOptions& execution,
                                   const std::stop_token& stop_token) {
  CountScan scan = FIDELIS_TRY(open_count_scan(connection, selection, options, execution));
  scan.set_stop_token(stop_token);
  CountTable table(options.groups != nullptr);
  ResultSizeCheck size_check;
  const auto add_alleles = [&](std::span<const AlleleCount> counts) -> Status {
    for (const AlleleCount& count : counts) {
      table.add_allele(count);
      FIDELIS_TRY(size_check.check_size(table.estimate_converted_bytes()));
    }
    return {};
  };
  const CountStats stats =
      FIDELIS_TRY(scan.run_scan(add_alleles, size_check.make_progress_callback()));
  return CountResult{table.take_arrays(), stats, scan.get_plan().shard};
}

struct RunningCount {
  Connection connection;
  CountScan scan;
};

/// The first block has no row.
TableStream stream_counts(const Connection& connection, const Selection& selection,
                          const CountOptions& options, const ExecutionOptions& execution) {
  const auto query = call_blocking([=]() -> Result<std::shared_ptr<RunningCount>> {
    CountScan scan = FIDELIS_TRY(open_count_scan(connection, selection, options, execution));
    return std::make_shared<RunningCount>(connection, std::move(scan));
  });
  const auto stats = std::make_shared<CountStats>();
  const auto produce_blocks = [query, stats, has_groups = options.groups != nullptr](
                                  const BlockStream::Consumer& add_block,
                                  const std::stop_token& stop_token) -> Status {
    query->scan.set_stop_token(stop_token);
    FIDELIS_TRY(add_block(CountTable(has_groups).take_arrays()));
    const auto add_alleles = [&](std::span<const AlleleCount> counts) {
      CountTable table(has_groups);
      for (const AlleleCount& count : counts) table.add_allele(count);
      return counts.empty() ? Status() : add_block(table.take_arrays());
    };
    *stats = FIDELIS_TRY(query->scan.run_scan(add_alleles));
    return {};
  };
  return {bind_to_process(std::make_shared<BlockStream>(produce_blocks)),
          stats,
          {},
          query->scan.get_plan().shard};
}

SampleList load_group_table(const Connection& connection, const std::string& path,
                            const std::string& freeze_name, const std::string& group_column) {
  return call_blocking([=] {
    return load_sample_table(*connection.session, path, SampleColumns::kNameAndGroup, freeze_name,
                             group_column);
  });
}

nanobind::tuple run_count(const Connection& connection, const Selection& selection,
                          const CountOptions& options, const ExecutionOptions& execution) {
  const CountResult result = call_cancellable([=](const std::stop_token& stop_token) {
    return collect_counts(connection, selection, options, execution, stop_token);
  });
  if (result.stats.has_undeclared_cells &&
      PyErr_WarnEx(PyExc_UserWarning, kUndeclaredBatchWarning, /*stack_level=*/2) != 0) {
    throw nanobind::python_error();
  }
  return nanobind::make_tuple(convert_arrays(result.arrays), result.shard);
}

}  // namespace

void bind_count(nanobind::module_& module) {
  using nanobind::arg;
  nanobind::class_<SampleList>(module, "GroupTable")
      .def(nanobind::init<std::vector<std::string>, std::vector<std::string>>());
  nanobind::class_<CountOptions>(module, "CountOptions")
      .def(nanobind::init<bool, bool, MatrixOptions, std::shared_ptr<const SampleList>>(),
           arg("lists_carriers"), arg("is_non_reference_only"), arg("matrix"),
           arg("groups").none());
  module.def("load_group_table", load_group_table);
  module.def("count_alleles", run_count, arg(), arg(), arg(), arg());
  module.def("stream_counts", stream_counts, arg(), arg(), arg(), arg());
}

}  // namespace fidelis::python

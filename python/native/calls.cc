#include <nanobind/stl/optional.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include "arrow_columns.h"
#include "blocking_call.h"
#include "connection.h"
#include "query.h"
#include "string_caster.h"
#include "table_stream.h"

namespace fidelis::python {
namespace {

struct RunningCalls {
  Connection connection;
  CallScan scan;
};

Result<TableStream> start_calls(const Connection& connection, const Selection& selection,
                                const CallScanOptions& options, const ExecutionOptions& execution) {
  CallScan scan =
      FIDELIS_TRY(execution.start_query(*connection.session, selection, [&](ScanRequest request) {
        return CallScan::open_scan(*connection.scan_client, std::move(request), options);
      }));
  const std::optional<Shard> shard = scan.get_plan().shard;
  const auto query = std::make_shared<RunningCalls>(connection, std::move(scan));
  const auto stats = std::make_shared<CountStats>();
  const auto produce_blocks = [query, stats](const BlockStream::Consumer& add_block,
                                             const std::stop_token& stop_token) -> Status {
    query->scan.set_stop_token(stop_token);
    const auto convert_block = [&](std::span<const CallRun> runs) -> Result<Scan::ConsumeFunction> {
      ArraySet buffers = FIDELIS_TRY(make_arrow_buffers(query->scan.get_columns(), runs));
      return Scan::ConsumeFunction(
          [&, buffers = std::move(buffers)] { return add_block(buffers); });
    };
    *stats = FIDELIS_TRY(query->scan.run_scan(convert_block)).counts;
    return {};
  };
  TableStream stream{.stats = stats, .shard = shard};
  for (const CallColumn& column : query->scan.get_columns()) {
    if (column.type == ValueType::kChar) {
      stream.fields.emplace_back(column.name, "string", false);
    } else {
      stream.fields.emplace_back(
          column.name, column.type == ValueType::kFloat ? "float32" : "int32", column.is_vector);
    }
  }
  stream.blocks = bind_to_process(std::make_shared<BlockStream>(produce_blocks));
  return stream;
}

TableStream stream_calls(const Connection& connection, const Selection& selection,
                         const std::optional<std::vector<std::string>>& field_names,
                         const MatrixOptions& matrix, const ExecutionOptions& execution) {
  return call_blocking(
      [=] { return start_calls(connection, selection, {field_names, matrix}, execution); });
}

}  // namespace

void bind_calls(nanobind::module_& module) {
  using nanobind::arg;
  nanobind::class_<TableStream>(module, "TableStream")
      .def_ro("blocks", &TableStream::blocks)
      .def_ro("fields", &TableStream::fields)
      .def_ro("shard", &TableStream::shard)
      .def("list_warnings", [](const TableStream& stream) {
        std::vector<std::string> warnings;
        if (stream.stats->has_undeclared_cells) warnings.emplace_back(kUndeclaredBatchWarning);
        return warnings;
      });
  module.def("stream_calls", stream_calls, arg(), arg(), arg().none(), arg(), arg());
}

}  // namespace fidelis::python

#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/vector.h>

#include "block_stream.h"
#include "blocking_call.h"
#include "connection.h"
#include "conversion.h"
#include "matrix/frequency_filter.h"
#include "query.h"
#include "query/output/arrays/array_layout.h"
#include "query/output/query_estimate.h"
#include "query/output/view/pgen_output.h"
#include "query/output/view/stats_json.h"
#include "string_caster.h"

namespace fidelis::python {
namespace {

namespace nb = nanobind;

/// An opened query, which runs once.
struct Cursor {
  /// The pointer also owns the scan's client.
  std::shared_ptr<const View> view;
  std::shared_ptr<ThreadPool> pool;
  pid_t process_id = getpid();
};

Cursor open_cursor(const Connection& connection, const Query& query) {
  return call_blocking([=]() -> Result<Cursor> {
    View view = FIDELIS_TRY(query.start_query(*connection.session, [&](ScanRequest request) {
      return open_view(*connection.scan_client, std::move(request), query.options);
    }));
    const auto owner = std::make_shared<std::pair<Connection, View>>(connection, std::move(view));
    return Cursor{{bind_to_process(owner), &owner->second}, connection.pool};
  });
}

std::string estimate_query(const Connection& connection, const Query& query,
                           const std::string& path) {
  return call_blocking([=]() -> Result<std::string> {
    const OutputFormat format = FIDELIS_TRY(choose_output_format("", path));
    return format_estimate_json(
        FIDELIS_TRY(query.start_query(*connection.session, [&](ScanRequest request) {
          return estimate_view(*connection.scan_client, std::move(request), query.options, format);
        })));
  });
}

nb::list read_all_rows(const Cursor& cursor) {
  return defer_arrays(call_cancellable([=](const std::stop_token& stop_token) {
    cursor.view->scan->set_stop_token(stop_token);
    return read_arrays(*cursor.view, *cursor.pool);
  }));
}

void configure_export(Query& query, const std::string& path, const std::string& output_type,
                      const std::optional<std::string>& half_call, const std::string& command,
                      const std::string& version) {
  const OutputFormat format = take_value(choose_output_format(output_type, path));
  ViewOptions& options = query.options;
  options.field_names = take_value(choose_output_fields(format, options.field_names));
  options.returns_arrays = false;
  options.writes_pgen = query.selection.loads_pedigrees = format.is_pgen;
  if (format.is_pgen) query.selection.contig_order = list_chromosome_names();
  options.command = command;
  options.version = version;
  options.compresses_records = format.compression_level.has_value();
  options.half_call_mode = take_value(pgen::parse_half_call_mode(half_call));
}

void write_file(const Cursor& cursor, const std::string& path, const std::string& output_type,
                bool allows_ploidy_conflicts, const std::string& index_type) {
  std::optional<IndexFormat> index_format;
  if (!index_type.empty()) index_format = take_value(parse_index_format(index_type));
  const OutputFormat format = take_value(choose_output_format(output_type, path));
  std::error_code error;
  // A writer that outlived the call would damage the next export to the same file. The writer of a
  // pipe may be blocked for good.
  const bool is_stream = path == "-" || std::filesystem::is_other(path, error);
  call_cancellable(
      [=](const std::stop_token& stop_token) {
        cursor.view->scan->set_stop_token(stop_token);
        return write_view(*cursor.view, {.path = path,
                                         .format = format,
                                         .index_format = index_format,
                                         .allows_ploidy_conflicts = allows_ploidy_conflicts,
                                         .stop_token = stop_token});
      },
      is_stream ? std::optional(kStopTimeout) : std::nullopt);
}

std::optional<ArraySet> take_block(BlockStream& stream) {
  wait_interruptibly([&](Duration timeout) { return stream.wait_for_block(timeout); });
  return take_value(stream.take_block());
}

nb::object read_next_block(BlockStream& stream) {
  const std::optional<ArraySet> arrays = take_block(stream);
  if (!arrays) return nb::none();
  return convert_arrays(*arrays);
}

/// Returns a key that is equal for blocks with the same names and dimensions, and the arrays.
nb::object read_deferred_block(BlockStream& stream) {
  std::optional<ArraySet> arrays = take_block(stream);
  if (!arrays) return nb::none();
  std::string layout;
  for (const Array& array : *arrays) {
    layout.append(array.name).push_back('\0');
    for (const std::string& dimension : array.dimensions) layout.append(dimension).push_back('\n');
  }
  nb::list list;
  for (Array& array : *arrays) list.append(nb::cast(std::move(array)));
  return nb::make_tuple(nb::bytes(layout.data(), layout.size()), list);
}

void bind_parameters(nb::module_& module) {
  nb::class_<Selection>(module, "Selection")
      .def(nb::init<>())
      .def_rw("regions", &Selection::regions)
      .def_rw("regions_file", &Selection::regions_file)
      .def_rw("regions_format", &Selection::regions_format)
      .def_rw("gene_names", &Selection::gene_names)
      .def_rw("sample_names", &Selection::sample_names)
      .def_rw("samples_file", &Selection::samples_file)
      .def_rw("excludes_samples", &Selection::excludes_samples)
      .def_rw("ignores_unknown_samples", &Selection::ignores_unknown_samples)
      .def_rw("batch_names", &Selection::batch_names)
      .def_rw("freeze_name", &Selection::freeze_name)
      .def_rw("variant_names", &Selection::variant_names)
      .def_rw("variants_file", &Selection::variants_file)
      .def_rw("variants_frame", &Selection::variants_frame)
      .def_rw("ignores_unknown_variants", &Selection::ignores_unknown_variants)
      .def_rw("includes_all_sites", &Selection::includes_all_sites)
      .def_rw("shard", &Selection::shard);
  nb::class_<Shard>(module, "Shard").def_ro("digest", &Shard::digest);
  nb::class_<MatrixOptions>(module, "MatrixOptions")
      .def(
          "__init__",
          [](MatrixOptions* options, const std::optional<std::string>& unlisted,
             const std::optional<std::vector<std::string>>& filter_names,
             std::optional<uint32_t> min_quality, std::optional<uint32_t> min_depth,
             const std::optional<std::string>& absent_mask_field,
             const std::map<std::string, std::string>& frequency_bounds) {
            FrequencyFilter filter;
            for (const auto& [name, text] : frequency_bounds) {
              const Status status = set_frequency_bound(name, text, filter);
              if (!status) raise_error(status.get_error());
            }
            new (options) MatrixOptions{
                take_value(parse_unlisted(unlisted)),
                filter_names,
                {min_quality, min_depth, take_value(parse_absent_mask_field(absent_mask_field))},
                filter};
          },
          nb::arg("unlisted").none(), nb::arg("filter_names").none(), nb::arg("min_quality").none(),
          nb::arg("min_depth").none(), nb::arg("absent_mask_field").none(),
          nb::arg("frequency_bounds"));
  nb::enum_<RowForm>(module, "RowForm")
      .value("STORED", RowForm::kStored)
      .value("MERGED", RowForm::kMerged)
      .value("SPLIT", RowForm::kSplit);
  nb::class_<ViewOptions>(module, "ViewOptions")
      .def(nb::init<std::optional<std::vector<std::string>>, bool, bool, RowForm, MatrixOptions>(),
           nb::arg("field_names"), nb::arg("includes_info"), nb::arg("is_non_reference_only"),
           nb::arg("row_form"), nb::arg("matrix"))
      .def_rw("info_key_names", &ViewOptions::info_key_names)
      .def_rw("id_format", &ViewOptions::id_format)
      .def_rw("returns_arrays", &ViewOptions::returns_arrays);
  nb::class_<ExecutionOptions>(module, "ExecutionOptions")
      .def(nb::init<std::string, std::optional<size_t>>(), nb::arg("layout"),
           nb::arg("memory_limit_bytes"));
  nb::class_<Query>(module, "Query")
      .def(nb::init<Selection, ViewOptions, ExecutionOptions>(), nb::arg("selection"),
           nb::arg("options"), nb::arg("execution"))
      .def("configure_export", configure_export, nb::arg("path"), nb::arg("output_type"),
           nb::arg("half_call").none(), nb::arg("command"), nb::arg("version"));
}

}  // namespace

void bind_queries(nb::module_& module) {
  bind_parameters(module);
  nb::class_<Array>(module, "DeferredArray")
      .def("get_name", [](const Array& array) { return convert_text(array.name); })
      .def("get_dimensions", [](const Array& array) { return convert_texts(array.dimensions); })
      .def("convert_array", convert_array);
  nb::class_<BlockStream>(module, "BlockStream")
      .def("read_next_block", read_next_block)
      .def("read_deferred_block", read_deferred_block);
  nb::class_<Cursor>(module, "Cursor")
      .def("read_header_arrays",
           [](const Cursor& cursor) {
             return convert_arrays(make_header_arrays(ArraySchema(cursor.view->plan)));
           })
      .def("read_all_rows", read_all_rows)
      .def("start_stream",
           [](const Cursor& cursor) {
             if (const Status status = check_query_process(cursor.process_id); !status) {
               raise_error(status.get_error());
             }
             return bind_to_process(std::make_shared<BlockStream>(
                 [view = cursor.view](const BlockStream::Consumer& consume,
                                      const std::stop_token& stop_token) {
                   view->scan->set_stop_token(stop_token);
                   return scan_arrays(*view, consume);
                 }));
           })
      .def("write_file", write_file)
      .def("get_shard", [](const Cursor& cursor) { return cursor.view->plan.matrix->shard; })
      .def("list_warnings", [](const Cursor& cursor) { return cursor.view->list_warnings(); })
      .def("format_stats",
           [](const Cursor& cursor) { return format_stats_json(cursor.view->scan->get_stats()); });
  module.attr("UNDECLARED_BATCH_WARNING") = kUndeclaredBatchWarning;
  module.def("estimate_query", estimate_query);
  module.def("open_cursor", open_cursor);
  module.def("split_name_list", [](const std::string& text) { return split_name_list(text); });
}

}  // namespace fidelis::python

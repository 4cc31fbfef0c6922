#include "query/output/arrays/batch_scan.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/vector.h>

#include "block_stream.h"
#include "blocking_call.h"
#include "connection.h"
#include "conversion.h"
#include "query.h"
#include "query/output/arrays/array_layout.h"
#include "string_caster.h"

namespace fidelis::python {
namespace {

namespace nb = nanobind;

using BatchStream = BasicBlockStream<BatchArrays>;

/// An opened Client.scan_batches(), which runs once.
struct BatchCursor {
  BatchCursor(const Connection& connection, const Query& query)
      : scan(call_blocking([=]() -> Result<std::shared_ptr<const BatchScan>> {
          BatchScan opened =
              FIDELIS_TRY(query.start_query(*connection.session, [&](ScanRequest request) {
                return open_batch_scan(*connection.scan_client, std::move(request), query.options);
              }));
          const auto owner =
              std::make_shared<std::pair<Connection, BatchScan>>(connection, std::move(opened));
          return std::shared_ptr<const BatchScan>(bind_to_process(owner), &owner->second);
        })) {}

  /// The pointer also owns the scan's client.
  std::shared_ptr<const BatchScan> scan;
  pid_t process_id = getpid();
};

bool is_contig_array(const Array& array) { return array.dimensions[0] == "contigs"; }

nb::list read_contig_arrays(const BatchCursor& cursor) {
  ArraySet arrays = make_header_arrays(ArraySchema(cursor.scan->view.plan));
  std::erase_if(arrays, std::not_fn(is_contig_array));
  return convert_arrays(arrays);
}

nb::tuple read_batch_header(const BatchCursor& cursor, size_t batch_index) {
  ArraySet arrays = make_header_arrays(cursor.scan->schemas.at(batch_index)->site_schema);
  std::erase_if(arrays, is_contig_array);
  const ScanBatch& batch = cursor.scan->view.scan->get_snapshot().batches[batch_index];
  return nb::make_tuple(convert_text(batch.manifest->batch_name()), convert_arrays(arrays));
}

std::shared_ptr<BatchStream> start_stream(const BatchCursor& cursor) {
  if (const Status status = check_query_process(cursor.process_id); !status)
    raise_error(status.get_error());
  return bind_to_process(
      std::make_shared<BatchStream>([scan = cursor.scan](const BatchStream::Consumer& consume,
                                                         const std::stop_token& stop_token) {
        scan->view.scan->set_stop_token(stop_token);
        return scan_batch_arrays(*scan, consume);
      }));
}

nb::tuple convert_ragged_array(const RaggedArray& array) {
  nb::list buffers;
  for (const Buffer& buffer : array.buffers)
    buffers.append(convert_array({.shape = {buffer.size()}, .data = buffer}));
  const Array layouts{
      .type = ElementType::kInt64,
      .shape = {array.rows.size(), sizeof(RowLayout) / sizeof(int64_t)},
      .data = Buffer::copy_from({reinterpret_cast<const uint8_t*>(array.rows.data()),
                                 array.rows.size() * sizeof(RowLayout)})};
  return nb::make_tuple(convert_text(array.name), array.is_scalar, buffers, convert_array(layouts));
}

nb::object read_batch_rows(BatchStream& stream) {
  wait_interruptibly([&](Duration timeout) { return stream.wait_for_block(timeout); });
  std::optional<BatchArrays> arrays = take_value(stream.take_block());
  if (!arrays) return nb::none();
  nb::list sites;
  for (Array& array : arrays->sites) {
    const nb::object name = convert_text(array.name);
    sites.append(nb::make_tuple(name, nb::cast(std::move(array))));
  }
  nb::list fields;
  for (const RaggedArray& array : arrays->fields) fields.append(convert_ragged_array(array));
  return nb::make_tuple(arrays->batch_index, sites, fields);
}

}  // namespace

void bind_batch_scan(nb::module_& module) {
  nb::class_<BatchStream>(module, "BatchStream").def("read_batch_rows", read_batch_rows);
  nb::class_<BatchCursor>(module, "BatchCursor")
      .def(nb::init<const Connection&, const Query&>())
      .def("read_contig_arrays", read_contig_arrays)
      .def("read_batch_header", read_batch_header)
      .def("start_stream", start_stream)
      .def("get_shard",
           [](const BatchCursor& cursor) { return cursor.scan->view.plan.matrix->shard; })
      .def("list_warnings",
           [](const BatchCursor& cursor) { return cursor.scan->view.list_warnings(); });
}

}  // namespace fidelis::python

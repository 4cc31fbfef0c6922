#include "conversion.h"

#include <nanobind/ndarray.h>
#include <nanobind/stl/vector.h>

#include <algorithm>

#include "string_caster.h"

namespace fidelis::python {
namespace {

namespace nb = nanobind;

nb::object convert_numbers(const Array& array, const std::vector<size_t>& shape) {
  static const nb::dlpack::dtype kTypes[] = {nb::dtype<bool>(),    nb::dtype<int8_t>(),
                                             nb::dtype<int16_t>(), nb::dtype<int32_t>(),
                                             nb::dtype<int64_t>(), nb::dtype<float>()};
  const nb::capsule owner(new Buffer(array.data),
                          [](void* buffer) noexcept { delete static_cast<Buffer*>(buffer); });
  const nb::object values =
      nb::ndarray<nb::numpy>(array.data.data(), shape.size(), shape.data(), owner, nullptr,
                             kTypes[static_cast<uint8_t>(array.type)])
          .cast();
  // The buffer protocol makes it numpy.longlong, which Zarr does not take for numpy.int64.
  return array.type == ElementType::kInt64 ? values.attr("view")("int64") : values;
}

/// Sets each of `objects` to the shared string of its element; to None for kListedString.
void store_short_strings(ByteSpan elements, std::span<PyObject*> objects) {
  // Never released: a destructor would run after the interpreter has ended.
  static const auto kObjects = [] {
    std::array<PyObject*, kListedString + 1> table{};
    for (size_t element = 0; element < kListedString; ++element) {
      table[element] =
          convert_text(std::string(element != 0, static_cast<char>(element))).release().ptr();
    }
    table.back() = Py_None;
    return table;
  }();
  for (size_t index = 0; index < objects.size(); ++index) {
    Py_SETREF(objects[index], Py_NewRef(kObjects[elements[index]]));
  }
}

nb::object convert_strings(const Array& array, const std::vector<size_t>& shape) {
  nb::object result = nb::module_::import_("numpy").attr("empty")(shape, "O");
  Py_buffer view;
  if (PyObject_GetBuffer(result.ptr(), &view, PyBUF_WRITABLE | PyBUF_FORMAT) != 0) {
    throw nb::python_error();
  }
  const std::span objects(static_cast<PyObject**>(view.buf), view.len / view.itemsize);
  PyBuffer_Release(&view);
  const ByteSpan elements = array.data.get_span().first(objects.size());
  store_short_strings(elements, objects);
  auto listed = elements.begin();
  for (const ByteColumn& part : array.strings) {
    for (size_t index = 0; index + 1 < part.offsets.size(); ++index, ++listed) {
      listed = std::find(listed, elements.end(), kListedString);
      FIDELIS_CHECK(listed != elements.end());
      Py_SETREF(objects[listed - elements.begin()],
                convert_text(view_as_text(part.get_value(index))).release().ptr());
    }
  }
  return result;
}

}  // namespace

nb::object convert_text(std::string_view text) {
  PyObject* const object =
      PyUnicode_DecodeUTF8(text.data(), static_cast<Py_ssize_t>(text.size()), kTextErrorHandler);
  if (object == nullptr) throw nb::python_error();
  return nb::steal(object);
}

nb::object convert_array(const Array& array) {
  const std::vector<size_t> constant_shape = {1};
  const std::vector<size_t>& shape = array.is_constant ? constant_shape : array.shape;
  nb::object values = array.type == ElementType::kString ? convert_strings(array, shape)
                                                         : convert_numbers(array, shape);
  if (!array.is_constant) return values;
  return nb::module_::import_("numpy").attr("broadcast_to")(values, array.shape);
}

nb::list convert_arrays(const ArraySet& arrays) {
  nb::list list;
  for (const Array& array : arrays) {
    list.append(nb::make_tuple(convert_text(array.name), convert_texts(array.dimensions),
                               convert_array(array)));
  }
  return list;
}

nb::list defer_arrays(ArraySet arrays) {
  nb::list list;
  for (Array& array : arrays) {
    const nb::object name = convert_text(array.name);
    const nb::object dimensions = convert_texts(array.dimensions);
    list.append(nb::make_tuple(name, dimensions, nb::cast(std::move(array))));
  }
  return list;
}

}  // namespace fidelis::python

#include "conversion.h"

#include <nanobind/ndarray.h>
#include <nanobind/stl/vector.h>

#include <algorithm>

namespace fidelis::python {
namespace {

namespace nb = nanobind;

nb::object convert_numbers(const Array& array, const std::vector<size_t>& shape) {
  static const nb::dlpack::dtype kTypes[] = {nb::dtype<bool>(),    nb::dtype<int8_t>(),
                                             nb::dtype<int16_t>(), nb::dtype<int32_t>(),
                                             nb::dtype<int64_t>(), nb::dtype<float>()};
  const nb::capsule owner(new Buffer(array.data),
                          [](void* buffer) noexcept { delete static_cast<Buffer*>(buffer); });
  return nb::ndarray<nb::numpy>(array.data.data(), shape.size(), shape.data(), owner, nullptr,
                                kTypes[static_cast<uint8_t>(array.type)])
      .cast();
}

nb::object convert_strings(const nb::module_& numpy, const Array& array,
                           const std::vector<size_t>& shape) {
  nb::object result = numpy.attr("empty")(shape, "O");
  Py_buffer view;
  if (PyObject_GetBuffer(result.ptr(), &view, PyBUF_WRITABLE | PyBUF_FORMAT) != 0) {
    throw nb::python_error();
  }
  auto** element = static_cast<PyObject**>(view.buf);
  PyObject** const end = element + (view.len / view.itemsize);
  PyBuffer_Release(&view);
  // Most alleles and IDs have one character or none, and share one object per value.
  std::array<nb::object, 257> short_texts;
  for (const ByteColumn& part : array.strings) {
    for (size_t index = 0; index + 1 < part.offsets.size(); ++index, ++element) {
      const ByteSpan bytes = part.get_value(index);
      nb::object long_text;
      nb::object& text = bytes.size() > 1 ? long_text : short_texts[bytes.empty() ? 256 : bytes[0]];
      if (!text.is_valid()) text = convert_text(view_as_text(bytes));
      FIDELIS_CHECK(element != end);
      Py_XSETREF(*element, text.inc_ref().ptr());
    }
  }
  return result;
}

}  // namespace

nb::object convert_text(std::string_view text) {
  PyObject* const object =
      PyUnicode_DecodeUTF8(text.data(), static_cast<Py_ssize_t>(text.size()), "surrogateescape");
  if (object == nullptr) throw nb::python_error();
  return nb::steal(object);
}

nb::list convert_arrays(const ArraySet& arrays) {
  const nb::module_ numpy = nb::module_::import_("numpy");
  const std::vector<size_t> constant_shape = {1};
  nb::list list;
  for (const Array& array : arrays) {
    const std::vector<size_t>& shape = array.is_constant ? constant_shape : array.shape;
    nb::object values = array.type == ElementType::kString ? convert_strings(numpy, array, shape)
                                                           : convert_numbers(array, shape);
    if (array.is_constant) values = numpy.attr("broadcast_to")(values, array.shape);
    list.append(nb::make_tuple(convert_text(array.name), convert_texts(array.dimensions), values));
  }
  return list;
}

}  // namespace fidelis::python

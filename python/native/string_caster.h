#pragma once

#include <nanobind/nanobind.h>

#include <string>

namespace fidelis::python {

/// Bytes that are not UTF-8 become surrogates and back, as in os.fsdecode() and os.fsencode().
inline constexpr char kTextErrorHandler[] = "surrogateescape";

}  // namespace fidelis::python

/// Replaces <nanobind/stl/string.h>, which refuses the names and paths that are not UTF-8.
template <>
struct nanobind::detail::type_caster<std::string> {
  NB_TYPE_CASTER(std::string, const_name("str"))

  bool from_python(handle source, uint32_t /*flags*/, cleanup_list* /*cleanup*/) {
    const auto encoded = steal<bytes>(
        PyUnicode_AsEncodedString(source.ptr(), "utf-8", fidelis::python::kTextErrorHandler));
    if (!encoded.is_valid()) {
      PyErr_Clear();
      return false;
    }
    value.assign(encoded.c_str(), encoded.size());
    return true;
  }

  static handle from_cpp(const std::string& text, rv_policy /*policy*/,
                         cleanup_list* /*cleanup*/) noexcept {
    return PyUnicode_DecodeUTF8(text.data(), std::ssize(text), fidelis::python::kTextErrorHandler);
  }
};

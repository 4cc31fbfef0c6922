#pragma once

#include <nanobind/nanobind.h>

#include <string_view>

#include "query/output/arrays/array.h"

/// Python objects from library values. The caller holds the GIL.
namespace fidelis::python {

/// Bytes that are not UTF-8 become surrogates, as in os.fsdecode().
nanobind::object convert_text(std::string_view text);

template <typename Texts>
nanobind::list convert_texts(const Texts& texts) {
  nanobind::list list;
  for (const auto& text : texts) list.append(convert_text(text));
  return list;
}

/// Returns a NumPy array. A numeric one shares the storage.
nanobind::object convert_array(const Array& array);

/// Returns a list of (name, dimensions, NumPy array).
nanobind::list convert_arrays(const ArraySet& arrays);
/// As convert_arrays(), with a DeferredArray in place of each NumPy array. It does no work per row.
nanobind::list defer_arrays(ArraySet arrays);

}  // namespace fidelis::python

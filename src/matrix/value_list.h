#pragma once

#include <span>
#include <string>
#include <vector>

#include "matrix/field_cells.h"
#include "matrix/scratch_arena.h"

namespace fidelis {

/// The elements of one BCF vector, in a form that is the same for every integer width: the four
/// bytes of a number, or the text between two commas. A missing element is empty, and the vector
/// "." has no element. It is for rare cells, where convenience matters more than speed.
using ValueList = std::vector<std::string>;

ValueList read_value_list(const TypedValue& value);

/// Returns one cell per list. `type` is the one that the lists were read from.
FieldCells write_value_lists(std::span<const ValueList> lists, ValueType type, ScratchArena& arena);

/// These two convert an element of an integer or character `type`. The first returns nothing
/// unless it is a non-negative integer.
std::optional<uint32_t> parse_index(std::string_view element, ValueType type);
std::string format_index(uint32_t index, ValueType type);

}  // namespace fidelis

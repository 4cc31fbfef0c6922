"""The cells of one FORMAT key, with a type and a vector length for each record."""

from collections.abc import Iterator, Sequence
from typing import Any, NoReturn, overload

import numpy as np
from numpy.typing import NDArray

# The fields of RowLayout and the values of ElementType, in src/query/output/arrays/.
BUFFER_INDEX, OFFSET, ELEMENT_TYPE, VALUE_COUNT = range(4)
MISSING_VALUES: list[NDArray[Any]] = [
    np.array(True),
    *(np.array(-1, dtype) for dtype in (np.int8, np.int16, np.int32, np.int64)),
    np.array(0x7F800001, np.uint32).view(np.float32),
    np.array(b"."),
]
STRING_TYPE = len(MISSING_VALUES) - 1


class RaggedArray:
    """A sequence of NumPy arrays, one per record, each of shape (samples,) or (samples, values).

    An integer index returns a view of a row. A slice, an index array or a Boolean mask returns a
    RaggedArray of those rows, without copying cells.
    """

    __slots__ = ("_buffers", "_is_scalar", "_layouts", "sample_count")

    def __init__(
        self,
        buffers: list[NDArray[Any]],
        layouts: NDArray[np.int64],
        sample_count: int,
        is_scalar: bool,
    ) -> None:
        self._buffers = buffers
        self._layouts = layouts
        self._is_scalar = is_scalar
        self.sample_count = sample_count

    @property
    def is_present(self) -> NDArray[np.bool_]:
        """Whether each record has the key. The other rows are read-only missing values."""
        return self._layouts[:, VALUE_COUNT] > 0

    def __len__(self) -> int:
        return len(self._layouts)

    def __iter__(self) -> Iterator[NDArray[Any]]:
        return (self._view_row(*layout) for layout in self._layouts.tolist())

    @overload
    def __getitem__(self, index: int | np.integer[Any]) -> NDArray[Any]: ...
    @overload
    def __getitem__(self, index: slice | Sequence[int] | NDArray[Any]) -> "RaggedArray": ...
    def __getitem__(self, index: Any) -> "NDArray[Any] | RaggedArray":
        if isinstance(index, tuple) or (layouts := self._layouts[index]).ndim > 2:
            raise IndexError(f"index={index!r} has several dimensions; use array[row][sample]")
        if layouts.ndim == 1:
            return self._view_row(*layouts.tolist())
        return RaggedArray(self._buffers, layouts, self.sample_count, self._is_scalar)

    def group_rows(self) -> Iterator[tuple[NDArray[np.intp], NDArray[Any]]]:
        """Yields the ascending indexes and a stacked copy of the rows of each type and length.

        Each row is in one group, whose array has the shape (rows, samples[, values]).
        """
        layouts = self._layouts
        keys = layouts[:, VALUE_COUNT] * len(MISSING_VALUES) + layouts[:, ELEMENT_TYPE]
        for key in np.unique(keys):
            row_indexes = np.flatnonzero(keys == key)
            yield row_indexes, self._stack_rows(layouts[row_indexes])

    def __repr__(self) -> str:
        return f"RaggedArray(row_count={len(self)}, sample_count={self.sample_count})"

    def __array__(self, *_: object, **__: object) -> NoReturn:
        raise TypeError("the rows of a RaggedArray differ in shape; use a row or group_rows()")

    def __eq__(self, _: object) -> NoReturn:
        # The default would make `array == 1` a silent False.
        self.__array__()

    def __reduce__(self) -> tuple[Any, ...]:
        """Copies only the rows, since the buffers also hold other keys and records."""
        layouts = self._layouts.copy()
        buffers: list[NDArray[Any]] = []
        for row_indexes, values in self.group_rows():
            if layouts[row_indexes[0], VALUE_COUNT] > 0:
                layouts[row_indexes, BUFFER_INDEX] = len(buffers)
                layouts[row_indexes, OFFSET] = np.arange(len(values)) * values[0].nbytes
                buffers.append(values.reshape(-1).view(np.int8))
        return RaggedArray, (buffers, layouts, self.sample_count, self._is_scalar)

    def _view_row(
        self, buffer_index: int, offset: int, element_type: int, value_count: int
    ) -> NDArray[Any]:
        missing_value = MISSING_VALUES[element_type]
        is_string = element_type == STRING_TYPE
        shape: tuple[int, ...] = (self.sample_count,)
        if not (self._is_scalar or is_string):
            shape += (value_count or 1,)
        if value_count == 0:
            return np.broadcast_to(missing_value, shape)
        dtype = f"S{value_count}" if is_string else missing_value.dtype
        return np.ndarray(shape, dtype, self._buffers[buffer_index], offset)

    def _stack_rows(self, layouts: NDArray[np.int64]) -> NDArray[Any]:
        """`layouts` have one type and vector length."""
        row = self._view_row(*layouts[0].tolist())
        if layouts[0, VALUE_COUNT] == 0:
            return np.broadcast_to(row, (len(layouts), *row.shape))
        parts = []
        for part in np.split(layouts, np.flatnonzero(np.diff(layouts[:, BUFFER_INDEX])) + 1):
            buffer = self._buffers[part[0, BUFFER_INDEX]]
            # Element I is the row that would start at byte I.
            shape = (len(buffer) - row.nbytes + 1, *row.shape)
            windows: NDArray[Any] = np.ndarray(shape, row.dtype, buffer, 0, (1, *row.strides))
            parts.append(windows[part[:, OFFSET]])
        return parts[0] if len(parts) == 1 else np.concatenate(parts)

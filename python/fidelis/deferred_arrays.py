"""A dictionary that creates each NumPy array when it is first used."""

from collections.abc import Iterator
from typing import Any

from numpy.typing import NDArray

from fidelis._native import DeferredArray


class DeferredArrayDict(dict[str, NDArray[Any]]):
    """Replaces each DeferredArray that it stores before any method returns it.

    The `str` objects of IDs and alleles need the GIL, and would limit a scan that never uses them.
    """

    def __getitem__(self, name: str) -> NDArray[Any]:
        values: Any = super().__getitem__(name)
        if isinstance(values, DeferredArray):
            values = self[name] = values.convert_array()
        return values  # type: ignore[no-any-return]

    def __iter__(self) -> Iterator[str]:
        # With this method, dict(), copy(), `|` and `**` read the values through __getitem__().
        return super().__iter__()

    def _convert_arrays(self, *names: str) -> Any:
        """Converts the named arrays, or all of them, and returns the methods of `dict`."""
        for name in names or self:
            if name in self:
                self[name]
        return super()

    def __repr__(self) -> str:
        return str(self._convert_arrays().__repr__())

    def get(self, name: str, default: Any = None, /) -> Any:
        return self._convert_arrays(name).get(name, default)

    def setdefault(self, name: str, default: Any = None, /) -> Any:
        return self._convert_arrays(name).setdefault(name, default)

    def pop(self, name: str, /, *default: Any) -> Any:
        return self._convert_arrays(name).pop(name, *default)

    def popitem(self) -> Any:
        return self._convert_arrays().popitem()

    def items(self) -> Any:
        return self._convert_arrays().items()

    def values(self) -> Any:
        return self._convert_arrays().values()

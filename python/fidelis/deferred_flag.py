"""A Boolean attribute of a dataset that is computed when it is first used."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


class DeferredFlag:
    """Computes a Dask scalar once, on the scheduler of the first use."""

    def __init__(self, scalar: Any) -> None:
        self._value = scalar

    def __bool__(self) -> bool:
        self._value = value = bool(self._value)
        return value

    def __eq__(self, other: object) -> bool:
        return other is self or bool(self) == other

    def __hash__(self) -> int:
        return hash(bool(self))

    def __deepcopy__(self, _: object) -> "DeferredFlag":
        return self

    def __repr__(self) -> str:
        return repr(self._value) if isinstance(self._value, bool) else "<deferred>"


class DeferredFlagArray(np.ndarray[Any, Any]):
    """xarray accepts an array as an attribute, and to_zarr() stores its tolist()."""

    def tolist(self) -> Any:
        return bool(self)


def make_deferred_attribute(scalar: Any) -> NDArray[Any]:
    return np.array(DeferredFlag(scalar), object).view(DeferredFlagArray)

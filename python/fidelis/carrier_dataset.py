"""The xarray form of a count with carriers."""

from typing import Any

import numpy as np
import xarray


def format_carriers(names: Any) -> Any:
    """Returns an array of `names` as in `fidelis count --carriers`, and other values unchanged."""
    if not isinstance(names, np.ndarray):
        return names
    texts = (name.replace("%", "%25").replace(",", "%2C") for name in names)
    return ",".join("%2E" if text == "." else text for text in texts) or "."


class CarrierDataset(xarray.Dataset):  # type: ignore[no-untyped-call]
    """Saves CARRIERS as text, because Zarr has no type for arrays of different lengths."""

    __slots__ = ()

    def to_zarr(self, *args: Any, **kwargs: Any) -> Any:
        dataset = self.copy()
        for name, variable in dataset.variables.items():
            if variable.dtype != object or name in dataset.xindexes:
                continue
            if variable.size > 0 and variable.ndim > 0:
                variable.data = np.frompyfunc(format_carriers, 1, 1)(variable.data)
        return xarray.Dataset.to_zarr(dataset, *args, **kwargs)

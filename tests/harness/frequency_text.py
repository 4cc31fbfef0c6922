"""The text of a computed AF."""

import decimal
import struct


def format_frequency(frequency: float) -> str:
    """Rounds to a Float, and then to six digits with ties up, as htslib does."""
    (value,) = struct.unpack("f", struct.pack("f", frequency))
    return f"{float(decimal.Context(6, decimal.ROUND_HALF_UP).create_decimal(value)):g}"

"""The XXH3-128 of the stored formats."""

import ctypes
import struct


class Hash128(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


def compute_digest(content):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
    function.restype, function.argtypes = Hash128, [ctypes.c_char_p, ctypes.c_size_t]
    value = function(content, len(content))
    return struct.pack("<QQ", value.low, value.high)

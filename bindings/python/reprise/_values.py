"""Converts the values that a program passes to the runtime."""

import gc
import marshal
import os
import sys
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr

from ._reprise import Field, Future

PLAIN_TYPES = {type(None), bool, int, float, complex, str, bytes}
SEQUENCE_TYPES: dict[str, Any] = {"list": list, "tuple": tuple}
COLLECTION_ATTEMPT_COUNT = 20
# By ScalarType. The first stands for an element without a type.
SCALAR_DTYPES = [np.dtype(name) for name in "u1 f4 f8 i4 i8 u4 u8 ? i1 u1 i2 u2 f2 c8 c16".split()]


def get_scalar_type(dtype: np.dtype[Any]) -> int:
    return SCALAR_DTYPES.index(dtype, 1) if dtype in SCALAR_DTYPES else 0


def encode_dtype(dtype: np.dtype[Any]) -> tuple[Any, tuple[int, ...]]:
    return dtype_to_descr(dtype.base), dtype.shape  # type: ignore[no-untyped-call]


def decode_dtype(encoded: tuple[Any, tuple[int, ...]]) -> np.dtype[Any]:
    return np.dtype((descr_to_dtype(encoded[0]), encoded[1]))  # type: ignore[no-untyped-call]


def encode_value(value: Any, futures: list[Future] | None = None, arrays: list[Any] | None = None) -> Any:
    """Returns plain values and tuples, whose bytes are equal on all nodes, unlike those of a pickle.

    Fields and futures are accepted only if futures is a list, to which the latter are appended. Arrays are appended to
    arrays.
    """
    value_type = type(value)
    if value_type in PLAIN_TYPES:
        return value
    if value_type in SEQUENCE_TYPES.values():
        return value_type.__name__, [encode_value(element, futures, arrays) for element in value]
    if value_type is deque:
        return "deque", encode_value(list(value), futures, arrays), value.maxlen
    if value_type is dict:
        return "dict", encode_value(list(value.items()), futures, arrays)
    if isinstance(value, Path):
        return "path", os.fspath(value)
    if (value_type is np.ndarray or isinstance(value, np.generic)) and not value.dtype.hasobject:
        name = "array" if value_type is np.ndarray else "scalar"
        if arrays is not None and name == "array":
            arrays.append(value)
        return name, encode_dtype(value.dtype), value.shape, value.tobytes()
    if futures is not None and value_type is Field:
        return "field", value._handle, encode_dtype(value.dtype)
    if futures is not None and value_type is Future:
        futures.append(value)
        return "future", len(futures) - 1
    raise TypeError(f"a value of type {value_type.__name__} cannot be passed; a parameter that takes field[subset] "
                    "needs an annotation such as reprise.Read")


def decode_value(encoded: Any, futures: list[Future] | None = None,
                 restore_array: Callable[[Any], Any] = np.asarray) -> Any:
    match encoded:
        case "list" | "tuple" as name, elements:
            return SEQUENCE_TYPES[name](decode_value(element, futures, restore_array) for element in elements)
        case "deque", elements, maximum_length:
            return deque(decode_value(elements, futures, restore_array), maximum_length)
        case "dict", items:
            return dict(decode_value(items, futures, restore_array))
        case "path", text:
            return Path(text)
        case "array" | "scalar" as name, dtype, shape, data:
            array = np.frombuffer(data, decode_dtype(dtype)).reshape(shape).copy()
            return restore_array(array) if name == "array" else array[()]
        case "field", handle, dtype:
            return Field(*handle, decode_dtype(dtype))
        case "future", index if futures is not None:
            return futures[index]
    return encoded


def normalize_loop_state(data: bytes) -> bytes:
    """Rewrites a counter and its marshalled variables in a version that does not depend on the objects' identities."""
    try:
        return data[:8] + marshal.dumps(marshal.loads(data[8:])[:2], 2)
    except (EOFError, TypeError, ValueError):  # Another program has saved them.
        return data


def has_legacy_loop_format(data: bytes) -> bool:
    """Whether a counter and its marshalled variables lack the details that were added after Reprise 0.4.0."""
    try:
        return len(marshal.loads(data[8:])) == 2
    except (EOFError, TypeError, ValueError):
        return False


def is_referenced(location: tuple[tuple[Any, ...], int]) -> bool:
    """Whether anything but garbage refers to the element of a tuple, apart from that tuple."""
    elements, index = location
    for _ in range(COLLECTION_ATTEMPT_COUNT):
        gc.collect()
        if sys.getrefcount(elements[index]) <= 2:
            return False
        time.sleep(0.01)  # gc.collect() does nothing while another thread collects.
    return True

"""Converts the values that a program passes to the runtime."""

import gc
import itertools
import marshal
import math
import os
import sys
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import NDArray

from ._conversion import clear_padding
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


def has_aligned_struct(dtype: np.dtype[Any]) -> bool:
    members: Any = dtype.base.fields or {}
    return dtype.base.isalignedstruct or any(has_aligned_struct(member[0]) for member in members.values())


def encode_exact_dtype(dtype: np.dtype[Any]) -> Any:
    """Also keeps `align=True`, which is part of the identity of a field's or a future's type."""
    if not has_aligned_struct(dtype):
        return encode_dtype(dtype)
    if dtype.names is None or dtype.fields is None:
        return encode_exact_dtype(dtype.base), dtype.shape, None
    members = [(name, encode_exact_dtype(dtype.fields[name][0]), dtype.fields[name][1]) for name in dtype.names]
    return members, dtype.itemsize, dtype.isalignedstruct


def decode_dtype(encoded: Any) -> np.dtype[Any]:
    match encoded:
        case base, shape, None:
            return np.dtype((decode_dtype(base), shape))
        case members, size, is_aligned:
            names, formats, offsets = zip(*members)
            layout: Any = {"names": names, "formats": list(map(decode_dtype, formats)), "offsets": offsets}
            return np.dtype(layout | {"itemsize": size}, align=is_aligned)
    base = descr_to_dtype(encoded[0])  # type: ignore[no-untyped-call]
    return np.dtype((base, encoded[1]) if encoded[1] else base)


def list_scalars(dtype: np.dtype[Any], offset: int = 0) -> list[tuple[int, np.dtype[Any], int]]:
    """Returns the offset, the dtype and the count of each run of consecutive scalars with one dtype."""
    base, count = dtype.base, math.prod(dtype.shape)
    if base.fields is None or base.names is None:
        return [(offset, base, count)]
    runs: list[tuple[int, np.dtype[Any], int]] = []
    for index, name in itertools.product(range(count), base.names):
        member, member_offset = base.fields[name][:2]
        for begin, scalar, length in list_scalars(member, offset + index * base.itemsize + member_offset):
            if runs and runs[-1][1] == scalar and runs[-1][0] + runs[-1][2] * scalar.itemsize == begin:
                begin, _, previous_length = runs.pop()
                length += previous_length
            runs.append((begin, scalar, length))
    return runs


def list_members(dtype: np.dtype[Any], offset: int = 0) -> list[str]:
    """Returns NAME@OFFSET, without blanks, for each member of a record and of its nested records."""
    if dtype.fields is None or dtype.names is None:
        return []
    members = []
    for name in dtype.names:
        member, member_offset = dtype.fields[name][:2]
        members += ["_".join(f"{name}@{offset + member_offset}".split()),
                    *list_members(member.base, offset + member_offset)]
    return members


def get_float_scalar_type(dtype: np.dtype[Any]) -> int:
    """Returns the ScalarType of float32 or float64 if that makes up every byte of dtype, and otherwise 0."""
    (_, scalar, count), *others = list_scalars(dtype) or [(0, dtype, 0)]
    is_uniform = not others and scalar.kind in "fc" and count * scalar.itemsize == dtype.itemsize and scalar.isnative
    return {32: 1, 64: 2}.get(np.finfo(scalar).bits, 0) if is_uniform else 0


def describe_element(dtype: np.dtype[Any]) -> dict[str, str]:
    """Returns the attributes of zarr_format.hpp for a dtype that a store holds as bytes, and none for another."""
    if dtype.names is not None:
        scalars = " ".join(f"{count}*{scalar.str}@{offset}" for offset, scalar, count in list_scalars(dtype))
        return {"reprise_element_type": scalars, "reprise_member_names": " ".join(list_members(dtype))}
    return {} if dtype.kind == "V" or get_scalar_type(dtype.newbyteorder("=")) else {"reprise_element_type": dtype.str}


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
        # The gaps of a selection of columns hold the other columns, and are in the digests of Reprise 0.7.0.
        return name, encode_dtype(value.dtype), value.shape, clear_padding(value, includes_gaps=False).tobytes()
    if futures is not None and value_type is Field:
        return "field", value._handle, encode_exact_dtype(value.dtype)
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
            array: NDArray[Any] = np.ndarray(shape, decode_dtype(dtype), data).copy()
            return restore_array(array) if name == "array" else array[()]
        case "field", handle, dtype:
            return Field(*handle, decode_dtype(dtype))
        case "future", index if futures is not None:
            return futures[index]
    return encoded


def get_axis_order(array: NDArray[Any]) -> list[int]:
    """Returns the axes from the slowest to the fastest. One that is broadcast or has length 1 keeps its position."""
    strided_axes = [axis for axis in range(array.ndim) if array.strides[axis] != 0 and array.shape[axis] > 1]
    sorted_axes = iter(sorted(strided_axes, key=lambda axis: -abs(array.strides[axis])))
    return [next(sorted_axes) if axis in strided_axes else axis for axis in range(array.ndim)]


def copy_in_axis_order(array: NDArray[Any], axes: list[int]) -> NDArray[Any]:
    return array.transpose(axes).copy().transpose(np.argsort(axes))


def encode_arguments(values: list[Any]) -> tuple[Any, list[list[int]] | None]:
    """Returns the encoded values, and the axis order of each of their arrays unless all are row-major."""
    arrays: list[NDArray[Any]] = []
    encoded = encode_value(values, None, arrays)
    return encoded, None if all(array.flags.c_contiguous for array in arrays) else list(map(get_axis_order, arrays))


def decode_arguments(encoded: Any, axis_orders: list[list[int]] | None) -> Any:
    if axis_orders is None:
        return decode_value(encoded)
    remaining_orders = iter(axis_orders)
    return decode_value(encoded, None, lambda array: copy_in_axis_order(array, next(remaining_orders)))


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

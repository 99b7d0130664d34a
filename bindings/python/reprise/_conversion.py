"""Converts arrays to the dtype of a field or a result, and refuses what would change their meaning."""

import functools
import math
import operator
import re
from collections.abc import Sequence
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

# For each kind of dtype, the kinds that are converted to it.
SOURCE_KINDS = {"b": "biu", "i": "biu", "u": "biu", "f": "biuf", "c": "biufc", "M": "MiufOSU", "m": "miufOSU"}
NUMBER_KINDS = "biufc"
SCALAR_TYPES = (int, float, complex, str, bytes, np.generic)
X87_MANTISSA_BITS, X87_FLOAT_BYTES = 63, 10


def convert_values(values: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Returns a contiguous array of elements of type dtype. Only floating-point values may be rounded."""
    try:
        array = np.ascontiguousarray(clear_padding(convert_scalars(values, dtype.base)))
    except OverflowError as error:  # Newer versions of NumPy detect that of a date themselves.
        raise ValueError(f"a value cannot be represented as {dtype.base}: {error}") from error
    if dtype.shape and array.size != 0 and array.shape[-dtype.ndim:] != dtype.shape:
        raise ValueError(f"the values have the shape {array.shape}, but an element has the shape {dtype.shape}")
    return array


@functools.lru_cache(maxsize=256)
def find_padding(dtype: np.dtype[Any], includes_gaps: bool) -> NDArray[np.intp]:
    """Returns the offsets of the bytes of an element that belong to no value. A gap lies between members."""
    is_padding = np.full(dtype.itemsize, includes_gaps and dtype.names is not None)
    if dtype.fields is not None:
        for member, offset, *_ in dtype.fields.values():
            is_padding[offset:offset + member.itemsize] = False
            is_padding[offset + find_padding(member, includes_gaps)] = True
    elif dtype.shape and dtype.itemsize != 0:
        is_padding.reshape(-1, dtype.base.itemsize)[:, find_padding(dtype.base, includes_gaps)] = True
    elif dtype.char in "gG" and np.finfo(dtype).nmant == X87_MANTISSA_BITS:
        floats = is_padding.reshape(-1, np.dtype(np.longdouble).itemsize)
        (floats if dtype.isnative else floats[:, ::-1])[:, X87_FLOAT_BYTES:] = True
    return np.flatnonzero(is_padding)


def clear_padding(values: Any, includes_gaps: bool = True) -> Any:
    """Returns an array or a scalar, or an array of it with zeros in its padding, which NumPy leaves undefined."""
    if values.dtype.char not in "gGV" or values.dtype.hasobject:
        return values
    if (offsets := find_padding(values.dtype, includes_gaps)).size == 0:
        return values
    array = np.array(values, order="C")
    array.reshape(-1).view(np.uint8).reshape(-1, array.itemsize)[:, offsets] = 0
    return array


def convert_indices(name: str, values: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Several dimensions may hold coordinates as well as flat indices, so they are refused."""
    source = np.asarray(values)
    if source.dtype == bool:
        raise TypeError(f"{name} is a mask; pass numpy.flatnonzero(mask)")
    if source.ndim > 1:
        raise ValueError(f"{name} has the shape {source.shape}, but must have one dimension; pass "
                         f"numpy.ravel_multi_index(coordinates, shape) for coordinates, or numpy.ravel({name})")
    return convert_values(values, dtype)


def convert_scalars(values: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    if dtype.names is not None:
        return convert_structures(values, dtype, dtype.names)
    values = fill_masked_values(values, dtype)
    is_list = isinstance(values, list)
    source = np.asarray(values)  # For a list, NumPy chooses one type, which may not hold each member.
    if source.size != 0 and source.dtype.kind not in SOURCE_KINDS.get(dtype.kind, source.dtype.kind):
        raise TypeError(f"values of type {source.dtype} cannot be converted to {dtype}")
    if dtype.kind in "Mm" and is_list and source.dtype.kind not in NUMBER_KINDS:
        return np.array([convert_scalars(member, dtype) for member in values], dtype).reshape(source.shape)
    if dtype.kind in "Mm" and source.dtype.kind in "OSU":
        times = [convert_scalars(parse_time(value, dtype), dtype) for value in source.ravel().tolist()]
        return np.array(times, dtype).reshape(source.shape)
    if dtype.kind in "fc" and is_list and source.dtype.kind in "fc":
        check_listed_integers(values, source, dtype)
    if source.dtype == dtype:
        return source
    with np.errstate(all="ignore"):
        array = source.astype(dtype)
        is_changed = find_changed_values(source, array)
    if np.any(is_changed):
        index = np.flatnonzero(is_changed)[0]
        raise ValueError(f"the value {source.flat[index]} at index {index} cannot be represented as {dtype}")
    return array


def check_listed_integers(values: list[Any], source: NDArray[Any], dtype: np.dtype[Any]) -> None:
    """Refuses an integer of values that source, their array of floats, or dtype cannot hold."""
    digit_count = min(np.finfo(dtype).nmant, np.finfo(source.dtype).nmant) + 1
    with np.errstate(all="ignore"):
        indices = np.flatnonzero(np.abs(source.real) >= 2.0**digit_count)
        members = np.array(values, object).ravel() if indices.size != 0 else source
        for index in indices:
            number = source.flat[index].astype(dtype).real
            if isinstance(members[index], (int, np.integer)) and (np.isinf(number) or int(number) != members[index]):
                raise ValueError(f"the value {members[index]} at index {index} cannot be represented as {dtype}")


def parse_time(value: Any, dtype: np.dtype[Any]) -> Any:
    """Returns a date, a duration or its text as a NumPy scalar with the value's own unit."""
    if isinstance(value, (int, float, np.datetime64, np.timedelta64)):
        return value
    if hasattr(value, "to_numpy"):  # A scalar of pandas has nanoseconds, which its base class lacks.
        time = value.to_numpy()
        return dtype.type("NaT") if np.isnat(time) else time
    if isinstance(value, bytes):
        value = value.decode()
    if isinstance(value, str):  # Trailing zeros would select a finer unit, which has a smaller range.
        value = re.sub(r"\.0+(?!\d)|(\.\d*[1-9])0+(?!\d)", r"\1", value)
    time = dtype.type(value)
    coarse_unit = "D" if dtype.kind == "m" else "Y"
    if not np.isnat(time) and (dtype.kind == "M" or not isinstance(value, str)):
        # The parser overflows silently in a fine unit.
        if dtype.type(time, coarse_unit) != dtype.type(value, coarse_unit):
            raise ValueError(f"the value {value} cannot be represented as {dtype}")
    return time


def find_changed_values(source: NDArray[Any], array: NDArray[Any]) -> Any:
    """Returns a mask of the values of source that differ in its conversion array by more than a float's rounding."""
    if source.dtype.kind in "fc" and array.dtype.kind in "fc":
        return (np.isfinite(source.real) != np.isfinite(array.real)) | (np.isfinite(source) != np.isfinite(array))
    if source.dtype.kind in "iu" and array.dtype.kind in NUMBER_KINDS:
        return (array.real.astype(source.dtype) != source) | ((array.real < 0) != (source < 0))
    if array.dtype.kind in "SU":
        return source.astype(array.dtype.kind) != array
    if array.dtype.kind == "V":
        return [bytes(left).rstrip(b"\0") != bytes(right).rstrip(b"\0") for left, right in zip(source.flat, array.flat)]
    if array.dtype.kind in "Mm" and source.dtype.kind == array.dtype.kind:
        # A comparison would convert both to the finer unit, where they overflow alike. A month has no fixed duration.
        is_exact = np.can_cast(source.dtype, array.dtype, "same_kind") & (array.astype(source.dtype) == source)
        return ~is_exact & ~np.isnat(source)
    if array.dtype.kind in "Mm":
        counts = array.astype(np.int64)
        return ((counts.astype(source.dtype) != source) | ((counts < 0) != (source < 0))) & ~np.isnan(source)
    return False


def fill_masked_values(values: Any, dtype: np.dtype[Any]) -> Any:
    """Returns values as scalars, lists and arrays, with NaN in place of the masked ones."""
    if isinstance(values, SCALAR_TYPES):
        return values
    if isinstance(values, Sequence) and not isinstance(values, (memoryview, bytearray)):
        if all(issubclass(member_type, SCALAR_TYPES) for member_type in set(map(type, values))):
            return list(values)
        return [fill_masked_values(member, dtype) for member in values]
    array = np.asanyarray(values)  # Keeps the mask of an object such as a netCDF4.Variable.
    if not isinstance(array, np.ma.MaskedArray) or not array.mask.any():
        return np.asarray(array)
    if dtype.kind not in "fc":
        raise ValueError(f"{array.mask.sum()} values are masked, but {dtype} has no NaN; "
                         "pass values.filled(fill_value)")
    unmasked = np.where(array.mask, array.dtype.type(0), array.data)
    return np.where(array.mask, dtype.type(np.nan), convert_scalars(unmasked, dtype))


def order_members(values: Any, names: tuple[str, ...]) -> Any:
    """Returns nested lists of tuples, whose members have the order of names."""
    member_names = getattr(getattr(values, "dtype", None), "names", None) or getattr(values, "_fields", None)
    if isinstance(values, tuple):
        has_names = member_names is not None and set(member_names) == set(names)
        return tuple(getattr(values, name) for name in names) if has_names else values
    if member_names is not None and np.ndim(values) == 0:
        return tuple(values[name] for name in (names if set(member_names) == set(names) else member_names))
    if isinstance(values, list) or np.ndim(values) != 0:
        return [order_members(member, names) for member in values]
    if len(names) != 1 and not (isinstance(values, SCALAR_TYPES) and values == 0):
        raise TypeError(f"the value {values!r} is not a record; pass one tuple for each element, with members {names}")
    return values


def convert_structures(values: Any, dtype: np.dtype[Any], names: tuple[str, ...]) -> NDArray[Any]:
    """Matches members by name, or by position if the names differ. Padding is zero, and so equal on all nodes."""
    if hasattr(values, "to_records"):  # A pandas.DataFrame.
        values = values.to_records(index=False)
    if hasattr(values, "__array__"):
        values = np.asanyarray(values)
    if getattr(getattr(values, "dtype", None), "names", None) is None:
        values = np.array(order_members(values, names), [(name, object) for name in names])
    source_names = names if set(values.dtype.names) == set(names) else values.dtype.names
    if len(source_names) != len(names):
        raise TypeError(f"values of type {values.dtype} cannot be converted to {dtype}")
    array = np.zeros(values.shape, dtype)
    for name, source_name in zip(names, source_names):
        member = values[source_name]
        is_object = member.dtype == object and not np.any(getattr(member, "mask", False))
        converted = convert_scalars(member.tolist() if is_object else member, dtype[name].base)
        if converted.shape == array.shape:  # One value for all components of the member.
            converted = converted.reshape(array.shape + (1,) * dtype[name].ndim)
        array[name] = converted
    return array


def check_box_shape(shape: tuple[int, ...], box_shape: tuple[int, ...]) -> None:
    """Accepts box_shape, also with neighbouring axes merged and with axes of length 1 added or removed."""
    if math.prod(shape) != math.prod(box_shape):
        return  # The runtime reports the sizes.
    if not set(accumulate(shape, operator.mul)) <= set(accumulate(box_shape, operator.mul, initial=1)):
        hint = "; only a box of a grid has several dimensions, see create_box" if len(box_shape) == 1 else ""
        raise ValueError(f"the values have the shape {shape}, but the subset has the shape {box_shape}{hint}")

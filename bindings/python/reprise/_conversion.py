"""Converts arrays to the dtype of a field or a result, and refuses what would change their meaning."""

import math
import operator
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

# For each kind of dtype, the kinds that are converted to it.
SOURCE_KINDS = {"b": "biu", "i": "biu", "u": "biu", "f": "biuf", "c": "biufc"}
CONTAINER_TYPES = (list, tuple, np.ma.MaskedArray)


def convert_values(values: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Returns a contiguous array of elements of type dtype. Only floating-point values may be rounded."""
    array = np.ascontiguousarray(convert_scalars(values, dtype.base))
    if dtype.shape and array.size != 0 and array.shape[-dtype.ndim:] != dtype.shape:
        raise ValueError(f"the values have the shape {array.shape}, but an element has the shape {dtype.shape}")
    return array


def convert_scalars(values: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    if dtype.names is not None:
        return convert_structures(values, dtype, dtype.names)
    source = np.asarray(fill_masked_values(values, dtype))
    if source.dtype == dtype:
        return source
    if source.size != 0 and source.dtype.kind not in SOURCE_KINDS.get(dtype.kind, source.dtype.kind):
        raise TypeError(f"values of type {source.dtype} cannot be converted to {dtype}")
    with np.errstate(all="ignore"):
        array = source.astype(dtype)
        is_changed = find_changed_values(source, array)
    if np.any(is_changed):
        index = np.flatnonzero(is_changed)[0]
        raise ValueError(f"the value {source.flat[index]} at index {index} cannot be represented as {dtype}")
    return array


def find_changed_values(source: NDArray[Any], array: NDArray[Any]) -> Any:
    """Returns a mask of the values of source that differ in its conversion array by more than a float's rounding."""
    if source.dtype.kind in "fc" and array.dtype.kind in "fc":
        return np.isfinite(source) != np.isfinite(array)
    if source.dtype.kind in "iu" and array.dtype.kind in SOURCE_KINDS:
        return (array.real.astype(source.dtype) != source) | ((array.real < 0) != (source < 0))
    if array.dtype.kind in "SU":
        return source.astype(array.dtype.kind) != array
    if array.dtype.kind in "Mm" and source.dtype.kind == array.dtype.kind:
        return (source != array) & ~np.isnat(source)
    if array.dtype.kind in "Mm" and source.dtype.kind == "f":
        return (array.astype(np.int64) != source) & ~np.isnan(source)
    return False


def fill_masked_values(values: Any, dtype: np.dtype[Any]) -> Any:
    """Returns values with NaN in place of the masked ones."""
    if isinstance(values, (list, tuple)):
        if any(issubclass(member_type, CONTAINER_TYPES) for member_type in set(map(type, values))):
            return [fill_masked_values(member, dtype) for member in values]
    elif isinstance(values, np.ma.MaskedArray) and values.mask.any():
        if dtype.kind not in "fc":
            raise ValueError(f"{values.mask.sum()} values are masked, but {dtype} has no NaN; "
                             "pass values.filled(fill_value)")
        unmasked = np.where(values.mask, values.dtype.type(0), values.data)
        return np.where(values.mask, dtype.type(np.nan), convert_scalars(unmasked, dtype))
    return values


def convert_structures(values: Any, dtype: np.dtype[Any], names: tuple[str, ...]) -> NDArray[Any]:
    """Matches members by name, or by position if the names differ. Padding is zero, and so equal on all nodes."""
    if getattr(getattr(values, "dtype", None), "names", None) is None:
        values = np.array(values, [(name, object) for name in names])
    source_names = names if set(values.dtype.names) == set(names) else values.dtype.names
    if len(source_names) != len(names):
        raise TypeError(f"values of type {values.dtype} cannot be converted to {dtype}")
    array = np.zeros(values.shape, dtype)
    for name, source_name in zip(names, source_names):
        member = np.asanyarray(values)[source_name]
        array[name] = convert_scalars(member.tolist() if member.dtype == object else member, dtype[name].base)
    return array


def check_box_shape(shape: tuple[int, ...], box_shape: tuple[int, ...]) -> None:
    """Accepts box_shape, also with neighbouring axes merged and with axes of length 1 added or removed."""
    if math.prod(shape) != math.prod(box_shape):
        return  # The runtime reports the sizes.
    if not set(accumulate(shape, operator.mul)) <= set(accumulate(box_shape, operator.mul, initial=1)):
        hint = "; only a box of a grid has several dimensions, see create_box" if len(box_shape) == 1 else ""
        raise ValueError(f"the values have the shape {shape}, but the subset has the shape {box_shape}{hint}")

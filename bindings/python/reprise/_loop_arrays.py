"""What the arrays of the loop state have besides their values: an order in memory, and an identity."""

from collections import deque
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

# The index of the first array that is the same object, and the axes from the slowest to the fastest.
Layout = tuple[int, list[int]]


def has_shared_objects(variables: tuple[Any, ...], arrays: list[NDArray[Any]]) -> bool:
    """Whether a mutable container occurs twice, or two arrays are views of one. A jump would separate them."""
    arrays_by_owner: dict[int, NDArray[Any]] = {}
    for array in arrays:
        if arrays_by_owner.setdefault(id(array if array.base is None else array.base), array) is not array:
            return True
    container_ids: set[int] = set()
    pending_values = list(variables)
    while pending_values:
        value = pending_values.pop()
        if isinstance(value, (list, dict, deque)):
            if id(value) in container_ids:
                return True
            container_ids.add(id(value))
        if isinstance(value, (list, dict, deque, tuple)):
            pending_values.extend(value.values() if isinstance(value, dict) else value)
    return False


def describe_arrays(arrays: list[NDArray[Any]]) -> list[Layout]:
    first_indices: dict[int, int] = {}
    return [(first_indices.setdefault(id(array), index),
             sorted(range(array.ndim), key=lambda axis: -abs(array.strides[axis])))
            for index, array in enumerate(arrays)]


def create_array_restorer(layouts: list[Layout]) -> Callable[[NDArray[Any]], NDArray[Any]]:
    """Returns a function that takes a row-major copy of each of the described arrays in turn, and restores it."""
    arrays: list[NDArray[Any]] = []

    def restore_array(array: NDArray[Any]) -> NDArray[Any]:
        if len(arrays) < len(layouts):
            index, axes = layouts[len(arrays)]
            array = arrays[index] if index < len(arrays) else array.transpose(axes).copy().transpose(np.argsort(axes))
        arrays.append(array)
        return array

    return restore_array

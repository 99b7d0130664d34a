"""What the arrays of the loop state have besides their values: an order in memory, and an identity."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

# The index of the first array that is the same object, and the axes from the slowest to the fastest.
Layout = tuple[int, list[int]]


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

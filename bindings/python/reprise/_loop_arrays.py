"""What the arrays of the loop state have besides their values: an order in memory, and an identity."""

from collections import deque
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._reprise import Field
from ._values import PLAIN_TYPES, copy_in_axis_order, encode_value, get_axis_order

# The index of the first array that is the same object, and the axes from the slowest to the fastest.
Layout = tuple[int, list[int]]
TRACKED_TYPES = (list, dict, deque, np.ndarray, Field)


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


def restore_shared_objects(initial_values: tuple[Any, ...], saved_values: tuple[Any, ...]) -> tuple[Any, ...]:
    """For a mark of Reprise 0.4.0, which does not say what was shared.

    Returns `saved_values` with the sharing of `initial_values`, unless their content rules that out.
    """
    containers: dict[int, Any] = {}
    array_pairs: list[tuple[NDArray[Any], NDArray[Any]]] = []

    def share_value(initial: Any, saved: Any) -> Any:
        if type(initial) is not type(saved):
            return saved
        if isinstance(saved, np.ndarray) and (initial.shape, initial.dtype) == (saved.shape, saved.dtype):
            array_pairs.append((initial, saved))
            return initial
        if isinstance(saved, dict):
            saved = {key: share_value(initial.get(key), value) for key, value in saved.items()}
        elif isinstance(saved, (list, tuple)):
            saved = type(saved)([*map(share_value, initial, saved), *saved[len(initial):]])
        return containers.setdefault(id(initial), saved) if isinstance(saved, (list, dict, deque)) else saved

    initial_arrays: list[NDArray[Any]] = []
    encode_value(initial_values, [], initial_arrays)
    if not has_shared_objects(initial_values, initial_arrays):
        return saved_values
    shared_values: tuple[Any, ...] = share_value(initial_values, saved_values)
    assignments = [(array, saved, array.copy()) for array, saved in array_pairs if array.flags.writeable]
    for array, saved, _ in assignments:
        array[...] = saved
    if encode_value(shared_values, []) == encode_value(saved_values, []):
        return shared_values
    for array, _, original in assignments:
        array[...] = original
    return saved_values


def describe_arrays(arrays: list[NDArray[Any]]) -> list[Layout]:
    first_indices: dict[int, int] = {}
    return [(first_indices.setdefault(id(array), index), get_axis_order(array)) for index, array in enumerate(arrays)]


def create_array_restorer(layouts: list[Layout]) -> Callable[[NDArray[Any]], NDArray[Any]]:
    """Returns a function that takes a row-major copy of each of the described arrays in turn, and restores it."""
    arrays: list[NDArray[Any]] = []

    def restore_array(array: NDArray[Any]) -> NDArray[Any]:
        if len(arrays) < len(layouts):
            index, axes = layouts[len(arrays)]
            array = arrays[index] if index < len(arrays) else copy_in_axis_order(array, axes)
        arrays.append(array)
        return array

    return restore_array


def list_objects(value: Any, objects: list[Any]) -> list[Any]:
    """Appends the containers, arrays and fields in value to objects, in preorder."""
    if type(value) in TRACKED_TYPES:
        objects.append(value)
    if isinstance(value, (list, dict, deque, tuple)):
        for member in value.values() if isinstance(value, dict) else value:
            if type(member) not in PLAIN_TYPES:
                list_objects(member, objects)
    return objects


def is_resizable(value: Any) -> bool:
    return isinstance(value, np.ndarray) and value.flags.owndata


class InitialObjects:
    """The objects of the first iteration, for which the program may have other names. A jump changes them in place."""

    def __init__(self) -> None:
        self.objects: list[Any] | None = None
        self.indices: dict[int, int] = {}

    def find_indices(self, variables: tuple[Any, ...]) -> list[int]:
        """Returns the index among the initial objects of each of list_objects(variables), or -1."""
        objects = list_objects(variables, [])
        if self.objects is None:
            # A further reference would keep the program from resizing an array.
            self.objects = [None if is_resizable(initial) else initial for initial in objects]
            self.indices = {id(initial): index for index, initial in enumerate(objects)}
        return [self.indices.get(id(current), -1) for current in objects]

    def restore_values(self, saved: Any, indices: list[int], variables: tuple[Any, ...]) -> Any:
        """Returns saved, with its content in the initial objects where the result of find_indices names them."""
        objects = list(self.objects or [])
        for index, current in zip(self.find_indices(variables), list_objects(variables, [])):
            if index >= 0:
                objects[index] = current
        return self.adopt_values(saved, iter(indices), objects)

    def adopt_values(self, saved: Any, indices: Iterator[int], objects: list[Any]) -> Any:
        if type(saved) is tuple:
            return tuple(self.adopt_values(member, indices, objects) for member in saved)
        if type(saved) not in TRACKED_TYPES:
            return saved
        index = next(indices)
        target = objects[index] if 0 <= index < len(objects) and type(objects[index]) is type(saved) else saved
        if isinstance(saved, np.ndarray):
            if (target.shape, target.dtype) != (saved.shape, saved.dtype):
                return saved
            if target.flags.writeable:
                target[...] = saved
            return target if target.flags.writeable or target.tobytes() == saved.tobytes() else saved
        if isinstance(saved, dict):
            items = {key: self.adopt_values(member, indices, objects) for key, member in saved.items()}
            target.clear()
            target.update(items)
        elif not isinstance(saved, Field):
            members = [self.adopt_values(member, indices, objects) for member in saved]
            target.clear()
            target.extend(members)
        return target


INITIAL_OBJECTS = InitialObjects()

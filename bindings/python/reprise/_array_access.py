"""Reads and writes a field as NumPy indexes an array. Each access is a call of the runtime, on a temporary subset."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _reprise
from ._conversion import clear_padding, convert_scalars
from ._reprise import Field, Partition, Subset, SubsetList

RUNTIME = _reprise.Runtime()  # Stands for the process's runtime, and does not start it.


class Selection(NamedTuple):
    """The smallest box of cells that holds an index, and the same index relative to the box."""

    begin: list[int]
    end: list[int]
    key: tuple[Any, ...]

    def get_box_shape(self) -> tuple[int, ...]:
        return tuple(end - begin for begin, end in zip(self.begin, self.end))


def get_shape(field: Field) -> tuple[int, ...]:
    return *RUNTIME._get_field_shape(field), *field.dtype.shape


def is_integer(value: Any) -> bool:
    return isinstance(value, (int, np.integer)) and not isinstance(value, bool)


def select_cells(field: Field, key: Any) -> Selection:
    cell_shape = RUNTIME._get_field_shape(field)
    parts = list(key) if isinstance(key, tuple) else [key]
    for part in parts:
        if not (part is None or part is Ellipsis or isinstance(part, slice) or is_integer(part)):
            raise TypeError(f"a field takes a subset, a subset list, a partition, or integers and slices, not "
                            f"{type(key).__name__}; see create_range and create_subset, or index numpy.asarray(field) "
                            f"with the {type(part).__name__}")
    shape = (*cell_shape, *field.dtype.shape)
    np.broadcast_to(False, shape)[tuple(parts)]  # Raises NumPy's errors.
    begin, end, axis = [0] * len(cell_shape), list(cell_shape), 0
    for position, part in enumerate(parts):
        if part is Ellipsis:
            axis = len(shape) - sum(later is not None for later in parts[position + 1:])
        elif part is not None:
            if axis < len(cell_shape):
                cells = range(shape[axis])[part]
                if isinstance(cells, int):
                    begin[axis], end[axis], parts[position] = cells, cells + 1, 0
                else:
                    first, last = sorted((cells[0], cells[-1])) if cells else (0, -1)
                    begin[axis], end[axis] = first, last + 1
                    parts[position] = slice(None, None, cells.step)
            axis += 1
    return Selection(begin, end, tuple(parts))


def read_box(field: Field, selection: Selection) -> NDArray[Any]:
    subset = RUNTIME._create_field_box(field, selection.begin, selection.end)
    values: NDArray[Any] = RUNTIME.read(field[subset])
    RUNTIME.destroy(subset)
    return values.reshape(selection.get_box_shape() + field.dtype.shape)


def read_values(field: Field, key: Any) -> Any:
    selection = select_cells(field, key)
    return read_box(field, selection)[selection.key]


def write_values(field: Field, key: Any, values: ArrayLike) -> None:
    """Blocks only if key skips values inside its box, which must then be read first."""
    if isinstance(key, (Subset, SubsetList, Partition)):
        raise TypeError("only integers and slices can be assigned; pass field[subset] to Runtime.write")
    selection = select_cells(field, key)
    converted = convert_scalars(values, field.dtype.base)
    box = np.empty(selection.get_box_shape(), field.dtype)
    if np.size(box[selection.key]) != box.size:
        box = read_box(field, selection)
    box[selection.key] = converted
    subset = RUNTIME._create_field_box(field, selection.begin, selection.end)
    RUNTIME._write(field[subset], clear_padding(box))
    RUNTIME.destroy(subset)


def convert_to_array(field: Field, dtype: DTypeLike = None, copy: bool | None = None) -> NDArray[Any]:
    if copy is False:
        raise ValueError("a field is distributed, so an array of it is always a copy")
    return np.asarray(read_box(field, select_cells(field, ...)), dtype)


Field.shape = property(get_shape, doc="That of the grid, or the element count; then that of the dtype.")
Field.ndim = property(lambda field: len(field.shape))
Field.size = property(lambda field: math.prod(field.shape))
Field.__len__ = lambda field: field.shape[0]
Field.__bool__ = lambda field: True
Field.__iter__ = lambda field: iter(field[...])
Field.__array__ = convert_to_array
Field.__setitem__ = write_values
Field._read_values = read_values

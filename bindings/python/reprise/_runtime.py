"""The calls of the runtime that convert their arguments in Python. The others are in module.cpp."""

import atexit
import io
import marshal
import numbers
import operator
import os
import struct
import sys
import threading
from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Any, Literal, NamedTuple, SupportsIndex

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _reprise
from ._conversion import check_box_shape, convert_indices, convert_values
from ._environment import observe_environment
from ._error_state import isolate_error_states
from ._loop_arrays import (INITIAL_OBJECTS, create_array_restorer, describe_arrays, has_shared_objects,
                           restore_shared_objects)
from ._modules import declare_modules
from ._reprise import Access, Field, Future, GridAxis, Partition, Subset
from ._signature import check_skipped_bound_values
from ._values import SCALAR_DTYPES, decode_dtype, decode_value, describe_element, encode_exact_dtype, encode_value

Attributes = Mapping[str, str | int | float]

STENCILS = ("box", "star", "local")
REDUCTIONS = ("sum", "min", "max")
INDEX_DTYPE = np.dtype(np.uintp)
DEFAULT_TIME_UNITS = "seconds since 1970-01-01"


class StoredField(NamedTuple):
    """A field with the description of its array in a store."""

    field: Field
    dimensions: Sequence[str] = ()
    shape: Sequence[int] = ()
    attributes: Attributes | None = None


class ForcingAxis(NamedTuple):
    """A dimension of a forcing variable. `coordinates` is empty if the file has no variable of its name."""

    name: str
    length: int
    coordinates: NDArray[np.float64]
    units: str


class ForcingDescription(NamedTuple):
    """A forcing variable, with the units and the axes of its first file. The last axis varies fastest."""

    first_time: float
    last_time: float
    units: str
    axes: list[ForcingAxis]


def convert_attribute(key: str, value: Any) -> str | bytes | int | float:
    """Returns text, a 64-bit integer or a float. pybind11 would truncate any other number to an integer."""
    if hasattr(value, "__array__"):
        array = np.asanyarray(value)
        if array.size == 1 and array.dtype.kind not in "MmV" and not np.any(getattr(array, "mask", False)):
            value = array.item()
    if isinstance(value, (str, bytes)):
        return value
    if isinstance(value, numbers.Integral):
        if -2**63 <= int(value) < 2**63:
            return int(value)
        if float(value) != value:
            raise ValueError(f"the attribute {key} is {value}, which exceeds a signed 64-bit integer; pass it as text")
    if not isinstance(value, (numbers.Real, Decimal)) or isinstance(value, np.timedelta64):
        raise TypeError(f"the attribute {key} is {value!r}, expected text or one real number")
    return float(value)


def convert_attributes(attributes: Attributes | None, is_before_upgrade: bool = False) -> dict[str, Any]:
    """With `is_before_upgrade`, leaves the conversion to pybind11, as Reprise 0.4.0 did."""
    items = (attributes or {}).items()
    if is_before_upgrade:
        return {key: value.item() if isinstance(value, np.generic) else value for key, value in items}
    return {key: convert_attribute(key, value) for key, value in items}


def convert_fields(fields: Mapping[str, Field | StoredField], is_before_upgrade: bool = False) -> list[Any]:
    converted = []
    for name, field in fields.items():
        stored = field if isinstance(field, StoredField) else StoredField(field)
        attributes = convert_attributes(stored.attributes, is_before_upgrade)
        attributes.update(describe_element(stored.field.dtype.base))
        converted.append(_reprise.NamedField(name, stored.field, stored.dimensions, stored.shape, attributes))
    return converted


def convert_time(name: str, value: float) -> float:
    """NumPy would convert a date or a duration to its count of nanoseconds."""
    if not isinstance(value, (int, float)) and np.asarray(value).dtype.kind in "Mm":
        raise TypeError(f"{name} is {value!r}, expected a number in the time units. Divide a duration by one of "
                        'those, as by numpy.timedelta64(1, "s")')
    return value


def convert_stencil(stencil: str) -> int:
    if stencil not in STENCILS:
        raise ValueError(f"stencil is {stencil!r}, expected one of {STENCILS}")
    return STENCILS.index(stencil)


def list_futures(futures: Future | Sequence[Future]) -> list[Future]:
    listed = [futures] if isinstance(futures, Future) else list(futures)
    if len({future.dtype for future in listed}) != 1:
        raise ValueError(f"expected futures of one dtype, not of {[str(future.dtype) for future in listed]}")
    return listed


def has_uncaught_exception() -> bool:
    """A prompt and a test runner also set sys.last_traceback, for exceptions after which the program continues."""
    traceback = getattr(sys, "last_traceback", None)
    return traceback is not None and traceback.tb_frame.f_back is None and not hasattr(sys, "ps1")


@atexit.register
def finish_at_exit() -> None:
    if has_uncaught_exception():
        _reprise.record_exception()
    try:
        _reprise.finish_runtime()
    except _reprise.Error as error:
        if not hasattr(sys, "last_value"):  # An uncaught exception describes the cause better.
            print(f"reprise: {error}", file=sys.stderr, flush=True)
        sys.stdout.flush()
        os._exit(1)


def wait_before_shutdown() -> None:
    """Lets the tasks finish while thread pools, temporary files and other libraries still work.

    The interpreter calls threading._shutdown first when it ends. Every public hook runs after those of later imports.
    """
    shut_down = getattr(threading, "_shutdown")
    script_globals = vars(sys.modules["__main__"])
    script_path = script_globals.get("__file__")

    def wait_and_shut_down() -> None:
        if script_path is not None:  # The interpreter has deleted it after the script's last statement.
            script_globals.setdefault("__file__", script_path)
        _reprise.wait_for_local_tasks()
        shut_down()

    setattr(threading, "_shutdown", wait_and_shut_down)


wait_before_shutdown()
observe_environment()
isolate_error_states()


class Runtime(_reprise.Runtime):  # type: ignore[misc]
    """Issues tasks in program order. Every node must make the same calls with the same arguments, from one thread.

    The first instance joins the run. Further ones, and those in a compiled program, refer to the existing runtime.
    """

    def __init__(self) -> None:
        super().__init__()
        # A checkpoint records how much the program has printed.
        if isinstance(sys.stdout, io.TextIOWrapper):
            sys.stdout.reconfigure(line_buffering=True)
        self._is_owner = _reprise.start_runtime()
        declare_modules()

    def __enter__(self) -> "Runtime":
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if self._is_owner and exception_type and not issubclass(exception_type, (SystemExit, GeneratorExit)):
            _reprise.record_exception()
        try:
            self.finish()
        except _reprise.Error:
            if exception_type is None:
                raise

    def finish(self) -> None:
        """In the instance that joined the run, waits for all tasks and output files. The program's exit does too."""
        if self._is_owner:
            self._is_owner = False
            _reprise.finish_runtime()

    def create_partition(self, sizes: int | ArrayLike, tile_count: int | None = None) -> Partition:
        """Takes an element count and a tile count, or the size of each tile."""
        if tile_count is not None:
            return self._create_partition(sizes, tile_count)
        return self._create_partition(convert_indices("sizes", sizes, INDEX_DTYPE))

    def create_grid(self, axes: Sequence[GridAxis], stencil: Literal["box", "star", "local"] = "box") -> Partition:
        """A grid with ghost cells. The axes are in NumPy's order, so the last varies fastest."""
        return self._create_grid(axes, convert_stencil(stencil))

    def create_masked_grid(self, axes: Sequence[GridAxis], wet_cells: ArrayLike,
                           stencil: Literal["box", "star", "local"] = "box") -> Partition:
        """A grid without the tiles of pure land. `wet_cells` has a truth value for each cell of the last two axes."""
        mask = np.ascontiguousarray(wet_cells, bool)
        return self._create_masked_grid(axes, mask.view(np.uint8), convert_stencil(stencil))

    def create_subset(self, indices: ArrayLike) -> Subset:
        """Takes one list of flat indices, which may be the only member of the result of numpy.nonzero."""
        if isinstance(indices, tuple) and len(indices) == 1:
            indices = indices[0]
        return self._create_subset(convert_indices("indices", indices, np.dtype(np.intp)).view(INDEX_DTYPE))

    def create_field(self, name: str, tiles: Partition, dtype: DTypeLike = np.float64) -> Field:
        """A zeroed field. With a dtype such as (float, 3), a view has the shape (element count, 3)."""
        return self._create_field(name, tiles, np.dtype(dtype))

    def find_field(self, name: str, dtype: DTypeLike = None) -> Field:
        """The live field with this name, in any language. Elements that are structures need a dtype, or are bytes."""
        slot, generation, size, scalar, is_reducible = self._find_field(name)
        base = SCALAR_DTYPES[0 if not is_reducible and self._is_replaying_legacy_call() else scalar]
        element = np.dtype(dtype) if dtype is not None else np.dtype((base, (size // base.itemsize,)))
        if element.itemsize != size or (is_reducible and element.base != base):
            raise TypeError(f'an element of field "{name}" has {size} bytes of type {base}, which is not {element}')
        return Field(slot, generation, element.base if dtype is None and size == base.itemsize else element)

    def write(self, access: Access, values: ArrayLike) -> None:
        """Assigns values that the program holds. Does not block."""
        if self._is_replaying_legacy_call():
            self._write(access, np.ascontiguousarray(values, access.dtype.base))
            return
        array = convert_values(values, access.dtype)
        shape = array.shape[:array.ndim - access.dtype.ndim]
        if len(shape) > 1 and (box_shape := self._find_box_shape(access)):
            check_box_shape(shape, tuple(box_shape))
        self._write(access, array)

    def reduce(self, reduction: Literal["sum", "min", "max"], futures: Future | Sequence[Future]) -> Future:
        """Folds futures, or the points of an index launch, in order."""
        if reduction not in REDUCTIONS:
            raise ValueError(f"reduction is {reduction!r}, expected one of {REDUCTIONS}")
        return self._combine_futures(REDUCTIONS.index(reduction), list_futures(futures))

    def gather(self, futures: Future | Sequence[Future]) -> Future:
        """Concatenates futures, or the points of an index launch, in order."""
        return self._combine_futures(None, list_futures(futures))

    def save_fields(self, path: str | os.PathLike[str], fields: Mapping[str, Field | StoredField],
                    attributes: Attributes | None = None) -> None:
        """Writes a Zarr store atomically. Does not block."""
        is_before_upgrade = self._is_replaying_call_before_upgrade()
        self._save_fields(os.fsencode(path), convert_fields(fields, is_before_upgrade),
                          convert_attributes(attributes, is_before_upgrade))

    def append_fields(self, path: str | os.PathLike[str], fields: Mapping[str, Field | StoredField], time: float, *,
                      time_units: str = DEFAULT_TIME_UNITS, calendar: str = "standard",
                      is_single_precision: bool = False, constants: Mapping[str, Field | StoredField] | None = None,
                      attributes: Attributes | None = None) -> None:
        """Adds a record to the time axis of a Zarr store, and resets the means among `fields`. Does not block.

        `constants` are arrays without a time dimension, such as a mesh.
        """
        self._append_fields(os.fsencode(path), convert_fields(fields), convert_time("time", time), time_units,
                            calendar, is_single_precision, convert_fields(constants or {}),
                            convert_attributes(attributes))

    def create_mean(self, name: str, tiles: Partition, component_count: int = 1) -> Field:
        """A field of sums in double precision, whose mean over time append_fields writes. See add_to_mean."""
        dtype: DTypeLike = float if component_count == 1 else f"({operator.index(component_count)},)f8"
        return self._create_mean(name, tiles, np.dtype(dtype))

    def add_to_mean(self, mean: Field, field: Field, tiles: Partition, duration: float) -> None:
        """Adds the values that `field` has had for `duration` to `mean`. Both were created with `tiles`."""
        self._add_to_mean(mean, field, tiles, convert_time("duration", duration))

    def load_fields(self, path: str | os.PathLike[str], fields: Mapping[str, Field | StoredField],
                    record: SupportsIndex | None = None) -> Attributes:
        """Blocks, reads the fields from a Zarr store or a NetCDF file, and returns its attributes.

        With `record`, it reads that index of the leading dimension of each array, which the fields lack.
        """
        if record is not None:
            return dict(self._load_record(os.fsencode(path), convert_fields(fields), operator.index(record)))
        return dict(self._load_fields(os.fsencode(path), convert_fields(fields)))

    def load_forcing(self, path: str | os.PathLike[str], fields: Mapping[str, Field | StoredField], tiles: Partition,
                     time: float, *, time_units: str = DEFAULT_TIME_UNITS, calendar: str | None = None,
                     max_interval: float | None = None, indices: Field | None = None) -> None:
        """Assigns to each field the variable of its name at `time`, interpolated between records. Does not block.

        `path` is a shell pattern of NetCDF files or Zarr stores. The fields were created with `tiles`, as was
        `indices`, which has each element's row-major index in a record.
        """
        self._load_forcing(os.fsencode(path), convert_fields(fields), tiles, convert_time("time", time), time_units,
                           calendar or "", convert_time("max_interval", max_interval or 0), indices)

    def describe_forcing(self, path: str | os.PathLike[str], variable: str, *, time_units: str = DEFAULT_TIME_UNITS,
                         calendar: str | None = None) -> ForcingDescription:
        """Blocks, and returns the times and the coordinates that load_forcing finds for `variable`."""
        first_time, last_time, units, axes = self._describe_forcing(os.fsencode(path), variable, time_units,
                                                                    calendar or "")
        return ForcingDescription(first_time, last_time, units, [
            ForcingAxis(name, length, np.array(values, float), text) for name, length, values, text in axes])

    def register_loop_state(self, counter: int | float, *variables: Any) -> tuple[Any, ...]:
        """Returns its arguments, or at the first call of a resume, their values in a later iteration."""
        futures: list[Future] = []
        arrays: list[NDArray[Any]] = []
        encoded = encode_value(variables, futures, arrays)
        is_restorable = not has_shared_objects(variables, arrays)
        types = [(encode_exact_dtype(future.dtype), future._is_list) for future in futures]
        counter_bytes = struct.pack("<q", int(counter)) if int(counter) == counter else struct.pack("<d", counter)
        details = (encode_value(int(counter) if isinstance(counter, int) else counter), describe_arrays(arrays),
                   INITIAL_OBJECTS.find_indices(variables) if is_restorable else [])
        step = int(counter) if isinstance(counter, numbers.Integral) else -1
        restored = self._exchange_loop_state(
            counter_bytes + marshal.dumps((encoded, types, details)), len(counter_bytes), step, futures, is_restorable,
            lambda data: [(decode_dtype(dtype), is_list) for dtype, is_list in marshal.loads(data[8:])[1]])
        if restored is None:
            return counter, *variables
        check_skipped_bound_values()
        data, futures = restored
        encoded, _, *rest = marshal.loads(data[8:])
        # Reprise 0.4.0 saved no details, and 0.7.0 no indices.
        encoded_counter, layouts, *indices = rest[0] if rest else (struct.unpack_from("<q", data)[0], [])
        values = decode_value(encoded, futures, create_array_restorer(layouts))
        if indices:
            values = INITIAL_OBJECTS.restore_values(values, indices[0], variables)
        return decode_value(encoded_counter), *(values if rest else restore_shared_objects(variables, values))

"""The annotations with which a task declares its parameters and its result."""

import contextlib
import dis
import enum
import functools
import gc
import inspect
import marshal
import os
import traceback
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType
from typing import Annotated, Any, NamedTuple, get_args, get_origin

import numpy as np
from numpy.typing import NDArray

from . import _reprise
from ._values import PLAIN_TYPES, encode_value


class Parameter(enum.IntEnum):
    """As in tasks.cpp."""

    READ, WRITE, READ_WRITE, SUM, MIN, MAX, VALUE, POINT_INDEX, OUTPUT_FILE = range(9)
    WRITE_DISCARD, SPLITTABLE = range(11, 13)


class RowRadius(NamedTuple):
    before: int
    after: int


class Splittable:
    """Declares that a task may run on strips of its tile: Splittable, Splittable[radius] or Splittable[before, after].

    The task receives the range of the rows that it may assign, counted from the first row that its views own.
    """

    __metadata__ = (Parameter.SPLITTABLE, RowRadius(0, 0))

    def __class_getitem__(cls, radius: int | tuple[int, int]) -> Any:
        counts = radius if isinstance(radius, tuple) else (radius, radius)
        if len(counts) != 2 or not all(isinstance(count, int) and 0 <= count < 2**32 for count in counts):
            raise TypeError(f"the radius of Splittable is {radius!r}, expected one or two integers of at least 0")
        return Annotated[range, Parameter.SPLITTABLE, RowRadius(*counts)]


Read = Annotated[NDArray[Any], Parameter.READ]
Write = Annotated[NDArray[Any], Parameter.WRITE]
ReadWrite = Annotated[NDArray[Any], Parameter.READ_WRITE]
WriteDiscard = Annotated[NDArray[Any], Parameter.WRITE_DISCARD]
Sum = Annotated[NDArray[Any], Parameter.SUM]
Min = Annotated[NDArray[Any], Parameter.MIN]
Max = Annotated[NDArray[Any], Parameter.MAX]
PointIndex = Annotated[int, Parameter.POINT_INDEX]
OutputFile = Annotated[str, Parameter.OUTPUT_FILE]


class Signature(NamedTuple):
    name: str
    parameters: list[Parameter]
    result_dtype: np.dtype[Any] | None
    is_result_list: bool
    radius: RowRadius | None
    bound_values: bytes
    line: int


def declare_input_file(path: str | os.PathLike[str]) -> None:
    """Call this before reading a file. The run is refused if its content differs later, elsewhere or at a resume."""
    _reprise.declare_input_file(os.fsencode(path))


def encode_constant(value: Any) -> Any:
    """Returns None for a value that may change."""
    if isinstance(value, tuple):
        return tuple(map(encode_constant, value))
    # The bytes of a long double include padding.
    is_constant = type(value) in PLAIN_TYPES or (isinstance(value, np.generic) and value.dtype.char not in "gGV")
    return [encode_value(value)] if is_constant else None


@functools.lru_cache
def find_assigned_cells(code: CodeType) -> set[str]:
    return {instruction.argval for instruction in dis.get_instructions(code) if instruction.opname == "STORE_DEREF"}


def encode_code(code: CodeType) -> tuple[Any, ...]:
    """Omits the line numbers. The order of a frozenset depends on the hash seed."""
    constants = [encode_code(value) if isinstance(value, CodeType) else
                 sorted(map(repr, value)) if isinstance(value, frozenset) else repr(value) for value in code.co_consts]
    return code.co_code, code.co_names, constants


def list_global_names(code: CodeType) -> list[str]:
    nested_codes = [value for value in code.co_consts if isinstance(value, CodeType)]
    return [*code.co_names, *(name for nested_code in nested_codes for name in list_global_names(nested_code))]


def iterate_constants(constants: tuple[Any, ...]) -> Iterator[Any]:
    for value in constants:
        yield value
        if isinstance(value, (CodeType, tuple)):
            yield from iterate_constants(value.co_consts if isinstance(value, CodeType) else value)


def list_literal_defaults(function: FunctionType) -> list[Any]:
    """Replaces a computed default, such as time.time(), by None, if the code that defines function is still running."""
    defaults = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    for frame, _ in traceback.walk_stack(inspect.currentframe()) if defaults else ():
        constant_ids = set(map(id, iterate_constants(frame.f_code.co_consts)))
        if id(function.__code__) in constant_ids:
            return [value if id(value) in constant_ids else None for value in defaults]
    return defaults


def encode_inline_code(function: Any, visited_ids: set[int]) -> tuple[Any, ...]:
    """Encodes function and the global ones that it names, unless a file holds them, which is a declared input."""
    if not callable(function) or id(function) in visited_ids:
        return ()
    visited_ids.add(id(function))
    wrapped_code = encode_inline_code(inspect.getattr_static(function, "__wrapped__", None), visited_ids)
    if type(function) is not FunctionType or os.path.isabs(function.__code__.co_filename):
        return wrapped_code
    defaults = encode_constant(tuple(list_literal_defaults(function)))
    callees = [function.__globals__.get(name) for name in list_global_names(function.__code__)]
    encoded_callees = [encode_inline_code(callee, visited_ids) for callee in callees]
    return encode_code(function.__code__), defaults, *wrapped_code, *filter(None, encoded_callees)


def encode_bound_values(function: Callable[..., Any]) -> bytes:
    """Encodes constant keyword-only defaults, closure variables and inline code of function and those it wraps."""
    values: list[tuple[str, Any]] = []
    inline_code: tuple[Any, ...] = ()
    while function is not None:
        inline_code += encode_inline_code(function, set())
        if inspect.isfunction(function):
            values += (function.__kwdefaults__ or {}).items()
        if inspect.isfunction(function) and function.__closure__:
            assigned_names = find_assigned_cells(function.__code__)
            for name, cell in zip(function.__code__.co_freevars, function.__closure__):
                with contextlib.suppress(ValueError):  # The cell is empty.
                    values += [] if name in assigned_names else [(name, cell.cell_contents)]
        function = getattr(function, "__wrapped__", None)  # type: ignore[assignment]
    constants = [(name, encoded) for name, value in values if (encoded := encode_constant(value)) is not None]
    return marshal.dumps([*constants, *inline_code], 2) if constants or inline_code else b""


def get_task_name(function: Callable[..., Any]) -> str:
    return f"{function.__module__}.{function.__qualname__}".removeprefix("__main__.")


def check_skipped_bound_values() -> None:
    """After a jump over launches, compares the functions that exist with those that the checkpoint has launched."""
    @functools.cache
    def list_functions() -> list[FunctionType]:
        return [candidate for candidate in gc.get_objects() if type(candidate) is FunctionType]

    def list_values(task_name: str) -> list[bytes]:
        if "<locals>" in task_name:  # The skipped iterations may have called its enclosing function.
            return []
        functions = [function for function in list_functions() if get_task_name(function) == task_name]
        wrapped = [getattr(function, "__wrapped__", None) for function in functions]
        return list(filter(None, (encode_bound_values(function) for function in functions if function not in wrapped)))

    _reprise.check_skipped_bound_values(list_values)


def parse_signature(function: Callable[..., Any]) -> Signature:
    # A task runs later than its launch, so it would see later values of an object's or an enclosing function's state.
    unwrapped = inspect.unwrap(function)
    if inspect.ismethod(function) or not inspect.isfunction(unwrapped):
        raise TypeError(f"a task must be a function, not {function!r}; pass its state as arguments")
    name = get_task_name(unwrapped)
    code = unwrapped.__code__
    if code.co_freevars:
        raise TypeError(f"the task {name} uses {', '.join(code.co_freevars)} of an enclosing function; pass arguments")
    if code.co_flags & inspect.CO_VARARGS:
        raise TypeError(f"the task {name} must have a fixed number of parameters")
    try:
        declare_input_file(code.co_filename)
    except _reprise.Error:
        # A look-up before the declaration would forbid the jump of a loop in which the task is first launched.
        if os.path.isfile(code.co_filename):
            raise

    annotations = inspect.get_annotations(unwrapped, eval_str=True)
    parameters = []
    radii: list[RowRadius] = []
    for parameter in code.co_varnames[:code.co_argcount]:
        metadata = getattr(annotations.get(parameter), "__metadata__", ())
        parameters.append(next((kind for kind in metadata if isinstance(kind, Parameter)), Parameter.VALUE))
        radii += [radius for radius in metadata if isinstance(radius, RowRadius)]
    result = annotations.get("return")
    if len(radii) > (1 if result is None else 0):
        raise TypeError(f"the splittable task {name} must have one Splittable parameter and no result")
    is_list = get_origin(result) is list
    dtype = None if result is None else np.dtype(get_args(result)[0] if is_list else result)
    if dtype is not None and (dtype.hasobject or dtype.itemsize == 0):
        raise TypeError(f"the return annotation of {name} must be float, int, a NumPy dtype or list[one of these]")
    line = code.co_firstlineno if os.path.isabs(code.co_filename) else 0  # The bound values have inline code.
    return Signature(name, parameters, dtype, is_list, radii[0] if radii else None, encode_bound_values(function), line)

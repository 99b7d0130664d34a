"""The annotations with which a task declares its parameters and its result."""

import enum
import inspect
import os
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, get_args, get_origin

import numpy as np
from numpy.typing import NDArray

from . import _reprise


class Parameter(enum.IntEnum):
    """As in tasks.cpp."""

    READ, WRITE, READ_WRITE, SUM, MIN, MAX, VALUE, POINT_INDEX, OUTPUT_FILE = range(9)


Read = Annotated[NDArray[Any], Parameter.READ]
Write = Annotated[NDArray[Any], Parameter.WRITE]
ReadWrite = Annotated[NDArray[Any], Parameter.READ_WRITE]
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


def declare_input_file(path: str | os.PathLike[str]) -> None:
    """Call this before reading a file. The run is refused if its content differs later, elsewhere or at a resume."""
    _reprise.declare_input_file(os.fsencode(path))


def parse_signature(function: Callable[..., Any]) -> Signature:
    # A task runs later than its launch, so it would see later values of an object's or an enclosing function's state.
    unwrapped = inspect.unwrap(function)
    if inspect.ismethod(function) or not inspect.isfunction(unwrapped):
        raise TypeError(f"a task must be a function, not {function!r}; pass its state as arguments")
    name = f"{unwrapped.__module__}.{unwrapped.__qualname__}".removeprefix("__main__.")
    code = unwrapped.__code__
    if code.co_freevars:
        raise TypeError(f"the task {name} uses {', '.join(code.co_freevars)} of an enclosing function; pass arguments")
    if code.co_flags & inspect.CO_VARARGS:
        raise TypeError(f"the task {name} must have a fixed number of parameters")
    if os.path.isfile(code.co_filename):
        declare_input_file(code.co_filename)

    annotations = inspect.get_annotations(unwrapped, eval_str=True)
    parameters = []
    for parameter in code.co_varnames[:code.co_argcount]:
        metadata = getattr(annotations.get(parameter), "__metadata__", ())
        parameters.append(next((kind for kind in metadata if isinstance(kind, Parameter)), Parameter.VALUE))
    result = annotations.get("return")
    is_list = get_origin(result) is list
    dtype = None if result is None else np.dtype(get_args(result)[0] if is_list else result)
    if dtype is not None and (dtype.hasobject or dtype.itemsize == 0):
        raise TypeError(f"the return annotation of {name} must be float, int, a NumPy dtype or list[one of these]")
    return Signature(name, parameters, dtype, is_list)

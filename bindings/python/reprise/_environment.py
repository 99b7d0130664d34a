"""Gives a task the `os.environ` of its launch. The preloaded library keeps those values for `getenv`."""

import os
import threading
from collections.abc import Iterator, MutableMapping

from ._reprise import find_launch_variable


class LaunchVariables(MutableMapping[bytes, bytes]):
    """Replaces the dictionary behind `os.environ` and `os.environb`, which call `setenv` before they change it."""

    def __init__(self, present_values: dict[bytes, bytes]) -> None:
        self.present_values = present_values
        self.writer_ids: dict[bytes, int] = {}  # By changed variable, the thread that has made the last change.

    def __getitem__(self, name: bytes) -> bytes:
        value = self.present_values.get(name)
        if name in self.writer_ids:
            is_different, launch_value = find_launch_variable(name)
            if is_different or self.writer_ids[name] != threading.get_ident():  # That thread may be within a change.
                value = launch_value
        if value is None:
            raise KeyError(name)
        return value

    def __setitem__(self, name: bytes, value: bytes) -> None:
        self.writer_ids[name] = threading.get_ident()
        self.present_values[name] = value

    def __delitem__(self, name: bytes) -> None:
        self.writer_ids[name] = threading.get_ident()
        del self.present_values[name]

    def __iter__(self) -> Iterator[bytes]:
        return iter([name for name in self.present_values | self.writer_ids if name in self])

    def __len__(self) -> int:
        return sum(1 for _ in self)


def observe_environment() -> None:
    present_values = getattr(os.environ, "_data", None)  # A test may have replaced os.environ.
    if present_values is getattr(os.environb, "_data"):
        variables = LaunchVariables(present_values)
        for environment in (os.environ, os.environb):
            setattr(environment, "_data", variables)

"""Reports reads of `os.environ` to the preloaded library, which restarts the run if a task sees a later value."""

import os
from collections.abc import Iterator, MutableMapping

from ._reprise import check_variable


class LaunchVariables(MutableMapping[bytes, bytes]):
    """Replaces the dictionary behind `os.environ` and `os.environb`, which call `setenv` before they change it."""

    def __init__(self, present_values: dict[bytes, bytes]) -> None:
        self.present_values = present_values
        self.changed_names: set[bytes] = set()

    def __getitem__(self, name: bytes) -> bytes:
        value = self.present_values.get(name)
        if name in self.changed_names:
            check_variable(name)
        if value is None:
            raise KeyError(name)
        return value

    def __setitem__(self, name: bytes, value: bytes) -> None:
        self.changed_names.add(name)
        self.present_values[name] = value

    def __delitem__(self, name: bytes) -> None:
        self.changed_names.add(name)
        del self.present_values[name]

    def __iter__(self) -> Iterator[bytes]:
        return iter([name for name in self.present_values | dict.fromkeys(self.changed_names) if name in self])

    def __len__(self) -> int:
        return sum(1 for _ in self)


def observe_environment() -> None:
    present_values = getattr(os.environ, "_data", None)  # A test may have replaced os.environ.
    if present_values is getattr(os.environb, "_data"):
        variables = LaunchVariables(present_values)
        for environment in (os.environ, os.environb):
            setattr(environment, "_data", variables)

"""Declares the user's modules as input files, so that an edit during a run cannot mix two programs."""

import os
import sys
import sysconfig
from collections.abc import Sequence
from importlib.machinery import PathFinder
from pathlib import Path
from types import ModuleType

from ._reprise import prepare_netcdf_import
from ._signature import declare_input_file

STANDARD_LIBRARY = sysconfig.get_path("stdlib")


def declare_module_file(file_name: object) -> None:
    """Ignores the standard library. An installed package is only read, so --accept-changed-program covers it."""
    if not isinstance(file_name, str) or not os.path.isfile(file_name):
        return
    path = Path(file_name)
    if not {"site-packages", "dist-packages"}.isdisjoint(path.parts):
        path.open("rb").close()  # Python itself reads only the cached bytecode.
    elif not path.is_relative_to(STANDARD_LIBRARY):
        declare_input_file(file_name)


class ModuleObserver:
    """An entry of sys.meta_path that declares a module, and leaves its import to the other entries."""

    def find_spec(self, name: str, path: Sequence[str] | None, target: ModuleType | None = None) -> None:
        if name == "netCDF4":
            prepare_netcdf_import()
        if spec := PathFinder.find_spec(name, path, target):
            declare_module_file(spec.origin)


def declare_modules() -> None:
    """Declares the imported modules, and from now on every new one."""
    if any(isinstance(finder, ModuleObserver) for finder in sys.meta_path):
        return
    sys.meta_path.insert(sys.meta_path.index(PathFinder), ModuleObserver())
    for module in list(sys.modules.values()):
        declare_module_file(getattr(module, "__dict__", {}).get("__file__"))

"""Compiles the programs of the cases against the installation, as a user would."""

import fcntl
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from .processes import run_checked

SHARED_SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "programs"
COMPILERS = {".c": ["gcc"], ".cpp": ["g++", "-std=c++20"], ".f90": ["gfortran"]}
# Names the directory that keeps the executables of the shared sources for further cases of the same installation.
PROGRAM_CACHE_VARIABLE = "BUGS_PROGRAM_CACHE"


def compile_program(source: Path, output: Path, options: Sequence[object], is_linked_with_reprise: bool) -> None:
    package = "reprise-fortran" if source.suffix == ".f90" else "reprise"
    flags = run_checked("pkg-config", "--cflags", "--libs", package).split() if is_linked_with_reprise else []
    run_checked(*COMPILERS[source.suffix], "-O1", source, "-o", output, *flags, *options)


def build_program(source: Path, output: Path, options: Sequence[object], is_linked_with_reprise: bool) -> None:
    """Compiles a shared source without `options` only once, and gives each case a copy that it may change."""
    cache_directory = os.environ.get(PROGRAM_CACHE_VARIABLE)
    if not cache_directory or source.parent != SHARED_SOURCE_DIRECTORY or options or not is_linked_with_reprise:
        compile_program(source, output, options, is_linked_with_reprise)
        return
    cached_path = Path(cache_directory) / source.name
    with open(f"{cached_path}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not cached_path.exists():
            compile_program(source, cached_path.with_suffix(".partial"), [], True)
            cached_path.with_suffix(".partial").rename(cached_path)
    # The linker also replaces the file instead of writing into it.
    output.unlink(missing_ok=True)
    shutil.copy(cached_path, output)

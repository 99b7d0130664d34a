"""Compiles the programs of the cases against the installation, as a user would."""

import fcntl
import os
import shutil
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path

from .processes import run_checked

SHARED_SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "programs"
COMPILERS = {".c": ["gcc"], ".cpp": ["g++", "-std=c++20"], ".f90": ["gfortran"]}
# Names the directory that keeps the executables of the shared sources for further cases of the same installation.
PROGRAM_CACHE_VARIABLE = "BUGS_PROGRAM_CACHE"
INCLUDE_LINE = "#include <reprise/reprise.hpp>\n"


def create_once(path: Path, create_file: Callable[[Path], object]) -> None:
    """Calls `create_file` unless this or a concurrent case has created `path`."""
    with open(f"{path}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            create_file(Path(f"{path}.partial"))
            Path(f"{path}.partial").rename(path)


def precompile_header(cache_directory: Path) -> list[object]:
    """Returns the options that include a precompiled reprise.hpp, which halves the compile time of a case."""
    flags = run_checked("pkg-config", "--cflags", "reprise").split()
    header = cache_directory / f"precompiled-{zlib.crc32(str(flags).encode())}.hpp"  # One for each installation.
    create_once(header, lambda path: path.write_text(INCLUDE_LINE))
    create_once(
        header.with_suffix(".hpp.gch"), lambda path: run_checked(*COMPILERS[".cpp"], "-O1", header, "-o", path, *flags)
    )
    return ["-include", header]


def compile_program(source: Path, output: Path, options: Sequence[object], is_linked_with_reprise: bool) -> None:
    package = "reprise-fortran" if source.suffix == ".f90" else "reprise"
    flags = run_checked("pkg-config", "--cflags", "--libs", package).split() if is_linked_with_reprise else []
    run_checked(*COMPILERS[source.suffix], "-O1", source, "-o", output, *flags, *options)


def build_program(source: Path, output: Path, options: Sequence[object], is_linked_with_reprise: bool) -> None:
    """Compiles a shared source without `options` only once, and gives each case a copy that it may change."""
    cache_directory = os.environ.get(PROGRAM_CACHE_VARIABLE)
    if not cache_directory or options or not is_linked_with_reprise:
        compile_program(source, output, options, is_linked_with_reprise)
        return
    if source.parent != SHARED_SOURCE_DIRECTORY:
        has_header = source.suffix == ".cpp" and INCLUDE_LINE in source.read_text()
        compile_program(source, output, precompile_header(Path(cache_directory)) if has_header else [], True)
        return
    cached_path = Path(cache_directory) / source.name
    create_once(cached_path, lambda path: compile_program(source, path, [], True))
    # The linker also replaces the file instead of writing into it.
    output.unlink(missing_ok=True)
    shutil.copy(cached_path, output)

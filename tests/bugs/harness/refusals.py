"""The stops for outputs in differently named directories, and for the files that only a new rank 0's machine has."""

from collections.abc import Mapping

from .comparison import Result
from .runs import Cluster, format_outcome
from .verdict import Verdict


def check_directory_refusal(result: Result, previous: Result | None = None) -> Verdict:
    """The run must print and publish nothing further, and leave the files of the `previous` invocation."""
    old_files = previous.files if previous else {}
    changed_names = [name for name, content in old_files.items() if result.files.get(name) != content]
    # A script creates directories and these files before the program starts.
    changed_names += [name for name, content in result.files.items() if name not in old_files
                      and content != b"<directory>" and not name.endswith(("model.py", "solver.in", ".log"))]
    is_refused = result.status == 1 and "the program writes its outputs in " in result.error
    actual = f"status {result.status}, {result.output!r}, the changed files {changed_names}, {result.error[-300:]}"
    return is_refused and not result.output and not changed_names, "a stop that names the directories", actual


def check_leftover_refusal(run: Cluster, status: int | None, old_files: Mapping[str, str]) -> Verdict:
    """The stop must name one of `old_files`, and the machine of node 3 must still have them all."""
    files = run.read_files(3)
    is_named = any(f"{name} is on the machine that takes over rank 0" in run.read_error() for name in old_files)
    lost_names = [name for name, text in old_files.items() if files.get(name) != text.encode()]
    actual = f"{format_outcome(run, status, '')}, the lost files {lost_names}"
    return status == 1 and is_named and not lost_names, "a stop that names a file of the previous job", actual

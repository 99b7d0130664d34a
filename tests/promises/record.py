"""Reads the directories that promise_recorder and observe_command.py write. README.md describes the events."""

import contextlib
import hashlib
import json
import math
import os
import re
import struct
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from history_reader import hash_history_records
from model import format_store


@dataclass
class Log:
    """The events of one process. Each list holds the members after the event's name."""

    path: Path
    events: dict[str, list[list[Any]]] = field(default_factory=lambda: defaultdict(list))
    # The process ran a task and later received a value. One of an obsolete epoch may start, but gets no further.
    has_progressed: bool = False


@dataclass
class Files:
    """The files of the recorder in one working directory."""

    outputs: dict[str, str]  # By path, a hash of the content.
    modes: dict[str, int]  # Of the outputs.
    histories: dict[str, list[str]]  # By path, the hash of each record.
    series: str


@dataclass
class Record:
    """The logs of one job."""

    programs: list[Log]
    commands: list[Log]
    collections: list[Log]
    drivers: list[Log]
    final_files: dict[Path, Files]  # By node directory, or in a sequence by the log of each successful command.
    is_complete: bool  # No machine was destroyed, and no observer was killed.


def hash_content(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


def read_array(path: Path) -> list[float]:
    """Reads an uncompressed Zarr array of doubles that is chunked along its first dimension only."""
    element_count = math.prod(json.loads((path / ".zarray").read_bytes())["shape"])
    chunks = sorted(path.glob("[0-9]*"), key=lambda chunk: int(chunk.name.partition(".")[0]))
    return list(struct.unpack_from(f"<{element_count}d", b"".join(chunk.read_bytes() for chunk in chunks)))


def read_store(path: Path) -> bytes:
    """Reads one version of a store. A store that is replaced meanwhile is read again."""
    while True:
        descriptor = os.open(path, os.O_RDONLY)  # Prevents the reuse of the inode number.
        try:
            content = format_store(json.loads((path / ".zattrs").read_bytes())["step"],
                                   {array.name: read_array(array) for array in path.glob("[!.]*")})
        except (OSError, ValueError, struct.error) as error:
            content = f"incomplete: {error}"
        is_current = os.path.samestat(os.fstat(descriptor), path.stat())
        os.close(descriptor)
        if is_current:
            return content.encode()


def hash_outputs(directory: Path) -> dict[str, str]:
    """Hidden files and the parts of an uncollected store are not final paths."""
    hashes = {}
    for path in directory.glob("outputs/[!.]*"):
        if ".part-" not in path.name:
            with contextlib.suppress(FileNotFoundError):  # The program may rename or remove it.
                content = read_store(path) if path.suffix == ".zarr" else path.read_bytes()
                hashes[f"outputs/{path.name}"] = hash_content(content)
    return hashes


def list_histories(directory: Path) -> list[Path]:
    return sorted(directory.glob("history*.zarr"))


def read_files(directory: Path) -> Files:
    outputs = hash_outputs(directory)
    modes = {}
    for name in outputs:
        with contextlib.suppress(FileNotFoundError):  # Another machine may share the directory.
            modes[name] = (directory / name).stat().st_mode & 0o777
    histories = {path.name: list(hash_history_records(path)[1].values()) for path in list_histories(directory)}
    series_path = directory / "series.txt"
    return Files(outputs, modes, histories, series_path.read_text(errors="replace") if series_path.exists() else "")


def get_job_index(path: Path) -> int:
    """Returns 0 for the log of a run that is not part of a sequence."""
    match = re.search(r"-job(\d+)", path.name)
    return int(match[1]) if match else 0


def list_logs(directories: list[Path], kind: str, job_index: int) -> list[Path]:
    return [path for directory in directories for path in sorted(directory.glob(f"{kind}-*.jsonl"))
            if get_job_index(path) == job_index]


def list_job_indices(directories: list[Path]) -> list[int]:
    return sorted({get_job_index(path) for directory in directories for path in directory.glob("*.jsonl")}) or [0]


def get_events(logs: list[Log], name: str) -> Iterator[tuple[Log, list[Any]]]:
    return ((log, event) for log in logs for event in log.events[name])


def list_inactive_times(record: Record, program: Log) -> list[float]:
    """Returns the times at which `reprise status` did not show the process of `program` as active."""
    pid = int(program.path.stem.rpartition("-")[2])
    observations = [event for log, event in get_events(record.commands, "processes")
                    if log.path.parent == program.path.parent]
    return [time for time, pids in observations if pid not in pids]


def read_log(path: Path, parsed_lines: dict[bytes, tuple[str, list[Any]]]) -> Log:
    log = Log(path)
    # A power loss leaves zeros or half a line at the end.
    for line in path.read_bytes().partition(b"\0")[0].split(b"\n")[:-1]:
        if line not in parsed_lines:
            name, *members = json.loads(line)
            parsed_lines[line] = (name, members)
        name, members = parsed_lines[line]
        log.events[name].append(members)
        if name == "step" and members[2] and log.events["task"]:
            log.has_progressed = True
    if path.with_suffix(".stderr").exists():
        messages = path.with_suffix(".stderr").read_text(errors="replace")
        log.events["epoch_start"] += [[int(epoch), int(position)] for epoch, position in re.findall(
            r"epoch (\d+) starts on \d+ of \d+ nodes from the checkpoint at task (\d+)", messages)]
    return log


def read_record(directories: list[Path], has_lost_records: bool, job_index: int = 0) -> Record:
    parsed_lines: dict[bytes, tuple[str, list[Any]]] = {}  # All nodes record the same steps.
    programs, commands, collections, drivers = (
        [read_log(path, parsed_lines) for path in list_logs(directories, kind, job_index)]
        for kind in ("program", "command", "collect", "driver"))
    if job_index == 0:
        final_files = {directory: read_files(directory) for directory in directories}
    else:
        final_files = {log.path: Files(**files) for log, (files,) in get_events(commands + collections, "files")}
    is_complete = not has_lost_records and all(directory.is_dir() for directory in directories)
    return Record(programs, commands, collections, drivers, final_files, is_complete)

"""Reads the directories that promise_recorder and observe_command.py write. README.md describes the events."""

import hashlib
import json
import math
import os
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
class Record:
    programs: list[Log]
    commands: list[Log]
    final_outputs: dict[Path, dict[str, str]]  # By node directory and path, a hash of the content.
    is_complete: bool  # No machine was destroyed, and no observer was killed.
    final_histories: dict[Path, dict[int, str]]  # By node directory and record index, a hash of the record.
    final_series: dict[Path, str]  # By node directory, the content of series.txt.
    drivers: list[Log]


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
    return {f"outputs/{path.name}": hash_content(read_store(path) if path.is_dir() else path.read_bytes())
            for path in directory.glob("outputs/[!.]*") if ".part-" not in path.name}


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
    return log


def read_record(directories: list[Path], has_lost_records: bool) -> Record:
    parsed_lines: dict[bytes, tuple[str, list[Any]]] = {}  # All nodes record the same steps.
    programs, commands, drivers = ([read_log(path, parsed_lines) for directory in directories
                                    for path in sorted(directory.glob(f"{kind}-*.jsonl"))]
                                   for kind in ("program", "command", "driver"))
    is_complete = not has_lost_records and all(directory.is_dir() for directory in directories)
    histories = {directory: hash_history_records(directory / "history.zarr")[1] for directory in directories}
    series = {directory: (directory / "series.txt").read_text(errors="replace") for directory in directories
              if (directory / "series.txt").exists()}
    return Record(programs, commands, {directory: hash_outputs(directory) for directory in directories}, is_complete,
                  histories, series, drivers)

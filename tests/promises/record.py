"""Reads the directories that promise_recorder and observe_command.py write. README.md describes the events."""

import hashlib
import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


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


def hash_content(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


def hash_outputs(directory: Path) -> dict[str, str]:
    """Hidden files are temporary files, not final paths."""
    return {f"outputs/{path.name}": hash_content(path.read_bytes()) for path in directory.glob("outputs/[!.]*")}


def get_events(logs: list[Log], name: str) -> Iterator[tuple[Log, list[Any]]]:
    return ((log, event) for log in logs for event in log.events[name])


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
    programs, commands = ([read_log(path, parsed_lines) for directory in directories
                           for path in sorted(directory.glob(f"{kind}-*.jsonl"))] for kind in ("program", "command"))
    is_complete = not has_lost_records and all(directory.is_dir() for directory in directories)
    return Record(programs, commands, {directory: hash_outputs(directory) for directory in directories}, is_complete)

#!/usr/bin/env python3
"""Runs `reprise run`, `node` or `collect` in a record directory, and records what a user sees of it.

That is standard output, `reprise status`, output files, the history, the report and the exit status. The command must
have a --run-directory option; this script adds --report, and the recorder's --job. Its paths must be absolute.
"""

import argparse
import dataclasses
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from history_reader import hash_history_records
from record import hash_outputs, list_histories, read_files

POLL_INTERVAL_SECONDS = 0.25
PIPE_CAPACITY_BYTES = 65536


def list_handovers(log_path: Path) -> list[int]:
    """Returns the position of each handover in the standard error of a command."""
    text = log_path.read_text(errors="replace")
    return [int(position) for position in re.findall(r"at the (?:provisional )?checkpoint at task (\d+), ", text)]


class Observer:
    def __init__(self, directory: Path, working_directory: Path, command: list[str],
                 worker_poll_seconds: float = POLL_INTERVAL_SECONDS, job_index: int = 0) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.working_directory = working_directory
        self.command = command
        self.job_index = job_index
        self.is_collection = command[1:2] == ["collect"]
        kind = "collect" if self.is_collection else "command"
        self.name = directory / f"{kind}-{time.time_ns()}-job{job_index}-{os.getpid()}"
        self.log = self.name.with_suffix(".jsonl").open("ab", buffering=0)
        self.file_hashes: dict[str, str] = {}
        self.history_record_counts: dict[Path, int] = {}
        self.worker_poll_seconds = worker_poll_seconds
        self.is_coordinator = False

    def append_event(self, *event: object) -> None:
        self.log.write(json.dumps(event).encode() + b"\n")

    def record_lines(self, descriptor: int) -> None:
        """The lines of one read get the same time. A coordinator prints each batch of lines with one write."""
        remainder = b""
        while data := os.read(descriptor, PIPE_CAPACITY_BYTES):
            read_time = time.time()
            *lines, remainder = (remainder + data).split(b"\n")
            for line in lines:
                self.append_event("line", read_time, line.decode() + "\n")
        if remainder:
            self.append_event("line", time.time(), remainder.decode())

    def get_option(self, name: str) -> str:
        return self.command[self.command.index(name) + 1]

    def is_own_node(self, index: int) -> bool:
        if "--join" in self.command:
            return Path(self.get_option("--run-directory"), f"node-{index}").is_dir()
        return "--index" not in self.command or str(index) == self.get_option("--index")

    def record_status(self) -> None:
        run_directory = self.get_option("--run-directory")
        result = subprocess.run([self.command[0], "status", "--json", "--run-directory", run_directory],
                                capture_output=True, check=False)
        if result.returncode == 0:
            status = json.loads(result.stdout)
            self.append_event("status", time.time(), status["epoch"], status["last_acknowledged_position"])
            own_nodes = [node for node in status["nodes"] if self.is_own_node(node["index"])]
            self.append_event("processes", time.time(), [node["pid"] for node in own_nodes])
            self.is_coordinator = any(node["rank"] == 0 for node in own_nodes)
            if status["state"] == "running" and self.is_coordinator:
                self.append_event("coordinator", time.time(), status["epoch"], status["last_acknowledged_position"])

    def record_files(self) -> None:
        for path, content_hash in hash_outputs(self.working_directory).items() - self.file_hashes.items():
            self.file_hashes[path] = content_hash
            self.append_event("file", path, content_hash)

    def record_history(self) -> None:
        """Reads the new records, and the last one again."""
        for path in list_histories(self.working_directory):
            record_count, hashes = hash_history_records(path, self.history_record_counts.get(path, 0))
            self.history_record_counts[path] = record_count
            if hashes:
                self.append_event("history", time.time(), path.name, list(hashes.items()))

    def record_exit(self, exit_status: int) -> int:
        if exit_status == 0 and self.job_index != 0:
            self.append_event("files", dataclasses.asdict(read_files(self.working_directory)))
        self.append_event("exit", time.time(), exit_status)
        return exit_status if exit_status >= 0 else 128 - exit_status

    def run_collection(self) -> int:
        destination = self.get_option("--destination") if "--destination" in self.command else "0"
        if self.is_own_node(int(destination)):
            self.append_event("destination", time.time())
        with self.name.with_suffix(".stderr").open("w") as error_file:
            return self.record_exit(subprocess.call(self.command, cwd=self.working_directory, stderr=error_file))

    def run_command(self) -> int:
        report_path = self.name.with_suffix(".report")
        with self.name.with_suffix(".stderr").open("w") as error_file:
            process = subprocess.Popen(
                [*self.command[:2], "--report", str(report_path), *self.command[2:], "--job", str(self.job_index)],
                cwd=self.working_directory, stdout=subprocess.PIPE, stderr=error_file)
        signal.signal(signal.SIGTERM, lambda *_: process.terminate())
        assert process.stdout
        reader = threading.Thread(target=self.record_lines, args=(process.stdout.fileno(),))
        reader.start()
        next_poll_time = 0.0
        while process.poll() is None:
            if self.is_coordinator or time.monotonic() >= next_poll_time:
                next_poll_time = time.monotonic() + self.worker_poll_seconds
                self.record_status()
            self.record_files()
            self.record_history()
            time.sleep(POLL_INTERVAL_SECONDS)
        reader.join()
        if process.returncode >= 0 and report_path.exists():
            for recovery in json.loads(report_path.read_text())["recoveries"]:
                self.append_event("recovery", recovery["epoch"], recovery["resumed_position"])
        for position in list_handovers(self.name.with_suffix(".stderr")):
            self.append_event("handover", position)
        return self.record_exit(process.returncode)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--working-directory", type=Path, help="of the command (default: the record directory)")
    parser.add_argument("--worker-poll-seconds", type=float, default=POLL_INTERVAL_SECONDS,
                        help="between two calls of reprise status while the node is not the coordinator")
    parser.add_argument("--job", type=int, default=0, help="the index in a sequence of jobs, from 1")
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    directory = options.record_directory.resolve()
    observer = Observer(directory, options.working_directory or directory, options.command,
                        options.worker_poll_seconds, options.job)
    return observer.run_collection() if observer.is_collection else observer.run_command()


if __name__ == "__main__":
    sys.exit(main())

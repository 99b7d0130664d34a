"""What a driver records of its own actions, and how it ends a run. README.md describes the events."""

import contextlib
import json
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

MAX_STEP_COUNT = 30000
FINAL_STEP_COUNT = 150  # The recorder waits for all nodes every 10 steps, so no process is this far ahead.


class DriverLog:
    def __init__(self, record_directory: Path) -> None:
        record_directory.mkdir(exist_ok=True)
        self.file = (record_directory / "driver-0.jsonl").open("ab", buffering=0)
        self.fault_counts: Counter[str] = Counter()

    def append_event(self, *event: object) -> None:
        self.file.write(json.dumps(event).encode() + b"\n")

    def count_fault(self, name: str, description: str) -> None:
        self.fault_counts[name] += 1
        print(f"{time.strftime('%T')} {time.time():.1f} {name} {description}", flush=True)

    @contextlib.contextmanager
    def record_run(self) -> Iterator[None]:
        """A timeout becomes an event, so that the record of the unfinished run is still checked."""
        try:
            yield
        except TimeoutError as error:
            self.append_event("timeout", time.time(), str(error))
        print("faults:", json.dumps(self.fault_counts))


def request_end_of_run(record_directories: list[Path]) -> None:
    steps = [0]
    for directory in record_directories:
        for path in directory.glob("program-*.jsonl"):
            number, separator, _ = path.read_bytes().rpartition(b'\n["step",')[2][:20].partition(b",")
            steps += [int(number)] if separator and number.isdigit() else []
    for directory in record_directories:
        (directory / "step-count.tmp").write_text(str(max(steps) + FINAL_STEP_COUNT))
        (directory / "step-count.tmp").rename(directory / "step-count")

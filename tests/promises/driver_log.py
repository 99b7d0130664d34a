"""What a driver records of its own actions, and how it ends a run. README.md describes the events."""

import contextlib
import json
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from model import get_bits
from record import list_logs, read_array

MAX_STEP_COUNT = 30000
FINAL_STEP_COUNT = 150  # The recorder waits for all nodes every 10 steps, so no process is this far ahead.


class DriverLog:
    def __init__(self, record_directory: Path) -> None:
        record_directory.mkdir(exist_ok=True)
        self.record_directory = record_directory
        self.job_index = 0
        self.fault_counts: Counter[str] = Counter()

    def append_event(self, *event: object) -> None:
        with (self.record_directory / f"driver-job{self.job_index}.jsonl").open("a") as file:
            print(json.dumps(event), file=file)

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


def export_checkpoint(reprise: str, run_directory: Path, name: str) -> list[list[int]] | str:
    """Returns the bits of the first four fields, or the error."""
    with tempfile.TemporaryDirectory() as directory:
        store = Path(directory, "export.zarr")
        result = subprocess.run([reprise, "export", "--run-directory", run_directory, "--checkpoint", name, store],
                                capture_output=True, text=True, check=False)
        if result.returncode != 0:
            return result.stderr
        return [list(get_bits(read_array(store / str(field)))) for field in range(4)]


def has_event(record_directories: list[Path], job_index: int, name: str) -> bool:
    """Whether a process of the recorder has recorded an event of that name in the job."""
    return any(f'\n["{name}",'.encode() in path.read_bytes()
               for path in list_logs(record_directories, "program", job_index))


def request_end_of_run(record_directories: list[Path], job_index: int = 0) -> int:
    """Returns the step count."""
    steps = [0]
    for path in list_logs(record_directories, "program", job_index):
        number, separator, _ = path.read_bytes().rpartition(b'\n["step",')[2][:20].partition(b",")
        steps += [int(number)] if separator and number.isdigit() else []
    for directory in record_directories:
        (directory / "step-count.tmp").write_text(str(max(steps) + FINAL_STEP_COUNT))
        (directory / "step-count.tmp").rename(directory / f"step-count-{job_index}")
    return max(steps) + FINAL_STEP_COUNT

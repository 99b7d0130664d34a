"""The installation under test, and the entry point of a case. check.py starts each case in namespaces of its own."""

import contextlib
import json
import os
import shutil
import signal
import sys
import traceback
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from .compiler import PROGRAM_CACHE_VARIABLE, SHARED_SOURCE_DIRECTORY, build_program
from .processes import Process, get_arguments, list_children, list_process_tree, require, wait_until
from .trees import InitialFiles, read_text, read_tree, write_tree
from .verdict import Outcome, Verdict

PYTHON = "/usr/bin/python3"
FIRST_USER_ID = 61001
SECOND_USER_ID = 61002
AGENT_PORT = 14000


def read_status(directory: Path | str) -> dict[str, Any]:
    """Returns the content of status.json in `directory`, or that of a run which has not started."""
    with contextlib.suppress(ValueError):
        return dict(json.loads(read_text(Path(directory) / "status.json")))
    return {"state": "", "epoch": 0, "last_acknowledged_position": 0, "workers": [], "spares": [], "message": ""}


def find_agent(launcher: Process, node_index: int) -> int | None:
    children = list_children(launcher.pid)
    return next((pid for pid in children if get_arguments(pid)[1:] == ["agent", str(node_index)]), None)


def get_parent_id(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


class Scenario:
    def __init__(self, prefix: Path, is_control: bool) -> None:
        self.prefix = prefix
        self.is_control = is_control
        self.source_directory = Path(sys.argv[0]).resolve().parent
        self.directory = Path.cwd()
        self.secret_path = self.directory / "secret"
        self.secret_path.touch(0o600)
        self.secret_path.write_text(os.urandom(24).hex())
        self.name_count = 0

    @property
    def reprise(self) -> str:
        return str(self.prefix / "bin/reprise")

    def share_installation(self) -> None:
        """Continues with a copy of the installation that other users can read. Call it before `build_program`."""
        self.prefix = shutil.copytree(self.prefix, self.directory / "prefix", symlinks=True)
        os.environ.update(PKG_CONFIG_PATH=str(self.prefix / "lib/pkgconfig"), HOME=str(self.directory))
        del os.environ[PROGRAM_CACHE_VARIABLE]

    def create_unique_path(self, name: str) -> Path:
        self.name_count += 1
        return self.directory / f"{name}-{self.name_count}"

    def create_directory(self, name: Path | str, user_id: int | None = None, mode: int = 0o755) -> Path:
        path = self.directory / name
        path.mkdir(parents=True, exist_ok=True)
        if user_id is not None:
            os.chown(path, user_id, user_id)
        path.chmod(mode)
        return path

    def enter_directory(self, name: str) -> Path:
        os.chdir(self.create_directory(name))
        return Path.cwd()

    def find_source(self, name: str) -> Path:
        """Returns the case's own file `name`, or else the shared one."""
        path = self.source_directory / name
        return path if path.exists() else SHARED_SOURCE_DIRECTORY / name

    def copy_source(self, name: str) -> str:
        return str(shutil.copy(self.find_source(name), self.directory))

    def build_program(
        self, source_name: str, *options: object, output: Path | str | None = None, is_linked_with_reprise: bool = True
    ) -> str:
        source = self.find_source(source_name)
        path = self.directory / (output or source.stem)
        build_program(source, path, options, is_linked_with_reprise)
        return str(path)

    def start_process(
        self,
        command: Sequence[object],
        cwd: Path | None = None,
        name: Path | str | None = None,
        user_id: int | None = None,
        group_ids: Sequence[int] = (),
        **options: Any,
    ) -> Process:
        """Processes with an equal `name` append to the same files, NAME.stdout and NAME.stderr."""
        if user_id is not None:
            options.update(user=user_id, group=user_id, extra_groups=list(group_ids))
        log_path = self.directory / name if name else self.create_unique_path("process")
        return Process(command, log_path, cwd=cwd, **options)

    def start_reprise(self, *arguments: object, **options: Any) -> Process:
        return self.start_process([self.reprise, *arguments], **options)

    def run_reprise(self, *arguments: object, timeout_seconds: float = 30, **options: Any) -> Process:
        return self.start_reprise(*arguments, **options).wait_for_exit(timeout_seconds)

    def start_run(self, options: str, command: Sequence[object], cwd: Path) -> Process:
        """Starts `command` with the run directory `cwd`/run."""
        return self.start_reprise("run", "--quiet", "--run-directory", "run", *options.split(), "--", *command, cwd=cwd)

    def complete_run(self, options: str, command: Sequence[object], cwd: Path, timeout_seconds: float = 30) -> Process:
        return self.start_run(options, command, cwd).wait_for_exit(timeout_seconds)

    def run_sequential(self, command: Sequence[object], cwd: Path | None = None) -> Process:
        """Runs `command` with --sequential, by default in an empty directory `reference`."""
        if cwd is None:
            shutil.rmtree(self.directory / "reference", ignore_errors=True)
        process = self.complete_run("--sequential", command, cwd or self.create_directory("reference"), 40)
        require(process.status == 0, f"the sequential run failed: {process.describe_result()}")
        return process

    def run_reference(
        self, command: Sequence[object], files: InitialFiles = None, is_sequential: bool = False
    ) -> tuple[list[str], dict[str, bytes]]:
        """Runs `command` directly or with --sequential, and returns its output lines and its files."""
        directory = self.create_directory(self.create_unique_path("reference"))
        write_tree(directory, files)
        launcher = [self.reprise, "run", "--sequential", "--quiet", "--run-directory", f"{directory}.run", "--"]
        process = self.start_process([*(launcher if is_sequential else []), *command], directory).wait_for_exit(60)
        require(process.status == 0, f"the reference run failed: {process.describe_result()}")
        return process.output.splitlines(), read_tree(directory)

    def get_node_arguments(self, hosts: Iterable[str], node_index: int) -> list[object]:
        """Returns the options that `reprise node` and `reprise collect` need on one of `hosts`."""
        address_options: list[object] = ["--hosts", ",".join(hosts), "--index", node_index, "--port", AGENT_PORT]
        return [*address_options, "--secret-file", self.secret_path]

    def start_nodes(self, node_count: int, *arguments: object, indices: Iterable[int] | None = None) -> list[Process]:
        """Starts `reprise node` on loopback addresses. Each replaces {index} in `arguments` by its index."""
        return [
            self.start_reprise(
                "node",
                *self.get_node_arguments(list_loopback_hosts(node_count), index),
                *[str(argument).replace("{index}", str(index)) for argument in arguments],
            )
            for index in (range(node_count) if indices is None else indices)
        ]

    def query_status(self, run_directory: Path | str) -> dict[str, Any]:
        process = self.run_reprise("status", "--json", "--run-directory", run_directory)
        return dict(json.loads(process.output or "{}"))

    def list_checkpoints(self, run_directory: Path | str) -> list[dict[str, Any]]:
        process = self.run_reprise("checkpoints", "--json", "--run-directory", run_directory)
        return list(json.loads(process.output)) if process.status == 0 else []

    def wait_for_checkpoint(self, run_directory: Path | str, min_position: int = 1) -> None:
        wait_until(
            lambda: int(self.query_status(run_directory).get("last_acknowledged_position", 0)) >= min_position,
            f"a checkpoint at task {min_position} or later",
        )

    def wait_for_named_checkpoint(self, run_directory: Path | str, name: str, timeout_seconds: float = 30) -> None:
        wait_until(
            lambda: name in [entry["name"] for entry in self.list_checkpoints(run_directory)],
            f"the checkpoint {name} in {run_directory}",
            timeout_seconds,
        )

    def wait_for_pinned_code(self, run_directory: Path, executable_name: str) -> None:
        names = {executable_name, "libreprise-audit.so"}
        wait_until(
            lambda: names <= {name for _, _, file_names in os.walk(run_directory) for name in file_names},
            f"the pinned copy of {executable_name}",
        )

    def find_program(self, run_directory: Path | str, rank: int) -> int:
        """Returns the process that the status names for `rank`."""

        def find_pid() -> int:
            nodes = self.query_status(run_directory).get("nodes", [])
            return next((int(node["pid"] or 0) for node in nodes if node["rank"] == rank), 0)

        return wait_until(find_pid, f"the program of rank {rank}")

    def signal_program(
        self, run_directory: Path | str, rank: int, signal_number: int = signal.SIGKILL, is_wrapped: bool = False
    ) -> None:
        """With `is_wrapped`, signals the Python program below the script that the agent has started."""
        pid = self.find_program(run_directory, rank)
        if is_wrapped:
            pid = next(child for child in list_process_tree(pid) if get_arguments(child)[:1] == [PYTHON])
        os.kill(pid, signal_number)

    def read_agent_bytes(self, run_directory: Path, node_index: int = 0) -> int:
        """Returns the anonymous resident memory of the agent of `node_index`."""
        agent_id = get_parent_id(self.query_status(run_directory)["nodes"][node_index]["pid"])
        lines = read_text(f"/proc/{agent_id}/status").splitlines()
        return next(int(line.split()[1]) * 1024 for line in lines if line.startswith("RssAnon"))


def list_loopback_hosts(count: int) -> list[str]:
    return [f"127.0.1.{index + 1}" for index in range(count)]


def run_scenario(check_scenario: Callable[[Scenario], Verdict]) -> None:
    """Exits with the outcome. The processes and mounts of the scenario end with its namespaces."""
    try:
        outcome, expected, actual = check_scenario(Scenario(Path(sys.argv[1]), "--control" in sys.argv[2:]))
    except Exception as error:
        traceback.print_exc()
        outcome, expected, actual = Outcome.ERROR, "a scenario that can be carried out", repr(error)
    print(" ".join(f"expected {expected}; got {actual}".split()), flush=True)
    os._exit(outcome if isinstance(outcome, Outcome) else Outcome.PASSES if outcome else Outcome.FAILS)

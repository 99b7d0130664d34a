#!/usr/bin/env python3
"""Resizes, drains, kills and pauses the nodes of a `reprise run` with compiled schedules, and checks the record."""

import argparse
import contextlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from check_record import check_directories
from deployment import STALL_TIMEOUT_SECONDS, Deployment, send_signal, wait_until
from driver_log import MAX_STEP_COUNT, DriverLog, request_end_of_run
from forcing import write_forcing
from model import TILE_SIZE

TILE_COUNT = 24
MAX_NODE_COUNT = 6


class Driver:
    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.deployment = deployment
        self.random = random.Random(seed)
        self.log = DriverLog(deployment.record_directories[0])

    def wait_for_status(self, condition: Callable[[Any], bool], description: str) -> Any:
        deadline = time.monotonic() + STALL_TIMEOUT_SECONDS
        while time.monotonic() < deadline and self.deployment.observers[0].poll() is None:
            for status in self.deployment.list_statuses():
                if status["state"] == "running" and condition(status):
                    return status
            time.sleep(0.1)
        raise TimeoutError(f"expected {description}; the status is {self.deployment.list_statuses()}")

    def wait_for_checkpoint(self) -> None:
        position = self.wait_for_status(bool, "a running epoch")["last_acknowledged_position"]
        self.wait_for_status(lambda status: status["last_acknowledged_position"] > position
                             and status["is_membership_settled"], f"a checkpoint after position {position}")

    def list_active_nodes(self) -> list[int]:
        status = self.wait_for_status(bool, "a running epoch")
        return [node["index"] for node in status["nodes"] if node["rank"] is not None]

    @contextlib.contextmanager
    def record_planned_change(self, name: str, description: str) -> Iterator[None]:
        start_time = time.time()
        self.wait_for_checkpoint()
        self.log.count_fault(name, description)
        yield
        self.wait_for_checkpoint()
        self.wait_for_checkpoint()
        self.log.append_event("planned_change", start_time, time.time(), name)

    def run_client(self, verb: str, argument: str) -> None:
        client = subprocess.Popen([self.deployment.reprise, verb, "--run-directory",
                                   self.deployment.get_run_directory(0), argument])
        if not wait_until(lambda: client.poll() is not None, STALL_TIMEOUT_SECONDS) or client.returncode != 0:
            client.kill()
            raise TimeoutError(f"expected the exit status 0 of reprise {verb} {argument}, got {client.returncode}")

    def resize_run(self) -> None:
        node_count = self.random.randint(2, MAX_NODE_COUNT)
        with self.record_planned_change("resize_under_launcher", f"to {node_count}"):
            self.run_client("resize", f"--nodes={node_count}")
            self.wait_for_status(lambda status: sum(node["rank"] is not None for node in status["nodes"]) == node_count,
                                 f"{node_count} active nodes")

    def drain_node(self) -> None:
        nodes = self.list_active_nodes()
        if len(nodes) > 2:
            node = self.random.choice(nodes)
            with self.record_planned_change("drain_under_launcher", str(node)):
                self.run_client("drain", str(node))

    def cause_recovery(self, name: str, list_pids: Callable[[int], list[int]], signal_number: int) -> None:
        epoch = self.wait_for_status(bool, "a running epoch")["epoch"]
        node = self.random.choice(self.list_active_nodes())
        self.log.count_fault(name, str(node))
        pids = list_pids(node)
        send_signal(pids, signal_number)
        self.wait_for_status(lambda status: status["epoch"] > epoch, f"an epoch after {epoch}")
        send_signal(pids, signal.SIGCONT)

    def kill_program(self) -> None:
        self.cause_recovery("kill_program", self.deployment.list_programs, signal.SIGKILL)

    def kill_agent(self) -> None:
        self.cause_recovery("kill_agent", lambda node: list(self.deployment.list_node_processes(node))[:1],
                            signal.SIGKILL)

    def pause_node(self) -> None:
        if len(self.list_active_nodes()) > 2:
            self.cause_recovery("pause_node", lambda node: list(self.deployment.list_node_processes(node)),
                                signal.SIGSTOP)

    def run_with_faults(self, seconds: float) -> None:
        self.deployment.start_all_commands()
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            self.wait_for_checkpoint()
            self.wait_for_checkpoint()
            self.random.choice([self.resize_run, self.resize_run, self.drain_node, self.kill_program, self.kill_agent,
                                self.pause_node])()
        request_end_of_run(self.deployment.record_directories)
        if not wait_until(lambda: self.deployment.observers[0].poll() is not None, STALL_TIMEOUT_SECONDS):
            raise TimeoutError(f"expected the end of the run within {STALL_TIMEOUT_SECONDS} s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--build-directory", type=Path, default="build", help="holds bin/ and test-bin/")
    parser.add_argument("--seed", type=int, default=1, help="selects the options, the stream and the faults")
    parser.add_argument("--seconds", type=float, default=60, help="no fault starts after this time")
    options = parser.parse_args()
    generator = random.Random(options.seed)
    directory = Path(tempfile.mkdtemp(prefix=f"reprise-resizes-{options.seed}-"))
    run_options = ["--workers", generator.choice("234"), "--spares", generator.choice("01"),
                   "--option", "may_spin=false", "--option", "is_compilation_forced=true",
                   "--checkpoint-interval", "0.5"]
    recorder_options = ["--tiles", str(TILE_COUNT), "--steps", str(MAX_STEP_COUNT), "--seed", str(options.seed),
                        "--history", "--forcing",
                        write_forcing(directory / "forcing", MAX_STEP_COUNT, TILE_COUNT * TILE_SIZE)]
    recorder_options += [generator.choice(["--series", "--loop-state"]), *generator.choice([[], ["--grid"]])]
    print(f"{directory} is kept if the check fails\n", *run_options, "--", *recorder_options, flush=True)
    deployment = Deployment(directory, options.build_directory.resolve(), 4, None, run_options, recorder_options)
    driver = Driver(deployment, options.seed)
    try:
        with driver.log.record_run():
            driver.run_with_faults(options.seconds)
    finally:
        deployment.kill_commands(list(deployment.observers))
    if not check_directories(deployment.record_directories):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())

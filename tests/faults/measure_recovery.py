#!/usr/bin/env python3
"""Measures the wall time that faults cost: runs a command without and with them, alternately.

The command is a `reprise run` of a program whose last line is JSON with a `checksum`.
"""
import argparse
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any


def signal_processes(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        try:
            os.kill(pid, signal_number)
        except ProcessLookupError:
            pass


def read_active_nodes(reprise: str, run_directory: Path) -> dict[int, Any]:
    """Returns their entries of the status, by rank."""
    status = json.loads(subprocess.check_output([reprise, "status", "--json", "--run-directory", str(run_directory)]))
    return {node["rank"]: node for node in status["nodes"] if node["rank"] is not None}


def replace_node(reprise: str, run_directory: Path, rank: int) -> None:
    """Drains the node of `rank`, and adds one. That takes one handover with a spare, and otherwise two."""
    nodes = read_active_nodes(reprise, run_directory)
    for arguments in (["drain", str(nodes[rank]["index"])], ["resize", "--nodes", str(len(nodes))]):
        subprocess.check_call([reprise, *arguments, "--run-directory", str(run_directory)])


def list_node_processes(reprise: str, run_directory: Path, rank: int) -> list[int]:
    """Returns the program of `rank`, its agent and the agent's children."""
    program = read_active_nodes(reprise, run_directory)[rank]["pid"]
    agent = int(Path(f"/proc/{program}/stat").read_text().rpartition(")")[2].split()[1])
    return [program, agent, *map(int, Path(f"/proc/{agent}/task/{agent}/children").read_text().split())]


def has_exited(run: subprocess.Popen[bytes], timeout: float) -> bool:
    try:
        run.wait(timeout)
    except subprocess.TimeoutExpired:
        return False
    return True


def inject_faults(run: subprocess.Popen[bytes], run_directory: Path, options: argparse.Namespace) -> None:
    start_time = time.monotonic()
    for fault_time in options.at:
        if has_exited(run, start_time + fault_time - time.monotonic()):
            return
        if options.fault == "replace":
            replace_node(options.command[0], run_directory, options.rank)
            continue
        pids = list_node_processes(options.command[0], run_directory, options.rank)
        if options.fault == "pause":
            signal_processes(pids, signal.SIGSTOP)
            if not has_exited(run, options.pause_seconds):
                signal_processes(pids, signal.SIGCONT)
        else:
            signal_processes(pids[1:] if options.fault == "crash" else pids[:1], signal.SIGKILL)


def time_run(options: argparse.Namespace, has_faults: bool) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as name, open(Path(name) / "output", "w+") as output:
        directory = Path(name)
        paths = ["--run-directory", str(directory / "run"), "--report", str(directory / "report")]
        start_time = time.monotonic()
        with subprocess.Popen([*options.command[:2], "--quiet", *paths, *options.command[2:]], stdout=output) as run:
            if has_faults:
                inject_faults(run, directory / "run", options)
        seconds = time.monotonic() - start_time
        if run.returncode != 0:
            raise SystemExit(f"the run exited with status {run.returncode}")
        output.seek(0)
        recoveries = json.loads((directory / "report").read_text())["recoveries"]
        return {"seconds": round(seconds, 2), "checksum": json.loads(output.readlines()[-1])["checksum"],
                "reported_lost_seconds": [recovery.get("lost_seconds") for recovery in recoveries]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=["crash", "pause", "kill-program", "replace"], default="crash")
    parser.add_argument("--rank", type=int, default=1)
    parser.add_argument("--at", type=float, nargs="+", default=[10], metavar="SECONDS", help="times of the faults")
    parser.add_argument("--pause-seconds", type=float, default=15)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("command", nargs="+", help="reprise run OPTIONS -- PROGRAM, after --")
    options = parser.parse_args()
    lost_seconds = []
    for _ in range(options.repeats):
        healthy, faulty = time_run(options, False), time_run(options, True)
        print(json.dumps({"without_faults": healthy, "with_faults": faulty}), flush=True)
        if healthy["checksum"] != faulty["checksum"]:
            raise SystemExit("the checksums differ")
        lost_seconds.append(faulty["seconds"] - healthy["seconds"])
    print(f"time lost: median {statistics.median(lost_seconds):.2f} s, at most {max(lost_seconds):.2f} s")


if __name__ == "__main__":
    main()

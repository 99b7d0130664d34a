"""Commands that run branching_model.cpp, pause it after a step, and compute its reference result."""

import os
import shutil
import signal
from pathlib import Path

from .processes import Process, require, wait_until
from .runs import Cluster
from .scenario import Scenario


class Model:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.program = scenario.build_program("branching_model.cpp")

    def format_command(self, arguments: str) -> list[object]:
        return [self.program, *arguments.split()]

    def start_run(self, directory: Path, options: str, arguments: str, pause_step: int = 0) -> Process:
        words = ["run", "--quiet", "--nodes", 3, "--workers", 1, "--run-directory", "run", *options.split()]
        environment = os.environ | {"PAUSE_STEP": str(pause_step)}
        command = self.format_command(arguments)
        return self.scenario.start_reprise(*words, "--", *command, cwd=directory, env=environment)

    def complete_run(self, directory: Path, options: str, arguments: str) -> Process:
        process = self.start_run(directory, options, arguments).wait_for_exit(60)
        require(process.status == 0, f"the run with '{options}' failed: {process.describe_result()}")
        return process

    def interrupt_run(self, directory: Path, options: str, arguments: str, pause_step: int) -> None:
        """Sends SIGINT once the program has completed `pause_step`."""
        process = self.start_run(directory, options, arguments, pause_step)
        wait_until(lambda: "paused" in process.error, f"step {pause_step}")
        process.send_signal(signal.SIGINT)
        require(process.wait_for_exit().status == 130, f"the run was not interrupted: {process.describe_result()}")

    def run_reference(self, arguments: str) -> tuple[list[str], dict[str, bytes]]:
        return self.scenario.run_reference(self.format_command(arguments))


def select_files(files: dict[str, bytes]) -> dict[str, bytes]:
    """Omits the run directory."""
    return {name: content for name, content in files.items() if "run" not in Path(name).parts}


def interrupt_cluster(cluster: Cluster, options: list[str], command: list[object], pause_step: int) -> None:
    """Starts all nodes, and sends SIGINT once the program has completed `pause_step`."""
    cluster.start_nodes(options, ["env", f"PAUSE_STEP={pause_step}", *command])
    wait_until(lambda: any("paused" in agent.error for agent in cluster.agents.values()), f"step {pause_step}")
    for agent in cluster.agents.values():
        agent.send_signal(signal.SIGINT)
    cluster.wait_for_exit()


def replace_disk(cluster: Cluster, node_index: int) -> None:
    shutil.rmtree(cluster.get_disk(node_index))
    cluster.get_working_directory(node_index).mkdir(parents=True)

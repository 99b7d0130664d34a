"""Bug: Promise: U9 (`--overwrite` deletes the earlier run's files; `reprise node` takes the options of `reprise run`).

Trigger: no fault. `reprise node --checkpoint-directory DIR` finishes; the same command with `--overwrite`. The
control has no `--checkpoint-directory`.

The control omits that option.
"""

import os
from pathlib import Path

from harness.machines import NetworkMachines
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def run_nodes(machines, options, command, name):
    for node in range(machines.count):
        machines.start_node(node, options, command, name)
    poll_until(lambda: all(agent.poll() is not None for agent in machines.agents.values()), 45)
    return [agent.poll() for agent in machines.agents.values()]


def check_overwrite(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), "200", "0"]
    machines = NetworkMachines(scenario, 3)
    os.mkdir("shared")
    options = [] if scenario.is_control else ["--checkpoint-directory", Path("shared").resolve()]
    require(run_nodes(machines, options, command, "first") == [0] * 3, "the first run failed")
    statuses = run_nodes(machines, [*options, "--overwrite"], command, "second")
    return (
        statuses == [0] * 3 and read_text("second.stdout") == read_text("first.stdout"),
        "--overwrite to start a new run, with status 0",
        f"statuses {statuses} {read_text('second.stderr').splitlines()[:1]}",
    )


run_scenario(check_overwrite)

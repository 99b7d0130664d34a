"""Bug: A power loss of the coordinator loses lines of standard output from before the acknowledged checkpoint (status
0).

Trigger: `reprise node` on 3 machines, default settings. The coordinator's machine loses power after a checkpoint.
In the control, its processes are killed at the same point and its disk keeps its unsynced writes.

In the control, its processes are killed at the same point, but its disk keeps the unsynced writes.
"""

import subprocess
from pathlib import Path

from harness.disk_image import DiskImage, crash_machine
from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def check_lines(scenario: Scenario) -> Verdict:
    model = scenario.build_program("line_printer.cpp", output="model")
    reference = subprocess.Popen([model], stdout=subprocess.PIPE, text=True)
    disk = DiskImage("machine-0")
    agents = []
    for index in range(len(HOSTS)):
        Path(f"machine-{index}").mkdir(exist_ok=True)
        agents.append(
            scenario.start_process(
                [
                    scenario.reprise,
                    "node",
                    "--hosts",
                    ",".join(f"{host}:{26000 + 5 * node}" for node, host in enumerate(HOSTS)),
                    "--index",
                    index,
                    "--secret-file",
                    Path("secret").resolve(),
                    "--run-directory",
                    "run",
                    "--",
                    model,
                ],
                name=f"node-{index}",
                cwd=f"machine-{index}",
            )
        )
    require(
        poll_until(lambda: read_status("machine-0/run/node-0")["last_acknowledged_position"] > 100, 30), "no checkpoint"
    )
    require(agents[0].poll() is None, "the run ended before the power loss")
    crash_machine(agents[:1], [disk], keeps_unsynced_writes=scenario.is_control)
    statuses = [agent.poll(20) for agent in agents[1:]]
    lines = {
        line
        for index in range(len(HOSTS))
        for line in read_text(f"machine-{index}/run/node-{index}/stdout").splitlines()
    }
    expected_lines = reference.communicate()[0].splitlines()
    missing_lines = [line for line in expected_lines if line not in lines]
    return (
        statuses == [0, 0] and not missing_lines,
        f"status 0, and each of the {len(expected_lines)} lines in some node-INDEX/stdout",
        f"statuses {statuses}, and {len(missing_lines)} lines in none of them {missing_lines[:1] + missing_lines[-1:]}",
    )


run_scenario(check_lines)

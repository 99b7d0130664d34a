"""Bug: Promises: U1 (`--resume` continues on any node count), B3; docs/cluster.md: with a shared run directory,
`--resume` works "on any hosts".

Trigger: `reprise node` (as mpirun and srun start it) on 8 nodes in a shared run directory, SIGTERM, then `reprise
node --resume` on 4. No disk is lost.

The control resumes on 8.
"""

import signal
import subprocess

from harness.processes import poll_until, require, send_signal
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def start_nodes(scenario, node_count, options, command, name):
    hosts = ",".join(f"127.0.0.{node + 1}:{11000 + 5 * node}" for node in range(node_count))
    return [
        scenario.start_process(
            [
                scenario.reprise,
                "node",
                "--hosts",
                hosts,
                "--index",
                node,
                "--secret-file",
                "secret",
                "--run-directory",
                "run",
                *options,
                "--",
                *command,
            ],
            name=name,
        )
        for node in range(node_count)
    ]


def wait_for_statuses(agents, timeout_seconds):
    poll_until(lambda: all(agent.poll() is not None for agent in agents), timeout_seconds)
    return [agent.poll() for agent in agents]


def check_resume(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), "2000", "0"]
    reference = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    agents = start_nodes(scenario, 8, [], command, "first")
    require(poll_until(lambda: read_status("run/node-0")["last_acknowledged_position"] > 0, 30), "no checkpoint")
    send_signal([agent.pid for agent in agents], signal.SIGTERM)
    require(wait_for_statuses(agents, 20) == [143] * 8, "the first job did not stop")
    node_count = 8 if scenario.is_control else 4
    statuses = wait_for_statuses(start_nodes(scenario, node_count, ["--resume"], command, "resume"), 45)
    return (
        statuses == [0] * node_count and read_text("resume.stdout") == reference.communicate()[0],
        f"--resume on {node_count} nodes to finish with status 0, since all 8 node directories are intact and visible",
        f"statuses {statuses} after at most 45 s; {read_status('run/node-0')['message'][:200]}",
    )


run_scenario(check_resume)

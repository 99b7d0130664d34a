"""Bug: SIGTERM to all nodes does not stop a run while one machine's mount of the `--checkpoint-directory` hangs.

Promise: S8.
Trigger: 4 active machines and a spare. Node 2 mounts the shared directory through bindfs, which is suspended. 10 s
later all agents get SIGTERM.
Cause: The program's main thread blocks in its snapshot (checkpoint/shard_writer.cpp:68), which counts neither as a
long task nor as code outside tasks. An agent that knows of the stop has no timeout of its own
(cluster/agent.cpp:255).
"""

import signal

from degraded_run import DegradedRun
from harness.processes import poll_until, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_progress(scenario: Scenario) -> Verdict:
    run = DegradedRun(scenario, 4, 1)
    run.options += ["--checkpoint-directory", run.mount_shared_directory(2) / "checkpoints"]
    run.start_and_measure(3)
    if not scenario.is_control:
        run.hang_shared_directory()
    run.measure_progress(10)
    for agent in run.agents.values():
        agent.send_signal(signal.SIGTERM)
    healthy_agents = [agent for index, agent in run.agents.items() if index != 2]
    poll_until(lambda: all(agent.poll() is not None for agent in healthy_agents), 180, 0.2)
    statuses = [agent.poll() for agent in healthy_agents]
    run.remove_faults()
    wait_for_all(run.agents.values())
    for index in range(run.count):
        run.start_agent(index, "--resume")
    return run.finish_run(
        statuses == [143] * 4, "status 143 on the healthy machines within 180 s", f"the statuses {statuses}"
    )


run_scenario(check_progress)

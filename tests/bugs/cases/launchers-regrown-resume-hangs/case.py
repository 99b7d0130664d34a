"""Bug: After a run on fewer nodes, a `--resume` on all nodes during a partition chooses a deleted checkpoint, and
hangs after the heal.

Trigger: `reprise run --hostfile` with a shared run directory: 9 nodes, SIGTERM; `--resume --nodes 2`, SIGTERM;
`--resume --nodes 9` while the data network of nodes 0 and 1 is cut. The operator stops that command and repeats it.
The cut heals.
"""

import time

from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("configurable_model.cpp"), "steps=1500", "print=10", "sleep=200"]
    expected = scenario.run_sequential([*program[:-1]]).output
    site = Site(scenario, 9, is_shared=True)

    def start_run(node_count: int, *options: str) -> Process:
        return site.start_launcher(
            "login", site.names, "--nodes", node_count, "--interface", "eth1", "--workers", 1, *options, "--", *program
        )

    def stop_at_step(run: Process, step: int) -> str:
        wait_until(lambda: f"step {step} " in run.output, f"the line of step {step}", 30)
        require(site.stop_commands([run]) == [143], f"SIGTERM did not stop the run: {run.describe_result()}")
        return run.output

    output = stop_at_step(start_run(9), 50)
    output += stop_at_step(start_run(9 if scenario.is_control else 2, "--resume"), 250)
    position = site.read_status()["last_acknowledged_position"]
    for name in site.names[:2]:
        site.filter_packets(name, "iifname eth1")
    for is_repeat in (False, True):
        run = start_run(9, "--resume")
        deadline = time.monotonic() + 12
        wait_until(
            lambda: " starts on 7 of 9 nodes" in run.error or time.monotonic() > deadline,
            "an epoch without nodes 0 and 1",
            15,
        )
        if not is_repeat:  # The operator stops the command, and repeats it.
            site.stop_commands([run])
            output += run.output
    for name in site.names[:2]:
        site.remove_filter(name)
    output += run.wait_for_exit(20).output
    print(*[line[:300] for line in run.error.splitlines() if "waiting for nodes" not in line], sep="\n")
    return (
        run.status == 0 and output == expected,
        f"a run that continues from task {position} and finishes once all nodes are back",
        f"status {run.status}, and the last checkpoint at task {site.read_status()['last_acknowledged_position']}",
    )


run_scenario(run_steps)

"""Bug: With loop state, the second restart after the loss of rank 0's disk reads the run's own later file (wrong
answer, status 0).

Trigger: separate disks, `register_loop_state`, and a loop that reads and rewrites `total.txt` every 10 steps.
SIGTERM; machine 0 gets an empty disk; `--resume`; SIGTERM; `--resume`. The loop state is complete, and no skipped
iteration touches a file (this is not known bug 1.1 or 1.2).
"""

import shutil

from harness.machines import LoopbackMachines
from harness.processes import require, stop_all, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("tally.cpp"), 0 if scenario.is_control else 1]
    reference = scenario.directory / "reference"
    reference.mkdir()
    require(scenario.start_process(program, cwd=reference).wait_for_exit(40).status == 0, "the reference run failed")
    expected = (reference / "total.txt").read_text().strip()
    machines = LoopbackMachines(scenario, 4)

    def run_until(line, *options):
        nodes = machines.start_commands("node", *options, "--", *program)
        wait_until(lambda: any(line in node.output for node in nodes), f"the line {line!r}", 30)
        require(stop_all(nodes) == [143] * 4, f"the run did not stop: {nodes[0].describe_result()}")

    run_until("step 300\n")
    # Machine 0 gets a new disk.
    shutil.rmtree(machines.disks[0])
    machines.disks[0].mkdir()
    run_until("step 600\n", "--resume")
    nodes = machines.start_commands("node", "--resume", "--", *program)
    statuses = wait_for_all(nodes, 40)
    print(nodes[0].error)
    totals = [(disk / "total.txt").read_text().strip() for disk in machines.disks if (disk / "total.txt").exists()]
    return (
        statuses == [0] * 4 and totals == [expected],
        f"status 0 and the total {expected}",
        f"statuses {statuses} and the totals {totals}",
    )


run_scenario(run_steps)

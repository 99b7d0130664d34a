"""Bug: A recovery refuses the run's own output as an added input.

Trigger: Each machine has its own working directory, and the declared output is in a directory that they share. The
program tests whether the output exists before it writes it. Node 2 is killed after the publication.

Control: The machines share the working directory too.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome

EXPECTED = (0, [f"step {step} {step}.0" for step in range(1, 11)], "3.0\n")


def check_recovery(scenario: Scenario) -> Verdict:
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    output_path = scenario.create_directory("project") / "level.txt"
    cluster = Cluster(scenario, 3, is_working_directory_shared=scenario.is_control)
    cluster.start_nodes(["--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py"), output_path])
    cluster.wait_for_line("step 5 ")
    wait_until(output_path.exists, "the output")
    cluster.kill_node(2)
    wait_until(lambda: cluster.query_status(0)["epoch"] > 1 or cluster.agents[0].poll() is not None, "the recovery")
    marker.touch()
    status = cluster.wait_for_exit()
    is_exact = (status, cluster.read_lines(), read_text(output_path)) == EXPECTED
    return select_outcome(is_exact, status == 1), "status 0", format_outcome(cluster, status, cluster.read_lines()[-1:])


run_scenario(check_recovery)

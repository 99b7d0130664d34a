"""Bug: A recovery hangs, because the spare waits for a file that the checkpoint records as absent.

Trigger: separate disks. Only the spare has the stale lock file of a previous job, whose removal `main` awaits. Node 0
is lost, and the run must stop. In the control, the spare has no such file.
"""

import time

from harness.refusals import check_leftover_refusal
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict

EXIT_TIMEOUT_SECONDS = 22


def check_takeover(scenario: Scenario) -> Verdict:
    run = Cluster(scenario, 4)
    write_tree(run.get_working_directory(3), {} if scenario.is_control else {"case.lock": b""})
    time.sleep(0.2)  # The ctime of case.lock must precede the creation of the run directory.
    run.start_nodes(["--checkpoint-interval", 0.5, "--spares", 1], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("step 59")
    run.kill_node(0)
    status = run.wait_for_exit(EXIT_TIMEOUT_SECONDS)
    if not scenario.is_control:
        return check_leftover_refusal(run, status, {"case.lock": ""})
    actual = status, run.read_lines()[-1]
    expected = 0, "step 79 20.0"
    return actual == expected, f"the status and last line {expected}", str(actual)


run_scenario(check_takeover)

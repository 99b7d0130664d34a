"""Bug: With a site's etcd, a restored backup that lacks one node's directory cannot be resumed.

Trigger: a stopped case is saved, the run continues, and the case is replaced by the backup, which has two of the three
node directories. The control uses the agents' own etcd.
"""

import shutil

from harness.branching import Model
from harness.etcd import start_etcd
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=30 name=10"


def check_backup(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    expected_lines, _ = model.run_reference(ARGUMENTS)
    options = "" if scenario.is_control else " ".join(map(str, start_etcd(scenario)))
    case = scenario.create_directory("case")
    model.interrupt_run(case, options, ARGUMENTS, 12)
    run_checked("tar", "-cf", "backup.tar", "--exclude=case/run/node-0", "case")
    model.interrupt_run(case, f"{options} --resume", ARGUMENTS, 22)
    shutil.rmtree(case)
    run_checked("tar", "-xf", "backup.tar")
    resumed = model.start_run(case, f"{options} --resume", ARGUMENTS).wait_for_exit(15)
    listing = scenario.run_reprise("checkpoints", "--run-directory", case / "run")
    is_correct = resumed.status == 0 and resumed.output.splitlines() == expected_lines
    waiting_line = next((line for line in resumed.error.splitlines() if "waiting" in line), "")
    actual = f"status {resumed.status}, '{waiting_line[:130]}'; then `checkpoints` has status {listing.status}"
    return is_correct, f"status 0, {expected_lines}", actual


run_scenario(check_backup)

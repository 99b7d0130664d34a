"""Bug: A recovery in a branch gives `main` the file sizes of an earlier branch, with status 0 (F2).

Trigger: `main` logs the size of a task's file, which changes only in the earlier branch. Rank 0 is killed in the later
one. The control omits the failure.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_log(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    command = [PYTHON, scenario.copy_source("model.py")]
    options = ["--nodes", 1, "--checkpoint-interval", 0]
    run = LocalRun(scenario)
    require(run.run_to_end(options, [*command, "storm"]) == 0, "the first branch failed")
    run.start_launcher([*options, "--resume-from", "spin-up"], [*command, "calm"])
    run.wait_for_line("calm 12")
    if not scenario.is_control:
        run.kill_program(0)
    status = run.wait_for_exit()
    sizes = [int(word) for word in run.read_files()["calm.log"].split()]
    return (status, sizes) == (0, [0] * 15), "the size 0 in all 15 steps", format_outcome(run, status, sizes)


run_scenario(check_log)

"""Bug: After a recovery, a hard link to an output is a separate file, and a later `chmod` misses the output.

Trigger: `main` links an output, rank 0's program is killed once, and `main` changes the mode through the link.

Control: no fault.
"""

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_link(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 3, "--checkpoint-interval", 0.3], [PYTHON, scenario.copy_source("link_model.py")])
    if not scenario.is_control:
        wait_until(lambda: run.get_checkpoint_position() >= 3, "a checkpoint after 3 tasks")
        run.kill_program(0)
    status = run.wait_for_exit()
    table, link = (run.working_directory / name for name in ["table.txt", "latest.txt"])
    expected = "mode 400, same file: True"
    actual = f"mode {table.stat().st_mode & 0o777:o}, same file: {table.samefile(link)}"
    return (status, actual) == (0, expected), f"status 0, {expected}", format_outcome(run, status, actual)


run_scenario(check_link)

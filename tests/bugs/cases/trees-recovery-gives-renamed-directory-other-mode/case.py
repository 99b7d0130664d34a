"""Bug: After a recovery, an original directory has the mode 0700 instead of 0755.

Trigger: The script renames it to a path at which `cp -a` had created another directory. Rank 0 is killed.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_mode(scenario: Scenario) -> Verdict:
    script = f"cp -a template case; mv case spin-up; mv next case; {PYTHON} {scenario.copy_source('model.py')} 30 0"
    run = LocalRun(scenario, {"template/input": "1\n", "next/input": "2\n"})
    expected_mode = (run.working_directory / "next").stat().st_mode
    run.start_launcher(["--nodes", "2"], ["bash", "-c", script])
    if not scenario.is_control:
        scenario.wait_for_checkpoint(run.run_directory)
        run.kill_program(0)
    status = run.wait_for_exit()
    mode = (run.working_directory / "case").stat().st_mode
    return (
        (status, mode) == (0, expected_mode),
        f"status 0, {oct(expected_mode)}",
        format_outcome(run, status, oct(mode)),
    )


run_scenario(check_mode)

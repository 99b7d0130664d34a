"""Bug: After a skipped launch with an output, a recovery sees what the failed epoch has since done to that file.

Trigger: a task writes a file before the checkpoint. After it, a predicated launch with the same path is skipped, and
`main` appends to the file, reads and removes it, or rotates it. Rank 0 is killed once. The row is then appended twice,
the removed file is absent too early, and the rotated one gets its successor's content. The journal has the old content
under the version of the skipped launch, which the repeat treats as obsolete. The control omits the skipped launches.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_files(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("extremes.py"), "omit" if scenario.is_control else "skip"]
    expected_lines, _ = scenario.run_reference(command, is_sequential=True)
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", "2", "--checkpoint-interval", "0"], command)
    run.wait_for_line("pause")
    run.kill_program(0)
    status = run.wait_for_exit()
    lines = run.read_lines()
    return (status, lines) == (0, expected_lines), expected_lines[-1], format_outcome(run, status, lines[-1])


run_scenario(check_files)

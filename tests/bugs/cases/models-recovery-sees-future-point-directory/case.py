"""Bug: A recovery finds a directory that the failed epoch has created later, for a point of an index launch.

Trigger: the program looks for member3, launches tasks that write member{}/restart.txt, and is killed before the next
checkpoint. Only the directories of point 0 are noted as absent. The control looks for member0.
"""

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_start(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("members.py"), "member0" if scenario.is_control else "member3"]
    command += ["--checkpoint-before-probe"]
    expected_lines, _ = scenario.run_reference(command, is_sequential=True)
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", "2", "--checkpoint-interval", "0"], command)
    for pause_index in range(1):
        run.wait_for_line(f"pause {pause_index}")
        wait_until((run.working_directory / "member3/restart.txt").exists, "the output of point 3")
        run.kill_program(0)
    status = run.wait_for_exit()
    lines = run.read_lines()
    return (status, lines) == (0, expected_lines), expected_lines[-1], format_outcome(run, status, lines[-1])


run_scenario(check_start)

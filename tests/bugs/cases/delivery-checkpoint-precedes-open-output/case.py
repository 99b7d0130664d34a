"""Bug: On a shared file system, a checkpoint precedes the data of an output that its task has not closed.

Trigger: one machine, default options. A task leaves a mapping, a Fortran unit or an unreachable Python file open.
After the next checkpoint, the program is killed. The control kills nothing.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    outcomes = []
    for command in (
        [scenario.build_program("open_output.cpp"), "mapping"],
        [scenario.build_program("report.f90", "-g")],
        [PYTHON, scenario.copy_source("cycle.py")],
    ):
        run = LocalRun(scenario)
        run.start_launcher(["--nodes", 2, "--checkpoint-interval", 1000], command)
        run.wait_for_line("saved")
        if not scenario.is_control:
            run.kill_program(0)
        outcomes.append(format_outcome(run, run.wait_for_exit(), run.read_files()))
    expected = "status 0, {'report.txt': b'42\\n'}"
    return set(outcomes) == {expected}, expected, str(outcomes)


run_scenario(check_scenario)

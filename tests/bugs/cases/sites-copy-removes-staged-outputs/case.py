"""Bug: A copy of a case deletes the staged outputs of another running copy, which ends with status 1.

Trigger: two ensemble members are copies (`cp -a`) of one spun-up case. They run at the same time, and write files with
different names to one results directory. The program of the second is killed once, so its epoch exceeds the first's.
The control omits the kill.
"""

from harness.processes import require, run_checked, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 45


def run_steps(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("member.py")]
    output_directory = scenario.create_directory("results")
    original = scenario.create_directory("spin-up")
    spin_up = scenario.complete_run("--workers 1", [*program, 3, 0, output_directory], original)
    require(spin_up.status == 0, f"the spin-up failed: {spin_up.describe_result()}")
    runs = []
    for member in (1, 2):
        directory = scenario.directory / f"member-{member}"
        run_checked("cp", "-a", original, directory)
        command = [*program, STEP_COUNT, member, output_directory]
        runs.append(scenario.start_run("--workers 1 --resume-from spin-up", command, directory))
    wait_until(lambda: all("step 4 " in run.output for run in runs), "step 4 of both members")
    if not scenario.is_control:
        scenario.signal_program(scenario.directory / "member-2/run", 0)
    statuses = [run.wait_for_exit(60).status for run in runs]
    return statuses == [0, 0], "status 0 for both members", f"{statuses}; member 1 has {runs[0].describe_result()}"


run_scenario(run_steps)

"""Bug: A recovery applies a task's update of a file twice, with status 0.

Trigger: the task's script opens the file for reading and writing, and its command reads and writes that descriptor.
Rank 0 is then killed. The control omits the failure.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_counter(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    (run.working_directory / "counter").write_text("0000\n")
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("step 10")
    if not scenario.is_control:
        run.kill_program(0)
    status = run.wait_for_exit()
    counter = run.read_files()["counter"]
    is_refused = not scenario.is_control and status == 1 and "a task reads counter," in run.launcher.error
    is_exact = (status, counter) == (0, b"0014\n")
    return is_exact or is_refused, "the count 14, or a refusal", format_outcome(run, status, counter)


run_scenario(check_counter)

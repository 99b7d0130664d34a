"""Bug: After a copy of the run directory has been resumed, the original hangs, and so does a restored backup.

Trigger: the run directory is on another file system than the working directory, which then holds the earlier versions
of files. The program appends to a log. `cp -a run trial`; the copy is resumed twice, and then the original. In the
control, both directories are on one file system. Otherwise the copy must be refused.
"""

from pathlib import Path

from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    model = [scenario.build_program("configurable_model.cpp"), "log=10", "store=20", "request=1"]
    scenario.run_sequential([*model, "steps=160"])
    scratch = scenario.create_directory("scratch")
    if not scenario.is_control:
        run_checked("mount", "-t", "tmpfs", "tmpfs", scratch)
    scenario.enter_directory("case")

    def run_model(name: str, step_count: int, *options: str) -> int | None:
        arguments = ["run", "--nodes", 3, "--workers", 1, "--run-directory", scratch / name, *options]
        process = scenario.run_reprise(*arguments, "--", *model, f"steps={step_count}", timeout_seconds=20)
        print(name, step_count, process.describe_result())
        require(process.status != 1 or "cannot resume a copy of" in process.error, process.describe_result())
        return process.status

    require(run_model("run", 40) == 0, "the first run failed")
    run_checked("cp", "-a", scratch / "run", scratch / "trial")
    for step_count in (80, 120):
        status = run_model("trial", step_count, "--resume")
        require(status == (0 if scenario.is_control else 1), f"the copy ended with status {status}")
    status = run_model("run", 160, "--resume")
    is_log_right = Path("log.txt").read_text() == (scenario.directory / "reference/log.txt").read_text()
    return status == 0 and is_log_right, "status 0 and the right log", f"status {status}, right log: {is_log_right}"


run_scenario(run_steps)

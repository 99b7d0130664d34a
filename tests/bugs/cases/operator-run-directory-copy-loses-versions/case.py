"""Bug: A resumed copy of the run directory deletes the file versions that the original's checkpoint needs.

Trigger: the run directory is on another file system than the working directory, which then holds the earlier versions
of files. Each step loads a store and saves it again. `cp -a run trial`; `--resume` of the copy, which must be
refused, and of the original. In the control, no copy runs.
"""

from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def run_steps(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    expected = scenario.run_sequential([program, 8]).output
    scratch = scenario.create_directory("scratch")
    run_checked("mount", "-t", "tmpfs", "tmpfs", scratch)
    scenario.enter_directory("case")
    options = ["run", "--nodes", 3, "--workers", 1, "--run-directory"]
    require(scenario.run_reprise(*options, scratch / "run", "--", program, 4).status == 0, "the first run failed")
    run_checked("cp", "-a", scratch / "run", scratch / "trial")
    if not scenario.is_control:
        trial = scenario.run_reprise(*options, scratch / "trial", "--resume", "--", program, 16)
        is_refused = trial.status == 1 and "cannot resume a copy of" in trial.error
        require(is_refused, f"the copy was not refused: {trial.describe_result()}")
    resumed = scenario.run_reprise(*options, scratch / "run", "--resume", "--", program, 8, timeout_seconds=20)
    outcome = select_outcome(resumed.result == (0, expected), resumed.status == 1)
    return outcome, f"status 0 and {expected!r}", resumed.describe_result()


run_scenario(run_steps)

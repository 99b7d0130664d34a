"""Bug: Each `reprise collect` after an extension restores the empty outputs that an earlier one has collected. It
recreates those that the user has removed, and empties those that the user has filled.

Trigger: no fault. `--output-location local`; collect; the user changes two files; `--resume`; collect. The control's
outputs are not empty.
"""

from harness.processes import require
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    program = scenario.build_program("marker_writer.cpp")
    run = LocalRun(scenario)

    def run_and_collect(step_count: int, *options: str) -> None:
        command = [program, step_count, 4 if scenario.is_control else 0]
        status = run.run_to_end(["--nodes", 3, "--output-location", "local", *options], command)
        require(status == 0, f"the run failed: {run.read_error()}")
        require(run.run_subcommand("collect").status == 0, "reprise collect failed")

    run_and_collect(2)
    removed_path, edited_path = run.working_directory / "out/1.txt", run.working_directory / "out/2.txt"
    removed_path.unlink()
    edited_path.write_text("reviewed")
    run_and_collect(4, "--resume")
    state = (removed_path.exists(), read_text(edited_path))
    return state == (False, "reviewed"), "no 1.txt, and 'reviewed' in 2.txt", state


run_scenario(run_steps)

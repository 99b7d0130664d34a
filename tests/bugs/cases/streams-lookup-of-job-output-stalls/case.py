"""Bug: A run on several nodes stalls for 30 s when `main` looks up the file of the job's output.

Trigger: 3 nodes, no fault. It depends on timing, so the run is repeated. The control looks up another file.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

RUN_COUNT = 6
TIMEOUT_SECONDS = 15


def check_duration(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    command = [PYTHON, scenario.copy_source("model.py"), "other.txt" if scenario.is_control else "job.out"]
    expected = f"status 0 within {TIMEOUT_SECONDS} s"
    for index in range(RUN_COUNT):
        directory = scenario.create_directory(scenario.create_unique_path("work"))
        (directory / "other.txt").touch()
        options = ["--quiet", "--workers", 1, "--nodes", 3, "--run-directory", f"{directory}.run"]
        with open(directory / "job.out", "wb") as output:
            process = scenario.start_reprise("run", *options, "--", *command, cwd=directory, stdout=output)
        status = process.wait_for_exit(TIMEOUT_SECONDS).status
        if status != 0:
            line_count = len((directory / "job.out").read_text().splitlines())
            return False, expected, f"status {status} after {line_count} lines in run {index}"
    return True, expected, "that in all runs"


run_scenario(check_duration)

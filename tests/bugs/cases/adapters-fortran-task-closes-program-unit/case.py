"""Bug: The OPEN of a Fortran task closes the file that the program has since opened with that number (status 0).

Trigger: The program writes to unit 10 while it waits for tasks that use unit 10 for scratch files, with several
kinds of statement. Control: The program uses unit 11, and the node has one worker.
"""

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

EXPECTED_ROWS = [str(word) for step in range(1, 6) for word in (step, 8 * step)]


def check_log(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("scratch_units.f90"), 11 if scenario.is_control else 10]
    for worker_count in [1] if scenario.is_control else [1, 4]:
        directory = scenario.create_directory(f"workers-{worker_count}")
        result = scenario.complete_run(f"--nodes 1 --workers {worker_count}", command, directory)
        rows = read_text(directory / "log.txt").split()
        if result.status != 0 or rows != EXPECTED_ROWS:
            return False, EXPECTED_ROWS, f"{rows} with {worker_count} workers, {result.describe_result()}"
    return True, EXPECTED_ROWS, rows


run_scenario(check_log)

"""Bug: A background child is killed while its `open` waits for the file server, and the run succeeds without its data.

Trigger: No fault. The script ends with `cat summary.txt >> history.dat &`, and history.dat exists with 300 MiB (50
MiB sufficed on a loaded machine).

Control: The script ends with `wait`.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

HISTORY_BYTES = 300 << 20


def check_history(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp")
    directory = scenario.create_directory("work")
    history = directory / "history.dat"
    history.write_bytes(b"x" * HISTORY_BYTES)
    script = f"{model} 20 1 > summary.txt; cat summary.txt >> history.dat &{' wait' if scenario.is_control else ''}"
    process = scenario.complete_run("--nodes 2 --workers 1", ["bash", "-c", script], directory, 60)
    expected_bytes = (directory / "summary.txt").stat().st_size
    appended_bytes = history.stat().st_size - HISTORY_BYTES
    return (
        process.status == 0 and appended_bytes == expected_bytes,
        f"status 0 and {expected_bytes} appended bytes",
        f"{process.describe_result()} and {appended_bytes} appended bytes",
    )


run_scenario(check_history)

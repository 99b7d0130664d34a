"""Bug: Once a FIFO has had an outside reader, the other nodes discard the bytes for a later reader inside the run.

Trigger: the script sends one row to an outside reader. It then creates the FIFO again for its own reader, which opens
it after the writer. The note of the outside reader belongs to the path, and never expires.
The run must stop at the outside reader. Control: the first reader is inside the run too.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("empty_model.c")
    directory = scenario.create_directory("work")
    inside_reader = "cat rows >/dev/null &" if scenario.is_control else ""
    script = f"""mkfifo rows; {inside_reader} echo ready >rows; wait; rm rows
        mkfifo rows; seq 1000 >rows & sleep 1; wc -l <rows; wait; {model}"""
    run = scenario.start_run("--nodes 2 --workers 1", ["bash", "-c", script], directory)
    if scenario.is_control:
        return run.wait_for_exit(40).result == (0, "1000\n"), "status 0 and the line 1000", run.describe_result()
    wait_until((directory / "rows").exists, "the FIFO")
    scenario.start_process(["bash", "-c", "sleep 1; cat rows"], directory)
    message = "a process outside the run has opened the FIFO rows"
    return run.wait_for_exit(40).result == (1, "") and message in run.error, message, run.describe_result()


run_scenario(check_scenario)

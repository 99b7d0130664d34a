"""Bug: The run hangs if a FIFO has an outside reader after a reader inside the run.

Trigger: the script first reads its own FIFO, and later writes to it for an outside reader. `has_reader` stays set, so
rank 0 notes no outside peer, and the other nodes wait in `open` for ever.
The run must stop and name the FIFO. Control: both readers are inside the run.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("empty_model.c")
    directory = scenario.create_directory("work")
    first_use = "echo test >rows & cat rows >/dev/null; wait"
    second_reader = "wc -l <rows &" if scenario.is_control else ""
    script = f"mkfifo rows; {first_use}; touch ready; {second_reader} seq 1000 >rows; wait; {model}; echo done"
    run = scenario.start_run("--nodes 2 --workers 1", ["bash", "-c", script], directory)
    if scenario.is_control:
        return run.wait_for_exit(15).result == (0, "1000\ndone\n"), "1000 rows", run.describe_result()
    wait_until((directory / "ready").exists, "the marker")
    scenario.start_process(["cat", "rows"], directory)
    run.wait_for_exit(15)
    message = "a process outside the run has opened the FIFO rows"
    return run.result == (1, "") and message in run.error, message, run.describe_result()


run_scenario(check_scenario)

"""Bug: The run hangs if concurrent children write to a FIFO whose reader is outside the run. No fault is needed.

Trigger: four background children each write one row. On the other nodes, the server closes its discarding reader when
one child has closed the FIFO, although it has already answered the `open` of the next, which then blocks for ever.
The run must stop and name the FIFO. Control: the reader is inside the run, and gets all rows.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 100


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("empty_model.c")
    directory = scenario.create_directory("work")
    # The script's own descriptor keeps the FIFO open between the children.
    reader = "sort <rows | uniq | wc -l & exec 3>rows" if scenario.is_control else ":"
    script = f"""mkfifo rows; {reader}
        for step in $(seq {STEP_COUNT}); do (for member in 1 2 3 4; do echo $step $member >rows & done; wait); done
        exec 3>&-; wait; {model}; echo done"""
    run = scenario.start_run("--nodes 2 --workers 1", ["bash", "-c", script], directory)
    if scenario.is_control:
        expected = (0, f"{4 * STEP_COUNT}\ndone\n")
        return run.wait_for_exit(60).result == expected, expected, run.describe_result()
    wait_until((directory / "rows").exists, "the FIFO")
    scenario.start_process(["bash", "-c", "exec cat <>rows"], directory)
    run.wait_for_exit(60)
    message = "a process outside the run has opened the FIFO rows"
    return run.result == (1, "") and message in run.error, message, run.describe_result()


run_scenario(check_scenario)

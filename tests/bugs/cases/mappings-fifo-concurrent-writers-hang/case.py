"""Bug: The run hangs if concurrent children write to a FIFO whose reader is outside the run. No fault is needed.

Trigger: four background children each write one row. On the other nodes, the server closes its discarding reader when
one child has closed the FIFO, although it has already answered the `open` of the next, which then blocks for ever.
Control: the children run one after another.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 100


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("empty_model.c")
    directory = scenario.create_directory("work")
    separator = ";" if scenario.is_control else "&"
    script = f"""mkfifo rows
        for step in $(seq {STEP_COUNT}); do for member in 1 2 3 4; do echo $step $member >rows {separator} done; wait
        done; {model}; echo done"""
    run = scenario.start_run("--nodes 2 --workers 1", ["bash", "-c", script], directory)
    wait_until((directory / "rows").exists, "the FIFO")
    reader = scenario.start_process(["bash", "-c", "exec cat <>rows"], directory)
    run.wait_for_exit(60)
    row_count = len(reader.output.splitlines())
    return (
        (run.result, row_count) == ((0, "done\n"), 4 * STEP_COUNT),
        f"status 0 and {4 * STEP_COUNT} rows",
        f"{run.describe_result()} and {row_count} rows",
    )


run_scenario(check_scenario)

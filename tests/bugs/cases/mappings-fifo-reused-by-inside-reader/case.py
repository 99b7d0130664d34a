"""Bug: Once a FIFO has had an outside reader, the other nodes discard the bytes for a later reader inside the run.

Trigger: the script sends one row to an outside reader. It then creates the FIFO again for its own reader, which opens
it after the writer. The note of the outside reader belongs to the path, and never expires.
Control: the second FIFO has another name.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("empty_model.c")
    directory = scenario.create_directory("work")
    name = "other" if scenario.is_control else "rows"
    script = f"""mkfifo rows; echo ready >rows; rm rows
        mkfifo {name}; seq 1000 >{name} & sleep 1; wc -l <{name}; wait; {model}"""
    run = scenario.start_run("--nodes 2 --workers 1", ["bash", "-c", script], directory)
    wait_until((directory / "rows").exists, "the FIFO")
    scenario.start_process(["bash", "-c", "sleep 1; cat rows"], directory)
    run.wait_for_exit(40)
    return run.result == (0, "1000\n"), "status 0 and the line 1000", run.describe_result()


run_scenario(check_scenario)

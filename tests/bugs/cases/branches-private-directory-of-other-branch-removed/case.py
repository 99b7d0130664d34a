"""Bug: A successful branch removes the result directory of another branch if the umask is 077 (status 0).

Trigger: A script creates `results-FORCING/` and writes the model's table there. It runs with forcing 1, and then from a
named checkpoint with forcing 2. There is no fault.

Control: The umask is 022.
"""

from harness.comparison import run_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("branching_model.cpp")
    umask = "022" if scenario.is_control else "077"
    script = f"umask {umask}; mkdir -p results-$0; {model} steps=50 name=20 fork=20 forcing=$0 >results-$0/table.txt"
    first = run_program(scenario, ["bash", "-c", script, "1"], "--nodes 2")
    require(first.status == 0, f"the first run ended with status {first.status}")
    expected = (first.directory / "results-1/table.txt").read_bytes()
    second = run_program(scenario, ["bash", "-c", script, "2"], "--nodes 2 --resume-from step-20", previous=first)
    return (
        second.status == 0 and second.files.get("results-1/table.txt") == expected,
        "status 0 and an unchanged results-1/table.txt",
        f"status {second.status} and the files {sorted(second.files)} {second.error[-260:]}",
    )


run_scenario(check_scenario)

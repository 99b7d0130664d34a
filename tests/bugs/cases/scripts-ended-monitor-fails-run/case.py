"""Bug: Regression: a script that ends its monitor loop with `kill $!` fails the finished run after 30 s.

Trigger: No fault. `while true; do free; sleep 60; done > memory.log & ./model; kill $!`. The kill ends the loop, and
its current `sleep` remains, as always.

Control: The redirection is on `free`, so `sleep` does not inherit it.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_monitor(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp")
    loop = "free >> memory.log; sleep 60; done" if scenario.is_control else "free; sleep 60; done > memory.log"
    command = ["bash", "-c", f"while true; do {loop} & {model} 500 1; kill $!"]
    process = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"), 50)
    return select_outcome(process.status == 0, process.status == 1), "status 0", process.describe_result()


run_scenario(check_monitor)

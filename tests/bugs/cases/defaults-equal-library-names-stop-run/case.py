"""Bug: Two different libraries with one file name count as one library that differs between nodes.

Trigger: Tasks on two nodes briefly load member0/plugin.so and member1/plugin.so. There is no fault.

Control: The two file names differ.
"""

from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_result(scenario: Scenario) -> Verdict:
    command: list[object] = [scenario.build_program("model.cpp")]
    for member in range(2):
        path = scenario.create_directory(f"member{member}") / f"plugin{member if scenario.is_control else ''}.so"
        source = f"int get_value(void) {{ return {5 + member}; }}"
        run_checked("gcc", "-shared", "-fPIC", "-xc", "-", "-o", path, input_text=source)
        command.append(path)
    process = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    outcome = select_outcome(process.result == (0, "5\n6\n"), process.status == 1)
    return outcome, "status 0 and the values 5 and 6", process.describe_result()


run_scenario(check_result)

"""Bug: A look-up of ts1 gets the size of ts0, on other nodes and in a fast-forward (false divergence).

Trigger: separate disks, no fault. Output names of 3 bytes differ in their last byte, so their keys collide.
The run is extended. The control uses longer names.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_extension(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")
    name_prefix = "output-" if scenario.is_control else "ts"
    expected_lines, _ = scenario.run_reference([program, 2, name_prefix], is_sequential=True)
    run = Cluster(scenario, 3)
    status = run.run_to_end([], [program, 1, name_prefix])
    status = status or run.run_to_end(["--resume"], [program, 2, name_prefix])
    lines = run.read_lines()
    outcome = select_outcome(status == 0 and lines == expected_lines, status != 0)
    return outcome, expected_lines, format_outcome(run, status, lines)


run_scenario(check_extension)

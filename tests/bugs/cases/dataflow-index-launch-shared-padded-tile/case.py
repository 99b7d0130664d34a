"""Bug: Promises: R4 (an index launch means its loop), R9, R1, B1; also a false T5 error.

Trigger: plain use, no fault. An index launch of 8 or more points on 3 or more nodes reads ONE padded tile
(`field[grid.get_padded_tile(t)]`,

--control issues the equivalent loop.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_index_launch(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("shared_padded.cpp", "-O2"), "loop" if scenario.is_control else "index"]
    expected = f"total {120 * sum(range(30, 42))}\n"  # Tile 3 has the values 31 to 40, and its ghost cells 30 and 41.
    run = scenario.complete_run("--nodes 3 --workers 1", command, scenario.directory, 40)
    return run.result == (0, expected), f"status 0, {expected}", run.describe_result()


run_scenario(check_index_launch)

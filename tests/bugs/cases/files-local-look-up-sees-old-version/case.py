"""Bug: With `--output-location local`, a look-up outside tasks gets an older version of an output.

Trigger: separate disks, `local`. Tasks on nodes 0, 1 and 2 write `track.txt` in turn, and `main` prints its size
after each. The control uses `coordinator`.
"""


from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp")]
    expected_lines, _ = scenario.run_reference(command, is_sequential=True)
    cluster = Cluster(scenario, 3)
    location = "coordinator" if scenario.is_control else "local"
    status = cluster.run_to_end(["--output-location", location, "--placement", "static"], command)
    lines = cluster.read_lines()
    is_refused = not scenario.is_control and status == 1 and "track.txt" in cluster.read_error()
    return (
        select_outcome(status == 0 and lines == expected_lines, is_refused),
        expected_lines,
        format_outcome(cluster, status, lines),
    )


run_scenario(check_scenario)

"""Bug: With `--output-location local`, `load_fields` loads the previous job's store instead of the one just saved.

Trigger: separate disks, `local`. The program starts from `state.zarr`, saves to that path, and later rolls back to
it. The control uses `coordinator`.
"""


from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    _, first_files = scenario.run_reference([program, "create"])
    expected_lines, _ = scenario.run_reference([program, "continue"], first_files)
    cluster = Cluster(scenario, 3, first_files)
    status = cluster.run_to_end(
        ["--output-location", "coordinator" if scenario.is_control else "local"], [program, "continue"]
    )
    lines = cluster.read_lines()
    is_refused = not scenario.is_control and status == 1 and "state.zarr" in cluster.read_error()
    return (
        select_outcome(status == 0 and lines == expected_lines, is_refused),
        expected_lines,
        format_outcome(cluster, status, lines),
    )


run_scenario(check_scenario)

"""Bug: With `--run-directory .`, every node writes the program's files whose names start with `node-`.

Trigger: the run directory is the working or output directory, and `main` appends to `node-levels.txt` (as for mesh
nodes).
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    table = work / ("mesh-levels.txt" if scenario.is_control else "node-levels.txt")
    exit_status = (
        scenario.start_process(
            [scenario.reprise, "run", "--nodes", "3", "--run-directory", ".", "--", model, table.name], work, "run"
        )
        .wait_for_exit(40)
        .status
    )
    rows = table.read_text().split()
    return (
        exit_status == 0 and rows == [str(step) for step in range(1, 11)],
        "status 0 and 10 rows",
        f"status {exit_status} and {len(rows)} rows",
    )


run_scenario(check_product)

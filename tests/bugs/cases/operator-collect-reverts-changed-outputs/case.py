"""Bug: `reprise collect` undoes what code outside tasks did to outputs, with status 0.

Trigger: `--output-location local` with a working directory that rank 0 sees. `main` appends a line to a task's
output, and removes the previous one (a rename is affected too). The run succeeds with the right files. Then
`reprise collect`. No fault.
"""


from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = scenario.build_program("rotate.cpp")
    scenario.run_sequential([program])
    expected = read_tree(scenario.directory / "reference/out")
    location = "coordinator" if scenario.is_control else "local"
    run = scenario.run_reprise(
        "run", "--nodes", 3, "--run-directory", "run", "--output-location", location, "--", program
    )
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    print("before collect:", read_tree("out"))
    collect = scenario.run_reprise("collect", "--run-directory", "run")
    files = read_tree("out")
    return collect.status == 0 and files == expected, f"status 0 and {expected}", f"status {collect.status} and {files}"


run_scenario(run_steps)

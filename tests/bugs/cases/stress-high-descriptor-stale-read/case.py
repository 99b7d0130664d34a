"""Bug: A reader with a descriptor number from 4,096 on misses the program's own writes (silent wrong result, no
fault).

Trigger: 4,100 descriptors are open. `main` opens `levels.txt` for reading, appends a row through a second stream,
and reads all rows.
"""


from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    results = {}
    for name, launcher in (("direct", []), ("run", [scenario.reprise, "run", "--nodes", "2", "--quiet", "--"])):
        work = scenario.create_directory(f"work-{name}")
        (work / "stations.txt").write_text("")
        (work / "levels.txt").write_text("2\n")
        exit_status = (
            scenario.start_process(
                ["prlimit", "--nofile=8192", *launcher, model, 4000 if scenario.is_control else 4100], work, name
            )
            .wait_for_exit(40)
            .status
        )
        results[name] = f"status {exit_status}, {read_text(f'{name}.stdout').strip()}"
    if results["direct"] != "status 0, level 42":
        raise ScenarioError(f"the program without reprise gives {results['direct']}")
    return results["run"] == results["direct"], results["direct"], results["run"]


run_scenario(check_product)

"""Bug: On separate disks, a task's import stops the run if a predicated launch writes beside the module.

Trigger: the importer lists the working directory, which has the dumps. Control: the dumps have no predicate.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["14"]


def check_import(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "plain" if scenario.is_control else "predicated"]
    network = None
    for location in "coordinator", "local":
        run = Cluster(scenario, 2, {"physics.py": "DEPTH = 7\n"}, network=network)
        network = run.network
        status = run.run_to_end(["--placement", "static", "--output-location", location], command)
        actual = format_outcome(run, status, run.read_lines())
        has_restart = any("synchronous" in agent.error for agent in run.agents.values())
        if (status, run.read_lines()) != (0, EXPECTED_LINES) or has_restart:
            return False, f"{EXPECTED_LINES} under {location}, without a restart", actual
    return True, EXPECTED_LINES, actual


run_scenario(check_import)

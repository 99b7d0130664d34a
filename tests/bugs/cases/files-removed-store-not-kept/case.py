"""Bug: A store that the run has loaded and then removed is not kept, so earlier checkpoints cannot be resumed.

Trigger: 3 nodes. `save_fields`, the checkpoint `spun-up`, `load_fields`, `remove_all` of the store; then
`--resume-from spun-up`. The control keeps the store.
"""


from harness.processes import ScenarioError
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "keep" if scenario.is_control else "remove"]
    run = LocalRun(scenario)
    options = ["--nodes", "3", "--placement", "static"]
    if run.run_to_end(options, command) != 0 or run.read_lines() != ["level 101"]:
        raise ScenarioError(f"the first run printed {run.read_lines()}: {run.read_error()}")
    status = run.run_to_end([*options, "--resume-from", "spun-up"], command)
    lines = run.read_lines()[1:]
    return status == 0 and lines == ["level 101"], "status 0, ['level 101']", format_outcome(run, status, lines)


run_scenario(check_scenario)

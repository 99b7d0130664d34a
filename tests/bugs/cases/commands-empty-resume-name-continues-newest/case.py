"""Bug: `--resume-from ""` is taken for `--resume`, and prints the earlier branch's result with status 0 (S6, P4).

Trigger: a script passes an unset variable as the name. The program has loop state. The control passes `spin-up`.
Cause: add_checkpoint_options() accepts an empty name, which find_checkpoint() takes for the newest checkpoint.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_name(scenario: Scenario) -> Verdict:
    program = scenario.build_program("storm_model.cpp")
    case = scenario.create_directory("case")
    require(scenario.complete_run("--nodes 2 --workers 1", [program, 60, 1], case).status == 0, "the first run failed")
    name = "spin-up" if scenario.is_control else ""
    options = ["--quiet", "--nodes", 2, "--workers", 1, "--run-directory", "run", "--resume-from", name]
    run = scenario.run_reprise("run", *options, "--", program, 60, 2, cwd=case)
    if not scenario.is_control:
        return run.status in (1, 2), "a refusal", run.result
    expected = (0, scenario.run_reference([program, 60, 2])[0][0] + "\n")
    return run.result == expected, expected, run.result


run_scenario(check_name)

"""Bug: --resume refuses a change that `accept_changed_input` allows, if the path has a symbolic link.

Trigger: `config` is a link to a directory, and the program reads config/steps after the start of the runtime.

Control: `config` is a directory.
"""

from harness.runs import LocalRun, format_outcome
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp")]
    run = LocalRun(scenario, {"config/steps": "3\n"})
    config_path = run.working_directory / "config"
    if not scenario.is_control:
        config_path.symlink_to(config_path.rename(run.working_directory / "shared-config"))
    require(run.run_to_end(["--nodes", "2"], command) == 0, "the first run failed")
    (config_path / "steps").write_text("5\n")
    status = run.run_to_end(["--nodes", "2", "--resume"], command)
    lines = sorted(set(run.read_lines()))  # An extension repeats the line after the last launch.
    return (status, lines) == (0, list("01234")), "status 0 and 5 lines", format_outcome(run, status, lines)


run_scenario(check_resume)

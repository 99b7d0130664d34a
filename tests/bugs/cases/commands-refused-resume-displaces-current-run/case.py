"""Bug: A refused resume moves the current run's checkpoints aside, so the right `--resume` waits for ever (P2, P8).

Trigger: separate disks, and no fault. A run on the last three hosts of a host file is replaced by an `--overwrite` with
`--nodes 1`, which uses the first. Its resume on all hosts takes the overwritten run, and is refused. Then it is resumed
on its own host. The control omits the refused command.
Cause: the overwritten run's id is taken only from node directories, so select_run() prefers that run. clear_other_run()
moves the other one before the program has matched a checkpoint.
"""

from harness.processes import Process, require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("branching_model.cpp"), "name=10"]
    expected = (0, scenario.run_reference([*command, "steps=30", "forcing=2"])[0][0] + "\n")
    site = Site(scenario, 4)

    def run_model(host_names: list[str], step_count: int, forcing: int, *options: object) -> Process:
        arguments = ["--quiet", "--workers", 1, *options, "--", *command, f"steps={step_count}", f"forcing={forcing}"]
        return site.start_launcher("login", host_names, *arguments).wait_for_exit(30)

    require(run_model(site.names[1:], 20, 1).status == 0, "the first run failed")
    require(run_model(site.names, 20, 2, "--overwrite", "--nodes", 1).status == 0, "the second run failed")
    if not scenario.is_control:
        require(run_model(site.names, 30, 2, "--resume").status in (0, 1), "the resume on all hosts did not end")
    run = run_model(site.names, 30, 2, "--resume", "--nodes", 1)
    return run.result == expected, expected, run.describe_result()


run_scenario(check_resume)

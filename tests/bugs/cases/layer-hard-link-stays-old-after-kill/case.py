"""Bug: If the agent is killed, another hard link of a file that `main` has written keeps the old content.

Trigger: `main` appends to a log that has a second hard link. The run must stop before it changes either name.

Control: The other name is a symbolic link, as the message advises.
"""

import os

from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MESSAGE = "writes to model.log, which has another hard link"


def check_other_link(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario, {"model.log": "job 1\n"})
    log, other_link = run.working_directory / "model.log", run.directory / "other-link.log"
    (os.symlink if scenario.is_control else os.link)(log, other_link)
    run.start_launcher(["--nodes", "2", "--checkpoint-interval", "0.5"], [scenario.build_program("linked_log.cpp")])
    expected = (0, False, True, "job 1\njob 2\n") if scenario.is_control else (1, True, True, "job 1\n")
    actual = (run.wait_for_exit(), MESSAGE in run.read_error(), log.samefile(other_link), other_link.read_text())
    return actual == expected, expected, actual


run_scenario(check_other_link)

"""Bug: A member of the project's group can no longer list or export the checkpoints of a colleague's run.

All packs have mode 0600, although the umask is 002 and the program has used no private file. Both commands report that
the run has no intact copy. With version 0.7.0 they succeed, and so does the resume of a copy of the case.
Trigger: a second user of the group runs the commands. In the control, the owner does.
"""

import os

from harness.processes import require
from harness.scenario import FIRST_USER_ID, PYTHON, SECOND_USER_ID, Scenario, run_scenario
from harness.verdict import Verdict

GROUP_ID = 61003


def check_commands(scenario: Scenario) -> Verdict:
    os.umask(0o002)
    scenario.share_installation()
    os.environ["PYTHONPATH"] = str(next(scenario.prefix.glob("lib/python3*/*-packages")))
    directory = scenario.create_directory("case")
    os.chown(directory, FIRST_USER_ID, GROUP_ID)
    directory.chmod(0o2775)
    scenario.copy_source("small_model.py")
    command = [PYTHON, scenario.copy_source("model.py")]
    options = {"cwd": directory, "group_ids": [GROUP_ID]}
    arguments = ["--quiet", "--run-directory", "run", "--nodes", 2, "--workers", 1, "--", *command]
    run = scenario.run_reprise("run", *arguments, user_id=FIRST_USER_ID, **options)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    user_id = FIRST_USER_ID if scenario.is_control else SECOND_USER_ID
    processes = [
        scenario.run_reprise(*words, "--run-directory", "run", user_id=user_id, **options)
        for words in (["checkpoints"], ["export", "state.zarr"])
    ]
    statuses = [process.status for process in processes]
    return statuses == [0, 0], "the statuses [0, 0]", f"{statuses}, {processes[-1].describe_result()}"


run_scenario(check_commands)

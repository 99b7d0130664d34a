"""A finished run of branching_model.cpp in a directory that two users of one group may write."""

import os
from pathlib import Path

from harness.processes import Process, require
from harness.scenario import FIRST_USER_ID, Scenario

GROUP_ID = 61003


class GroupCase:
    def __init__(self, scenario: Scenario, arguments: str) -> None:
        os.umask(0o002)
        scenario.share_installation()
        self.scenario = scenario
        self.program = scenario.build_program("branching_model.cpp")
        self.directory = scenario.create_directory("project/case")
        for path in (self.directory.parent, self.directory):
            os.chown(path, FIRST_USER_ID, GROUP_ID)
            path.chmod(0o2775)
        run = self.run_model(FIRST_USER_ID, self.directory, "", arguments)
        require(run.status == 0, f"the run failed: {run.describe_result()}")

    def run_command(self, user_id: int, directory: Path, *command: object) -> Process:
        return self.scenario.start_process(command, directory, user_id=user_id, group_ids=[GROUP_ID]).wait_for_exit(60)

    def run_model(self, user_id: int, directory: Path, options: str, arguments: str) -> Process:
        words = f"run --quiet --run-directory run --nodes 2 --workers 1 {options} -- {self.program} {arguments}".split()
        return self.run_command(user_id, directory, self.scenario.reprise, *words)

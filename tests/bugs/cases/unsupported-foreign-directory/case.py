"""Bug: The run stops when a script appends to the user's own file in a colleague's directory.

Trigger: The script has read the file before. In the control, the user owns the directory too.
"""

import os

from exact_script import check_script
from harness.scenario import FIRST_USER_ID, SECOND_USER_ID, Scenario, run_scenario
from harness.verdict import Verdict


def check_table(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    table = scenario.create_directory("project", FIRST_USER_ID if scenario.is_control else SECOND_USER_ID) / "table"
    table.write_text("old\n")
    os.chown(table, FIRST_USER_ID, FIRST_USER_ID)
    return check_script(scenario, f"read row <{table} && echo new >>{table}", table.read_text, "old\nnew\n",
                        scenario.create_directory("work", FIRST_USER_ID), FIRST_USER_ID)


run_scenario(check_table)

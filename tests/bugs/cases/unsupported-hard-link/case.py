"""Bug: The run stops when a script appends to a file with a second hard link.

Trigger: The link exists before the run. In the control, the script creates it.
"""

from exact_script import check_script
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_link(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    (directory / "table").write_text("old\n")
    if not scenario.is_control:
        (directory / "link").hardlink_to(directory / "table")
    script = ("ln table link && " if scenario.is_control else "") + "echo new >>table"
    return check_script(scenario, script, lambda: read_text(directory / "link"), "old\nnew\n", directory)


run_scenario(check_link)

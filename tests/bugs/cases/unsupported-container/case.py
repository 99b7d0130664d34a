"""Bug: The run stops when a script starts a command in a container.

Trigger: The command has its own mount and network namespaces, and appends to a table. The control has no container.
"""

from exact_script import check_script
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_table(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    script = ("env" if scenario.is_control else "unshare --mount --net") + " sh -c 'echo row >>table'"
    return check_script(scenario, script, lambda: read_text(directory / "table"), "row\n", directory)


run_scenario(check_table)

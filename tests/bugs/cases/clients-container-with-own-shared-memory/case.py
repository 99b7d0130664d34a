"""Bug: A child with its own network and PID namespaces and /dev/shm acts on the real files from every node.

Trigger: The tool in the container appends to a table. The run must stop first, although the script ignores the tool's
status. The control has no container.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

CONTAINER = "unshare --mount --net --pid --fork --mount-proc sh -c 'mount -t tmpfs tmpfs /dev/shm && exec \"$@\"' sh"


def check_container(scenario: Scenario) -> Verdict:
    script = f'{"" if scenario.is_control else CONTAINER} sh -c "echo row >>table.txt"; exec "$0"'
    table = scenario.create_directory("work") / "table.txt"
    command = ["bash", "-c", script, scenario.build_program("empty_model.c")]
    process = scenario.complete_run("--nodes 3 --workers 1", command, table.parent)
    expected = (0, False, "row\n") if scenario.is_control else (1, True, None)
    rows = table.read_text() if table.exists() else None
    actual = (process.status, "starts sh in a container" in process.error, rows)
    return actual == expected, expected, actual


run_scenario(check_container)

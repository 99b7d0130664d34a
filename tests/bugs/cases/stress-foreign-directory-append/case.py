"""Bug: Rank 0 cannot append to a writable file that it has read, if it cannot write the directory (silent loss, no
fault).

Trigger: the user owns `gauges.txt` in a colleague's directory (0755). `main` reads it, then appends rows with
`std::ofstream`. The run must stop at that `open`.
"""

import os

from harness.processes import ScenarioError
from harness.scenario import FIRST_USER_ID, SECOND_USER_ID, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    model = scenario.build_program("gauge_table.cpp", output="model")
    work = scenario.create_directory("work", FIRST_USER_ID)
    results = {}
    for name, launcher in (
        ("direct", []),
        ("run", [scenario.reprise, "run", "--nodes", "3", "--run-directory", "run", "--"]),
    ):
        # The user owns the table. Only in the control does the user own its directory too.
        project = scenario.create_directory(f"project-{name}", FIRST_USER_ID if scenario.is_control else SECOND_USER_ID)
        table = project / "gauges.txt"
        table.write_text("row level\n")
        os.chown(table, FIRST_USER_ID, FIRST_USER_ID)
        exit_status = (
            scenario.start_process([*launcher, model, table, "read"], work, name, user_id=FIRST_USER_ID)
            .wait_for_exit(40)
            .status
        )
        results[name] = (exit_status, table.read_text().splitlines())
    if results["direct"][0] != 0 or len(results["direct"][1]) != 7:
        raise ScenarioError(f"the program without reprise gives {results['direct']}")
    if not scenario.is_control:
        actual = (*results["run"], "gauges.txt, whose directory does not let" in read_text("run.stderr"))
        return actual == (1, ["row level"], True), "status 1, the message, and the unchanged file", actual
    return (
        results["run"] == results["direct"],
        "status 0 and 7 lines, as without reprise",
        f"status {results['run'][0]} and {len(results['run'][1])} lines, standard error {read_text('run.stderr')!r}",
    )


run_scenario(check_product)

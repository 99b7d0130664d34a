"""Bug: A resume refuses an input that the program has rewritten, although the file equals the first version.

Trigger: restart.txt is staged again before a run is extended. A file with other content must still be refused.

Control: It is not staged again.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_resume(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    run = LocalRun(scenario, {"restart.txt": "11"})
    restart = run.working_directory / "restart.txt"
    statuses = [run.run_to_end(["--nodes", 2], [*command, 3])]
    for content in ["12"] if scenario.is_control else ["22", "11"]:
        restart.write_text(content)
        statuses.append(run.run_to_end(["--nodes", 2, "--resume"], [*command, 6]))
    expected = ([0, 0] if scenario.is_control else [0, 1, 0], "12", ["step 5 16"])
    actual = (statuses, restart.read_text(), run.read_lines()[-1:])
    return select_outcome(actual == expected, statuses[-1] == 1), expected, format_outcome(run, statuses[-1], actual)


run_scenario(check_resume)

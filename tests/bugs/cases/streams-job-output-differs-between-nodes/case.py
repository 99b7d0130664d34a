"""Bug: On several nodes, a script that reads the file of the job's output fails, since only rank 0 waits for the lines.

Trigger: 3 nodes, no fault. The script searches that file for its last line, or copies it before the model starts.

Control: 1 node.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Outcome, Verdict

SCRIPTS = ['"$@"; seq 20000; echo converged; grep -q converged job.out', 'echo start; cp job.out header.txt; "$@"']


def check_statuses(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    statuses = []
    for script in SCRIPTS:
        statuses.append([])
        for _ in range(5):
            directory = scenario.create_directory(scenario.create_unique_path("work"))
            options = ["--quiet", "--workers", 1, "--nodes", 1 if scenario.is_control else 3]
            command = ["bash", "-c", script, "bash", program, 0, "step", "pause x"]
            with open(directory / "job.out", "wb") as output:
                process = scenario.run_reprise("run", *options, "--", *command, cwd=directory, stdout=output)
            statuses[-1].append(process.status)
    expected = [[0] * 5] * len(SCRIPTS)
    return statuses == expected or Outcome.STOPS, f"the statuses {expected}", f"{statuses}"


run_scenario(check_statuses)

"""Bug: A script that copies the file of the run's standard output gets it without the last lines.

Trigger: `reprise ... -- bash -c './model; seq 20000; cp job.out archive.out' > job.out`, as a launcher and as nodes.

Control: The script sleeps before the copy.
"""

from harness.runs import Cluster, LocalRun
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

STEP_COUNT, NUMBER_COUNT = 20, 20000


def check_copies(scenario: Scenario) -> Verdict:
    script = f"{scenario.build_program('row_writer.cpp')} {STEP_COUNT}; seq {NUMBER_COUNT}; "
    script += f"sleep {3 if scenario.is_control else 0}; cp $0 archive.out"
    local_run, cluster = LocalRun(scenario), Cluster(scenario, 2)
    statuses = [
        local_run.run_to_end(["--nodes", 2], ["bash", "-c", script, local_run.directory / "stdout"]),
        cluster.run_to_end([], ["bash", "-c", script, cluster.directory / "stdout"]),
    ]
    directories = [local_run.working_directory, cluster.get_working_directory(cluster.find_coordinator())]
    line_counts = [len(read_text(directory / "archive.out").splitlines()) for directory in directories]
    return (
        statuses == [0, 0] and line_counts == [STEP_COUNT + NUMBER_COUNT] * 2,
        f"status 0 and {STEP_COUNT + NUMBER_COUNT} lines in both copies",
        f"statuses {statuses} and {line_counts} lines",
    )


run_scenario(check_copies)

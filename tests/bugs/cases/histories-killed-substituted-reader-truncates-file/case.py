"""Bug: SIGKILL to the reader of a redirection to a process substitution truncates its file, with status 0.

Trigger: Rank 0's `tee` in `./model 2> >(tee error.log >&2)`, or `gzip` in `./model 3> >(gzip > rows.gz)`, is killed.

Control: No process is killed.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_script
from harness.verdict import Verdict


def check_files(scenario: Scenario) -> Verdict:
    model = scenario.build_program("row_writer.cpp")
    verdicts = [
        check_script(scenario, f"{model} 200 /dev/stderr 2> >(tee error.log > /dev/null); echo done", "tee"),
        check_script(scenario, f"{model} 200 /dev/fd/3 3> >(gzip -n > rows.gz); echo done", "gzip"),
    ]
    actual = [str(verdict[2])[:9] + str(verdict[2]).rpartition("' and")[2] for verdict in verdicts]
    return all(verdict[0] for verdict in verdicts), "status 0 and the files of a run without faults", actual


run_scenario(check_files)

"""Bug: `xz out/*` after the model fails with "File seems to have been moved, not removing".

Trigger: a job script compresses the outputs of tasks with xz. There is no fault. xz compares the inode of its
descriptor with that of the path before it removes the file, and they differ. The control uses gzip.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_files(scenario: Scenario) -> Verdict:
    compressor = "gzip -n" if scenario.is_control else "xz"
    command = ["bash", "-c", f"{PYTHON} {scenario.copy_source('snapshots.py')} && {compressor} out/*"]
    return compare_results(run_reference_program(scenario, command), run_program(scenario, command, "--nodes 2"))


run_scenario(check_files)

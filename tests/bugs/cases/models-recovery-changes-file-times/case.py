"""Bug: After a recovery, a file of the script is newer than the outputs that followed it, and `find -newer` omits them.

Trigger: a job script touches a stamp file, runs the model and archives the files that are newer than the stamp.
Rank 0 is killed once. The fast-forward creates the stamp again with the present time, while the outputs before the
checkpoint keep theirs. `ls -t`, `make` and `max(paths, key=os.path.getmtime)` go wrong likewise.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --checkpoint-interval 0.5"
SCRIPT = """
touch start.stamp
sleep 0.05
{model}
mkdir archive
find out -type f -newer start.stamp -exec cp {{}} archive ';'
rm -r out
ls archive | wc -l
"""


def check_archive(scenario: Scenario) -> Verdict:
    command = ["bash", "-c", SCRIPT.format(model=f"{PYTHON} {scenario.copy_source('snapshots.py')}")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_checkpoint(run_directory, 40)
        scenario.signal_program(run_directory, 0, is_wrapped=True)

    expected = run_reference_program(scenario, command)
    actual = run_program(scenario, command, OPTIONS, None, None if scenario.is_control else kill_rank_zero, 60)
    return compare_results(expected, actual)


run_scenario(check_archive)

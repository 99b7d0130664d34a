"""Bug: Extending a successful run deletes the results that its job script has archived. The status is 0.

Trigger: after the model, the script runs `gzip level_STEPS.txt`, and copies the result into a directory from `mktemp
-d`. The run is then extended with `--resume` and more steps. `gzip`, `cp` and `mktemp` create their files exclusively,
so the journal marks them as temporary, and `claim_epoch` removes them. It backs up the file, but not the directory.
"""

from harness.comparison import run_program
from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

ARCHIVE_SCRIPT = "cp level_$1.txt $(mktemp -d archive_$1.XXXXXX)/ && gzip level_$1.txt"
CONTROL_SCRIPT = "mkdir archive_$1 && cat level_$1.txt >archive_$1/level.txt && gzip -c level_$1.txt >level_$1.txt.gz"


def check_archived_results(scenario: Scenario) -> Verdict:
    archive_script = CONTROL_SCRIPT if scenario.is_control else ARCHIVE_SCRIPT
    command = ["bash", "-c", f"{PYTHON} {scenario.copy_source('model.py')} $1 && {archive_script}", "job"]
    first = run_program(scenario, [*command, 3], "--nodes 2")
    require(first.status == 0 and "level_3.txt.gz" in first.files, f"the first run failed: {first.error}")
    extended = run_program(scenario, [*command, 6], "--nodes 2 --resume", previous=first)
    lost_names = [name for name, content in first.files.items() if extended.files.get(name) != content]
    return (
        extended.status == 0 and not lost_names,
        "status 0 and all files of the first job",
        f"status {extended.status} and the lost files {lost_names}",
    )


run_scenario(check_archived_results)

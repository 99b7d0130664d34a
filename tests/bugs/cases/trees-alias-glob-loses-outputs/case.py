"""Bug: Without a fault, a script archives none of its outputs, deletes them, and ends with status 0.

Trigger: Two nodes run the model in a directory of `mktemp -d`, and the script passes "$directory"* to tar. The alias
resolves in a path, but a listing has only the name of the first rank 0. So the pattern misses what `rm -r` removes.

The run must stop. Control: One node.
"""

import tarfile

from harness.comparison import run_program
from harness.refusals import check_directory_refusal
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

SCRIPT = """
set -e
directory=$(mktemp -d job-XXXXXX)
(cd "$directory" && {model} 6 6) > "$directory.log"
tar -cf results.tar "$directory"*
rm -r "$directory" "$directory.log"
"""


def check_archive(scenario: Scenario) -> Verdict:
    command = ["bash", "-c", SCRIPT.format(model=f"{PYTHON} {scenario.copy_source('model.py')}")]
    result = run_program(scenario, command, f"--nodes {1 if scenario.is_control else 2}", timeout_seconds=15)
    if not scenario.is_control:
        return check_directory_refusal(result)
    with tarfile.open(result.directory / "results.tar") as archive:
        output_count = sum("/step_" in name for name in archive.getnames())
    return (
        (result.status, output_count) == (0, 6),
        "status 0 and 6 outputs in the archive",
        f"status {result.status}, {output_count} outputs in the archive and the files {sorted(result.files)}",
    )


run_scenario(check_archive)

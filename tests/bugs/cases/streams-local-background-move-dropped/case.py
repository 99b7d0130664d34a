"""Bug: Under `local`, a background job that moves the outputs after the script has ended is killed. The status is 0.

Trigger: separate disks, no fault. The script is `./model; (sleep 1; mv out archive; echo done > done.txt) &`.

Control: The script ends with `wait`.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_archive(scenario: Scenario) -> Verdict:
    script = '"$@"; (sleep 1; mv out archive; echo done > done.txt) &' + (" wait" if scenario.is_control else "")
    program = scenario.build_program("file_operations.cpp")
    command = ["bash", "-c", script, "bash", program, 0, "tile-out out/a 0", "tile-out out/b 3"]
    _, expected_files = scenario.run_reference(command, is_sequential=True)
    run = Cluster(scenario, 3)
    status = run.run_to_end(["--output-location", "local", "--placement", "static"], command, 120)
    status = status or run.collect_outputs()
    files = run.read_files(0)
    actual = format_outcome(run, status, f"{describe_difference(expected_files, files)}: {sorted(files)}")
    return status == 0 and files == expected_files, f"status 0 and {sorted(expected_files)}", actual


run_scenario(check_archive)

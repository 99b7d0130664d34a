"""Bug: Under `local`, a script's `mv` of a directory leaves its store and its remote output behind. The status is 0.

Trigger: separate disks, no fault. The script renames the directory after the program has ended.

Control: The program renames it.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_renamed_directory(scenario: Scenario) -> Verdict:
    script = '"$@" "mv out archive"' if scenario.is_control else '"$@" && mv out archive'
    program = scenario.build_program("file_operations.cpp")
    command = ["bash", "-c", script, "bash", program, 0, "store out/state.zarr", "tile-out out/a 3"]
    _, expected_files = scenario.run_reference(command, is_sequential=True)
    run = Cluster(scenario, 3)
    status = run.run_to_end(["--output-location", "local", "--placement", "static"], command, 120)
    status = status or run.collect_outputs()
    files = run.read_files(0)
    actual = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", actual


run_scenario(check_renamed_directory)

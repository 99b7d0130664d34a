"""Bug: A skipped task's output path makes a new rank 0 lose a renamed output.

Trigger: separate disks. A task writes `draft.txt`, and `main` renames it to `verdict.txt`; a predicated task declares
that path but does not run. Rank 0's machine is lost. The control loses another machine.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = ["out draft.txt", "mv draft.txt verdict.txt", "skip verdict.txt", "checkpoint first", "pause 1"]
    _, expected_files = scenario.run_reference([program, 0, *operations], is_sequential=True)
    command = [program, 100000, *operations]
    run = Cluster(scenario, 4)
    options = ["--checkpoint-interval", 1000]
    run.start_nodes(options, command)
    run.wait_for_line("pause 1")
    run.kill_node(3 if scenario.is_control else 0)
    status = run.wait_for_exit()
    files = run.read_files(run.find_coordinator())
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)

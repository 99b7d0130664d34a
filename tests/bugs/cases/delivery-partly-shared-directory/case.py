"""Bug: A directory that only some machines share counts as shared, so a new rank 0 on another one lacks the outputs.

Trigger: four workers share the working directory, and the spare has its own. Rank 0's machine is lost after an output.
In the control, the spare shares it too.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("file_operations.cpp"), 100000, "out a", "checkpoint first", "pause 1", "out b"]
    options = ["--checkpoint-interval", 1000, "--spares", 1]
    run = Cluster(scenario, 5, is_working_directory_shared=True)
    for index in range(4):
        run.start_node(index, options, command)
    if not scenario.is_control:
        run.shared_directory = None
        scenario.create_directory(run.get_working_directory(4))
    run.start_node(4, options, command)
    run.wait_for_line("pause 1")
    run.kill_node(0)
    status = run.wait_for_exit()
    names = sorted(run.read_files(4))
    return status == 0 and names == ["a", "b"], "status 0, ['a', 'b']", format_outcome(run, status, names)


run_scenario(check_scenario)

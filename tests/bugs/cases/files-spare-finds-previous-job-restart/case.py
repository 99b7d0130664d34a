"""Bug: A spare that gets rank 0 keeps a previous job's files, if `main` cannot run with its other ones.

Trigger: separate disks. Only the spare has `restart` and `done`, with which `main` would take another path, and
`cleared/`, which it removes. Node 0 is lost. The run must stop. In the control, the spare lacks those files.
"""

from harness.refusals import check_leftover_refusal
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, write_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = ["rm cleared", "load-if-present restart", "exit-if-present done 3", "out cleared/a"]
    operations += ["checkpoint first", "pause 1"]
    expected_lines, expected_files = scenario.run_reference([program, 0, *operations], is_sequential=True)
    old_files = {} if scenario.is_control else {"restart": "", "done": "", "cleared/b": ""}
    run = Cluster(scenario, 4)
    write_tree(run.get_working_directory(3), old_files)
    run.start_nodes(["--checkpoint-interval", 1000, "--spares", 1], [program, 100000, *operations])
    run.wait_for_line("pause 1")
    run.kill_node(0)
    status = run.wait_for_exit()
    if not scenario.is_control:
        return check_leftover_refusal(run, status, old_files)
    lines, files = run.read_lines_after_takeover("pause 1"), run.read_files(3)
    actual = format_outcome(run, status, f"{lines}, {describe_difference(expected_files, files)}")
    return (status, lines, files) == (0, expected_lines, expected_files), f"{expected_lines}, equal files", actual


run_scenario(check_scenario)

"""Bug: A recovery stops, because a small input on another file system was removed without a copy.

Trigger: 3 nodes; `forcing` is a symbolic link to another file system, such as /scratch. Each task reads a file of 2
bytes there, `main` removes the files, and a program is killed before the next checkpoint. In the control, the link
stays on one file system.
"""


from harness.processes import run_checked
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp")]
    files = {f"forcing/tile_{tile}.txt": f"{tile + 1}\n" for tile in range(3)}
    expected_lines, _ = scenario.run_reference(command, files, is_sequential=True)
    run = LocalRun(scenario)
    scratch_directory = scenario.create_directory("scratch")
    if not scenario.is_control:
        run_checked("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", scratch_directory)
    (run.working_directory / "forcing").symlink_to(scratch_directory)
    write_tree(run.working_directory, files)
    run.start_launcher(["--nodes", "3", "--placement", "static", "--checkpoint-interval", "0"], command)
    run.wait_for_line("the forcing is removed")
    run.kill_program(2)
    status = run.wait_for_exit()
    lines = run.read_lines()
    return status == 0 and lines == expected_lines, f"status 0, {expected_lines}", format_outcome(run, status, lines)


run_scenario(check_scenario)

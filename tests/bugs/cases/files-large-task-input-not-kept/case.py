"""Bug: A recovery stops, because an input above 16 MiB that another node's task has read was removed without a copy.

Trigger: 3 nodes. Each tile's task reads its forcing file of 17 MiB, `main` removes the files, and one program is
killed before the next checkpoint. The control's files have 15 MiB.
"""


from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp")]
    size = (15 if scenario.is_control else 17) << 20
    files = {f"forcing_{tile}.bin": bytes([tile + 1]) * size for tile in range(3)}
    expected_lines, _ = scenario.run_reference(command, files, is_sequential=True)
    run = LocalRun(scenario, files)
    run.start_launcher(["--nodes", "3", "--placement", "static", "--checkpoint-interval", "0"], command)
    run.wait_for_line("the forcing is removed")
    run.kill_program(2)
    status = run.wait_for_exit()
    lines = run.read_lines()
    return status == 0 and lines == expected_lines, f"status 0, {expected_lines}", format_outcome(run, status, lines)


run_scenario(check_scenario)

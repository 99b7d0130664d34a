"""Bug: A recovery sees the failed epoch's outputs of an index launch, unless the program has looked up point 0.

Trigger: one machine. `main` takes the first number N for which `dump_N_tile_2.txt` (the last tile) is absent, and
launches `dump_N_tile_{}.txt`. One program is killed. The control tests tile 0.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "0" if scenario.is_control else "2"]
    expected_lines, expected_files = scenario.run_reference(command, is_sequential=True)
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "0"], command)
    wait_until(lambda: (run.working_directory / "dump_3_tile_2.txt").exists(), "the fourth dump")
    run.kill_program(2)
    status = run.wait_for_exit()
    lines, files = run.read_lines(), run.read_files()
    got = format_outcome(run, status, f"{lines}, {describe_difference(expected_files, files)}")
    is_right = status == 0 and lines == expected_lines and files == expected_files
    return is_right, f"status 0, {expected_lines}, the files of --sequential", got


run_scenario(check_scenario)

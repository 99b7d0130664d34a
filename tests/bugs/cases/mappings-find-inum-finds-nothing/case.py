"""Bug: `find -inum` matches no file, so "remove all but this inode" removes every restart file, with status 0.

Trigger: `find` compares the operand with the `d_ino` of each entry, which is a hash of the path.
Control: `-samefile`, for which `find` calls `stat`.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    test = "-samefile out/restart3" if scenario.is_control else "-inum $(stat -c %i out/restart3)"
    script = f"""mkdir out; for step in 1 2 3; do echo $step >out/restart$step; done
        {scenario.build_program("empty_model.c")}; find out -type f ! {test} -delete; ls out"""
    command = ["bash", "-c", script]
    return compare_results(run_reference_program(scenario, command), run_program(scenario, command, "--nodes 2"))


run_scenario(check_scenario)

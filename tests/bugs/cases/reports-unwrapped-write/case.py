"""Bug: reports-unwrapped-write.

Trigger: a C program opens an existing file with `O_RDWR`, and its first write is `dprintf`. The control uses
`write`.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def prepare_case(directory):
    (directory / "jobs.txt").write_bytes(b"job 1\n")


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.c")]
    command.append("control" if scenario.is_control else "trigger")
    expected = run_reference_program(scenario, command, prepare=prepare_case)
    return compare_results(expected, run_program(scenario, command, "--nodes 3", prepare=prepare_case))


run_scenario(check_scenario)

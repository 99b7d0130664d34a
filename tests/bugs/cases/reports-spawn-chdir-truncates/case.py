"""Bug: reports-spawn-chdir-truncates.

Trigger: `posix_spawn` with the file actions "change to `post/`" and "open `run.log` with `O_TRUNC`", while the
working directory has a `run.log` of its own. The control names `post/run.log` and omits the first action.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def prepare_case(directory):
    (directory / "post").mkdir()
    (directory / "run.log").write_bytes(b"results of job 1\n")


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.c")]
    command.append("control" if scenario.is_control else "trigger")
    expected = run_reference_program(scenario, command, prepare=prepare_case)
    return compare_results(expected, run_program(scenario, command, "--nodes 3", prepare=prepare_case))


run_scenario(check_scenario)

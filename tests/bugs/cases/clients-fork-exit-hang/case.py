"""Bug: A forked child that ends with `exit()` hangs the run for ever.

Trigger: `main` of a C program forks; the child writes a file and calls `exit(0)`; the parent calls `waitpid`.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_child(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("background_writer.c", "-O2", "-g"), "_exit" if scenario.is_control else "exit"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"), 25)
    return actual.result == (0, "child status 0\nlevel 100\n"), "status 0, 'level 100'", actual.describe_result()


run_scenario(check_child)

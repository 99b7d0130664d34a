"""Bug: A task parameter that is a structure with a span copies only an address, so the task reads later values.

A span of a fixed size and a wide string view must copy their elements. The structure must not compile.
Control: the program has no such structure.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_arguments(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")
    run = scenario.complete_run("--nodes 2 --workers 1", [program], scenario.create_directory("work"))
    if scenario.is_control or run.result != (0, "sum 630\n"):
        return run.result == (0, "sum 630\n"), "sum 630", run.describe_result()
    script = 'g++ -std=c++20 -fsyntax-only -DHAS_STRUCTURE $(pkg-config --cflags reprise) "$0"'
    compiler = scenario.start_process(["sh", "-c", script, scenario.find_source("model.cpp")]).wait_for_exit(200)
    return "must not hold views" in compiler.error, "an error of the compiler", compiler.describe_result()


run_scenario(check_arguments)

"""Bug: Started as `./program`, `main` reads the previous job's version of a task's output file.

Trigger: a plain start, as in the tutorial's step 3. A task writes `volume.txt`, which an earlier job has left, and
`main` then reads it.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_second_run(scenario: Scenario) -> Verdict:
    program = scenario.build_program("read_back.cpp", "-O2", "-g")
    directory = scenario.create_directory("work")
    (directory / "volume.txt").write_text("-1\n")  # The output of an earlier job.
    if scenario.is_control:
        actual = scenario.complete_run("--nodes 1", [program], directory)
    else:
        actual = scenario.start_process([program], directory).wait_for_exit(30)
    return actual.result == (0, "volume 42\n"), "status 0, 'volume 42'", actual.describe_result()


run_scenario(check_second_run)

"""Bug: A background child that outlives `main` is killed, and the run succeeds with its file truncated.

Trigger: `call execute_command_line('gzip -c history.bin > history.bin.gz', wait=.false.)` near the end of the
program.

Control: `wait=.true.`. U13 forbids leaving the process behind, but the run could wait for it or report it.
"""


from harness.processes import ScenarioError, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_archive(scenario: Scenario) -> Verdict:
    command = [
        scenario.build_program("compress_history.f90", "-O2", "-g"),
        "wait" if scenario.is_control else "background",
    ]
    directory = scenario.create_directory("work")
    actual = scenario.complete_run("--nodes 2 --workers 1", command, directory, 60)
    if actual.status != 0:
        return True, "a complete history.bin.gz, or an error", actual.describe_result()

    def is_complete():
        return scenario.start_process(["gzip", "-t", "history.bin.gz"], directory).wait_for_exit(20).status == 0

    try:
        wait_until(is_complete, "the archive", 15)
        return True, "a complete history.bin.gz, or an error", "a complete one"
    except ScenarioError:
        archive = directory / "history.bin.gz"
        state = f"an invalid file of {archive.stat().st_size} bytes" if archive.exists() else "no file"
        return False, "a complete history.bin.gz, or an error", f"status 0 and {state} after 15 s"


run_scenario(check_archive)

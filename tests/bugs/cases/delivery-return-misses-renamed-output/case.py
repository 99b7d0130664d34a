"""Bug: A return to a later checkpoint lacks an output that `main` renames after it.

Trigger: one machine, no fault. A task writes `draft.txt` before the checkpoint `late`, and `main` renames it after
`late`. The finished run gets `--resume-from early`, SIGTERM before that task, and `--resume-from late`. The control
omits the second command.
"""

import signal

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = ["checkpoint early", "pause 1", "out draft.txt", "checkpoint late", "mv draft.txt final.txt"]
    _, expected_files = scenario.run_reference([program, 0, *operations], is_sequential=True)
    command = [program, 100000, *operations]
    run = LocalRun(scenario)
    options = ["--nodes", 3, "--checkpoint-interval", 1000]
    require(run.run_to_end(options, command) == 0, "the first run failed")
    if not scenario.is_control:
        (run.directory / "stdout").write_text("")
        run.start_launcher([*options, "--resume-from", "early"], command)
        run.wait_for_line("pause 1")
        run.launcher.send_signal(signal.SIGTERM)
        require(run.wait_for_exit() == 143, "the second run did not stop")
    status = run.run_to_end([*options, "--resume-from", "late"], command)
    files = run.read_files()
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)

"""Bug: Regression: behind a script, a program that copies its own standard error or standard output to a log hangs at
its end.

Trigger: No fault. The command is `bash -c "./model; echo end"`. Before it creates the Runtime, the program redirects
descriptor 2 into a `tee` child, or descriptor 1 into a pipe that one of its threads reads (as wurlitzer does). At its
end it restores the descriptor and waits for the reader.

Control: The same program without the script.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_readers(scenario: Scenario) -> Verdict:
    source = scenario.copy_source("logging_model.py")
    results = {}
    for reader in ("tee", "thread"):
        model = [PYTHON, source, reader]
        command = model if scenario.is_control else ["bash", "-c", " ".join(model) + "; echo end"]
        process = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory(reader), 20)
        results[reader] = (process.status, "done" in process.output)
    return set(results.values()) == {(0, True)}, "status 0 and 'done' with both readers", results


run_scenario(check_readers)

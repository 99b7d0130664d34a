"""Bug: A resume reads an output in which a copy of its run directory has changed one byte (wrong answer, status 0).

Trigger: a copy of the run directory is extended, and replaces a file and a store. The control omits that.
"""

from harness.processes import Process, require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_reads(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")

    def resume_copy(source: str, value: int) -> Process:
        run_checked("cp", "-a", "run", f"run-{source}")
        options = ["--quiet", "--nodes", 2, "--workers", 1, "--run-directory", f"run-{source}", "--resume"]
        return scenario.run_reprise("run", *options, "--", program, source, value)

    first = scenario.complete_run("--nodes 2 --workers 1", [program, "none", 0], scenario.directory)
    require(first.status == 0, f"the first run failed: {first.describe_result()}")
    require(scenario.is_control or resume_copy("none", 7).status == 0, "the extension of the copy failed")
    readers = [resume_copy(source, 0) for source in ("file", "store")]
    is_right = all(
        reader.result == (0, "0\n") or (not scenario.is_control and reader.status == 1 and "field." in reader.error)
        for reader in readers
    )
    return is_right, "0, or an error that names the output", [reader.describe_result() for reader in readers]


run_scenario(check_reads)

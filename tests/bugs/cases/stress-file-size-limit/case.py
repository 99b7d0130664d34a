"""Bug: A local run crashes with SIGXFSZ if `ulimit -f` is below 1 MiB for each node.

Trigger: `prlimit --fsize=12M reprise run --nodes 12`. The control allows 64 MiB.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_result(scenario: Scenario) -> Verdict:
    limit = ["prlimit", f"--fsize={(64 if scenario.is_control else 12) << 20}"]
    options = ["--nodes", 12, "--workers", 1, "--checkpoint-interval", 0]
    command = [*limit, scenario.reprise, "run", *options, "--", scenario.build_program("model.cpp")]
    process = scenario.start_process(command, scenario.create_directory("work"), "run").wait_for_exit(90)
    return process.status == 0 and process.output == "level 1\n", "status 0 and level 1", process.describe_result()


run_scenario(check_result)

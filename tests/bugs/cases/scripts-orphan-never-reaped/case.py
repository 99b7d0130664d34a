"""Bug: Regression: a script that waits for a detached helper by its pid hangs, because the agent never reaps the
helper.

Trigger: No fault. After the model, the script starts a helper whose parent exits (`pid=$(helper >/dev/null & echo
$!)`, as a daemon does), and waits with `tail --pid=$pid -f /dev/null`.

Control: The script itself is the parent of the helper.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_helper(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp")
    start = "sleep 2 & pid=$!" if scenario.is_control else "pid=$(sleep 2 >/dev/null & echo $!)"
    command = ["bash", "-c", f"{model} 20 1; {start}; tail --pid=$pid -f /dev/null; echo done"]
    process = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"), 20)
    return process.status == 0 and process.output.endswith("done\n"), "status 0 and 'done'", process.describe_result()


run_scenario(check_helper)

"""Bug: After `reprise collect`, an extension reads the previous job's store or an older output (status 0).

Trigger: separate disks, `--output-location local`, no fault. A finished run has not yet used its outputs, and is
collected on another machine than that of rank 0. Its extension loads its store. The control does not collect.
"""

from harness.processes import require, wait_for_all
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_extension(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")
    _, old_files = scenario.run_reference([program, 1, 1000], is_sequential=True)
    expected_lines, _ = scenario.run_reference([program, 3, 1], old_files, is_sequential=True)
    run = Cluster(scenario, 4, old_files)
    options = ["--output-location", "local"]
    require(run.run_to_end(options, [program, 2, 1]) == 0, "the first run failed")
    if not scenario.is_control:
        commands = [[*run.format_command(index, "collect"), "--destination", 1] for index in range(4)]
        require(wait_for_all(list(map(scenario.start_process, commands))) == [0] * 4, "collect failed")
    status = run.run_to_end([*options, "--resume"], [program, 3, 1])
    lines = run.read_lines()
    outcome = select_outcome(status == 0 and lines == expected_lines, status != 0)
    return outcome, expected_lines, format_outcome(run, status, lines)


run_scenario(check_extension)

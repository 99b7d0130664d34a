"""Bug: The resume of a script that 0.4.0 has stopped loses lines if no node has its program.log.

Trigger: As in upgrades-stopped-script-loses-lines. The logs are removed before the resume, which
must stop. `--resume-from` then prints the remaining lines.

Control: The logs stay.
"""

import signal

from harness.processes import require
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    command = ["bash", "-c", f"{scenario.build_program('row_writer.cpp')} 200; echo end"]
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 2], command)
    run.wait_for_line("step 5 ")
    run.launcher.send_signal(signal.SIGTERM)
    require(run.wait_for_exit() == 143, f"the stop failed: {run.read_error()}")
    (run.run_directory / "printed-lines").write_text(f"{len(run.read_lines()) + 1:20}\n")
    if not scenario.is_control:
        for path in run.run_directory.glob("*/program.log"):
            path.unlink()
    stopped_lines = run.read_lines()
    status = run.run_to_end(["--nodes", 2, "--resume"], command)
    if not scenario.is_control:
        is_refused = status == 1 and "No host has its program.log" in run.launcher.error
        if not is_refused or run.read_lines() != stopped_lines:
            return False, "an error that names program.log, and no line", f"status {status}: {run.read_error()}"
        require(run.run_subcommand("export", "state.zarr").status == 0, "the export failed")
        name = scenario.list_checkpoints(run.run_directory)[0]["name"]
        status = run.run_to_end(["--nodes", 2, "--resume-from", name], command)
    line_count = len(run.read_lines())
    return (status, line_count) == (0, 201), "status 0 and 201 lines", f"status {status} and {line_count} lines"


run_scenario(check_lines)

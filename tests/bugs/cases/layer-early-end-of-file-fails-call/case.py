"""Bug: A file call fails with EIO if Linux reports the end of the connection before the file server's reply.

Trigger: That race is rare, so strace makes every second recvmsg() return 0 and leaves the reply queued, as the race
does. The control injects nothing.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_read(scenario: Scenario) -> Verdict:
    program = scenario.build_program("empty_model.c")
    injection = "" if scenario.is_control else "--inject=recvmsg:retval=0:when=1+2"
    run = LocalRun(scenario, {"input.txt": "7\n"})
    tracer = f"strace --output=/dev/null --trace=recvmsg {injection}"
    script = f"{tracer} cat input.txt input.txt input.txt && exec {program}"
    status = run.run_to_end(["--nodes", 1], ["bash", "-c", script], 100)
    lines = run.read_lines()
    return (status, lines) == (0, ["7"] * 3), "status 0 and 3 lines", format_outcome(run, status, lines)


run_scenario(check_read)

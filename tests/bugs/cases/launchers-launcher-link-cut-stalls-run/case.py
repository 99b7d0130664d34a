"""Bug: If only the launcher's link to the coordinator is cut, the run stalls with the state `running`, and the spare
is not used.

Trigger: `reprise run --hostfile --spares 1 --interface eth1` on 4 hosts, for a program that prints. The management
interface (eth0) of rank 0's host fails, while the data network works. Inside `salloc`, with `srun` as the
transport, the result is the same (no progress for 90 s).
"""


from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict

TIMEOUT_SECONDS = 40


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("configurable_model.cpp"), "steps=400", "print=10", "sleep=2000"]
    expected = scenario.run_sequential([*program[:-1]]).output
    site = Site(scenario, 4)
    run = site.start_launcher(
        "login",
        site.names,
        "--spares",
        1,
        "--interface",
        "eth1",
        "--workers",
        1,
        "--checkpoint-interval",
        1,
        "--",
        *program,
    )
    wait_until(lambda: site.read_status().get("last_acknowledged_position", 0) > 0, "the first checkpoint", 30)
    site.filter_packets("wave1", "iifname != lo" if scenario.is_control else "iifname eth0")
    run.poll(TIMEOUT_SECONDS)
    status = site.read_status()
    print(run.error, end="")
    return (
        run.poll() == 0 and run.output == expected,
        f"status 0 and {len(expected.splitlines())} lines",
        (
            f"status {run.poll()}, {len(run.output.splitlines())} lines, state {status['state']}, epoch"
            f" {status['epoch']}, message {status['message']!r}"
        ),
    )


run_scenario(run_steps)

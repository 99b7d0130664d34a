"""Bug: The launcher takes the outcome of one cut-off agent for that of the run: status 143 for a finished run, and the
next failure ends the run.

Trigger: `reprise run --hostfile --interface eth1` on 5 hosts. The other hosts reject the data packets of node 3
(`iptables -A INPUT -s ADDRESS -j REJECT`, which is ICMP port unreachable) for about 25 s or longer. Its ssh
connection stays.
"""


from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("configurable_model.cpp"), "steps=2200", "print=10", "sleep=2000"]
    expected = scenario.run_sequential([*program[:-1]]).output
    site = Site(scenario, 5)
    run = site.start_launcher(
        "login",
        site.names,
        "--interface",
        "eth1",
        "--workers",
        1,
        "--checkpoint-interval",
        1,
        "--failure-timeout",
        4,
        "--",
        *program,
    )
    wait_until(lambda: site.read_status().get("last_acknowledged_position", 0) > 0, "the first checkpoint", 30)
    # `reject` is the default of `iptables -j REJECT`: ICMP port unreachable.
    for name in ("wave1", "wave2", "wave3", "wave5"):
        site.reject_packets(name, "198.51.100.4", "drop" if scenario.is_control else "reject")
    run.wait_for_exit(120)
    print(run.error, end="")
    return (
        run.status == 0 and run.output == expected,
        f"status 0 and {len(expected.splitlines())} lines",
        f"status {run.status}, {len(run.output.splitlines())} lines and the state {site.read_status()['state']}",
    )


run_scenario(run_steps)

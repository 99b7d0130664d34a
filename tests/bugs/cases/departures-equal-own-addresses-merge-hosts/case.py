"""Bug: A run under ssh stalls at its start if each host resolves its own name to an address that all hosts have (N1).

0.7.0 ran there. nss-myhostname gives such an address, as that of docker0 or virbr0.
Trigger: Each host has the bridge address 172.17.0.1, and lists that first for its own name. The other hosts resolve the
name to its cluster address. In the control, each host has another bridge address.
Cause: RemoteLauncher::record_address() takes hosts with an equal SetupReply::numeric_host for one machine, and gives
all nodes the name of the first.
"""

import os

from harness.scenario import Scenario, run_scenario
from harness.site import Site, get_host_number
from harness.verdict import Verdict


def check_start(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 50, "-"]
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "fast")
    site = Site(scenario, 3)
    for name in site.names:
        address = f"172.17.0.{get_host_number(name) if scenario.is_control else 1}"
        path = scenario.directory / f"names-{name}"
        site.run_on_host(
            name,
            f"""ip link add docker0 up type bridge; ip address add {address}/16 dev docker0
            (echo {address} {name}; cat /etc/hosts) > {path}; mount --bind {path} /etc/hosts""",
        )
    launcher = site.start_launcher("login", site.names, "--quiet", "--workers", 1, "--", *command).wait_for_exit(45)
    return launcher.status == 0, "status 0", f"status {launcher.status}: {launcher.error[:200]}"


run_scenario(check_start)

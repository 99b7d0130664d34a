"""Bug: After an upgrade from 0.4.0, a listing has `local` outputs that were launched only later (status 0).

Trigger: separate disks. disks.tar.xz has the disks of `model 2` under version 0.4.0, without `diagnostics`, `etcd`,
`tls` and `pinned-code`. A branch starts at its first checkpoint. An extension starts without the machine that had
rank 0. Each must be exact, or stop and name the file and `reprise export`. In the control, this version makes that run.
"""

from harness.network import Network
from harness.processes import require, run_checked
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--checkpoint-interval", 1000, "--output-location", "local", "--placement", "static"]
RESUMES = [
    (range(3), ["--resume-from", "step-1"], 1, "counts 3 3"),
    (range(1, 3), ["--resume", "--startup-timeout", 1], 3, "counts 3 6 9 9"),
]


def check_listings(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")
    network = Network(3)
    failures = []
    for node_indices, options, step_count, expected_line in RESUMES:
        run = Cluster(scenario, 3, network=network)
        if scenario.is_control:
            require(run.run_to_end(OPTIONS, [program, 2]) == 0, "the first run failed")
            run.agents.clear()
        else:
            run_checked("tar", "xf", scenario.find_source("disks.tar.xz"), "-C", run.directory)
        for index in node_indices:
            run.start_node(index, [*OPTIONS, *options, "--accept-changed-program"], [program, step_count])
        status = run.wait_for_exit()
        error = run.read_error()
        is_refused = status == 1 and "lists out/step-" in error and "`reprise export`" in error and not run.read_lines()
        if not is_refused and (status != 0 or run.read_lines()[-1:] != [expected_line]):
            failures.append(format_outcome(run, status, run.read_lines()))
    return not failures, "the sequential counts, or an error that names the output", failures


run_scenario(check_listings)

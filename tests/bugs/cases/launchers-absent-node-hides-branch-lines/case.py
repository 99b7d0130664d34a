"""Bug: A node that was cut off during `--resume-from` makes the next `--resume` drop lines of standard output.

Trigger: `reprise node` on 7 hosts; SIGTERM at step 700. `--resume-from step-100` while node 1 is cut off; SIGTERM
at about step 300. The cut heals. `--resume` on all nodes, to the end.
"""


from harness.processes import Process, require, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("configurable_model.cpp"), "steps=1000", "print=10", "name=100", "sleep=400"]
    expected = scenario.run_sequential([*program[:-1]]).output.splitlines()[10:]
    site = Site(scenario, 7)

    def start_nodes(*options: str) -> list[Process]:
        return site.start_nodes(site.names, "--workers", 1, *options, "--", *program)

    def read_lines(nodes: list[Process]) -> list[str]:
        return [line for node in nodes for line in node.output.splitlines()]

    def stop_at_step(nodes: list[Process], step: int) -> list[str]:
        wait_until(
            lambda: any(line.startswith(f"step {step} ") for line in read_lines(nodes)), f"the line of step {step}", 45
        )
        require(site.stop_commands(nodes) == [143] * 7, f"SIGTERM did not stop the run: {nodes[0].describe_result()}")
        return read_lines(nodes)

    stop_at_step(start_nodes(), 700)
    if not scenario.is_control:
        site.filter_packets("wave2")
    lines = stop_at_step(start_nodes("--resume-from", "step-100"), 250)
    site.remove_filter("wave2")
    nodes = start_nodes("--resume")
    require(wait_for_all(nodes) == [0] * 7, f"the resume failed: {nodes[0].describe_result()}")
    print(nodes[0].error, end="")
    lines += read_lines(nodes)
    missing_lines = [line for line in expected if line not in lines]
    return (
        lines == expected,
        f"the {len(expected)} lines that follow step 100",
        (
            f"status 0 and {len(lines)} lines; the first and the last missing one:"
            f" {missing_lines[:1] + missing_lines[-1:]}"
        ),
    )


run_scenario(run_steps)

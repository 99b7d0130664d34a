"""Bug: Machines without a domain name do not count as the third failure domain, so files of a checkpoint lie in only
two.

Promise: M12. docs/cluster.md: if the nodes have at least two names, those without one form a further domain.

Trigger: Three machines are in the domain east, three in west, and the seventh has no name.

Cause: record_member() stores no entry for a node without a name, so count_required_domains() does not see it.

Control: The seventh machine is in the domain north.
"""

from growing_cluster import GrowingCluster
from harness.processes import require, stop_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_copies(scenario: Scenario) -> Verdict:
    domains = 3 * ["east"] + 3 * ["west"] + ["north" if scenario.is_control else ""]
    cluster = GrowingCluster(scenario, len(domains), len(domains))
    for index, domain in enumerate(domains):
        cluster.start_machines([index], *(["--failure-domain", domain] if domain else []))
    cluster.wait_for_checkpoints(0, 4)
    require(set(stop_all(list(cluster.agents.values()))) == {143}, "the run did not stop")
    holders: dict[str, list[int]] = {}
    for index in range(len(domains)):
        for path in cluster.get_node_directory(index).glob("checkpoints/*.pack"):
            holders.setdefault(path.name, []).append(index)
    # Garbage collection may have begun to remove a file that has fewer copies.
    copy_sets = [indices for indices in holders.values() if len(indices) >= 3]
    require(copy_sets, "no file has three copies")
    narrow_count = sum(len({domains[index] for index in indices}) < 3 for indices in copy_sets)
    return narrow_count == 0, "each file in three domains", f"{narrow_count} of {len(copy_sets)} files in fewer"


run_scenario(check_copies)

"""Machines as network namespaces on one bridge."""

from collections.abc import Iterable

from .processes import run_checked

UNUSED_MAC_ADDRESS = "02:00:00:00:00:99"


def get_mac_address(index: int) -> str:
    return f"02:00:00:00:01:{index:02x}"


class Network:
    """Machine N has the namespace nodeN with the interface eth0, which is connected to the bridge's portN."""

    def __init__(self, machine_count: int) -> None:
        self.hosts = [f"198.51.100.{index + 1}" for index in range(machine_count)]
        script = ["link add bridge0 up type bridge"]
        for index in range(machine_count):
            script += [f"netns add node{index}", f"link add port{index} type veth peer name eth0 netns node{index}"]
            script += [f"link set port{index} master bridge0 up"]
        run_checked("ip", "-batch", "-", input_text="\n".join(script))
        for index, host in enumerate(self.hosts):
            script = [f"address add {host}/24 dev eth0", "link set lo up"]
            script += [f"link set eth0 address {get_mac_address(index)} up"]
            # Permanent entries do not count against the limit of the neighbour table, which all namespaces share.
            script += [self.format_neighbour(other, False) for other in range(machine_count) if other != index]
            self.configure_machine(index, script)

    @staticmethod
    def configure_machine(index: int, script: list[str]) -> None:
        run_checked("ip", "-n", f"node{index}", "-batch", "-", input_text="\n".join(script))

    @staticmethod
    def get_command_prefix(index: int) -> list[str]:
        return ["ip", "netns", "exec", f"node{index}"]

    def format_neighbour(self, index: int, is_cut: bool) -> str:
        address = UNUSED_MAC_ADDRESS if is_cut else get_mac_address(index)
        return f"neighbour replace {self.hosts[index]} dev eth0 lladdr {address} nud permanent"

    def set_cut(self, indices: Iterable[int], other_indices: list[int], is_cut: bool = True) -> None:
        """Drops or restores the packets between the two groups, in both directions."""
        for index in indices:
            for other in other_indices:
                self.configure_machine(index, [self.format_neighbour(other, is_cut)])
                self.configure_machine(other, [self.format_neighbour(index, is_cut)])

    def set_link_state(self, index: int, state: str) -> None:
        self.configure_machine(index, [f"link set eth0 {state}"])

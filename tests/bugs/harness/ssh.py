"""The keys and settings with which the hosts of a case reach each other through ssh."""

from collections.abc import Mapping
from pathlib import Path

from .processes import run_checked
from .scenario import Scenario


class SshSetup:
    def __init__(self, scenario: Scenario, addresses: Mapping[str, str]) -> None:
        """`addresses` has the address of each host name."""
        self.scenario = scenario
        directory = scenario.create_directory("ssh/home").parent
        entries = ["127.0.0.1 localhost", *(f"{address} {name}" for name, address in addresses.items())]
        (directory / "names").write_text("\n".join(entries) + "\n")
        run_checked("mount", "--bind", directory / "names", "/etc/hosts")
        Path("/run/sshd").mkdir()
        for name in ("host_key", "user_key"):
            run_checked("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / name)
        (directory / "known_hosts").write_text("* " + (directory / "host_key.pub").read_text())
        self.server_config_path = directory / "sshd_config"
        self.server_config_path.write_text(
            f"HostKey {directory}/host_key\nAuthorizedKeysFile {directory}/user_key.pub\n"
            f"SetEnv HOME={directory}/home\nStrictModes no\nPidFile none\nPasswordAuthentication no\nUsePAM no\n"
        )
        self.config_path = directory / "ssh_config"
        self.config_path.write_text(
            f"IdentityFile {directory}/user_key\nIdentitiesOnly yes\nIdentityAgent none\n"
            f"UserKnownHostsFile {directory}/known_hosts\nKexAlgorithms curve25519-sha256\n"
        )

    def format_launcher(self, host_names: list[str], command: str = "run") -> list[object]:
        host_file = self.scenario.create_unique_path("hosts")
        host_file.write_text("\n".join(host_names) + "\n")
        options: list[object] = ["--hostfile", host_file, "--ssh-config", self.config_path, "--run-directory", "run"]
        return [self.scenario.reprise, command, *options]

"""The etcd of a site."""

from .scenario import Scenario

CLIENT_URL = "http://127.0.0.1:14900"
PEER_URL = "http://127.0.0.1:14901"


def start_etcd(scenario: Scenario) -> list[object]:
    """Returns the options with which a run uses it."""
    client_options = ["--listen-client-urls", CLIENT_URL, "--advertise-client-urls", CLIENT_URL]
    peer_options = ["--listen-peer-urls", PEER_URL, "--initial-advertise-peer-urls", PEER_URL]
    options = [*client_options, *peer_options, "--initial-cluster", f"default={PEER_URL}"]
    scenario.start_process(["etcd", "--data-dir", scenario.directory / "etcd", *options])
    return ["--etcd-endpoints", CLIENT_URL]

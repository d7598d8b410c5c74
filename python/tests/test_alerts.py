"""Checks the alert rules with Prometheus's own tool, against the metrics of a real peer."""

import json
import re
import subprocess
import urllib.request
from pathlib import Path

from local_cluster import REPOSITORY, LocalCluster, wait_until

RULES_PATH = REPOSITORY / "packaging/alerts.yml"
HEALTHY_VALUES = {
    "dorado_ready": 1,
    "dorado_network_complete": 1,
    "dorado_network_live_peers": 100,
    "dorado_network_free_bytes": 10**12,
    "dorado_network_growth_bytes_per_hour": 10**6,
    "dorado_network_stored_bytes": 1000,
    "dorado_network_spared_bytes": 990,
    "dorado_network_full_ranges": 0,
    "dorado_network_ranges": 100,
    "dorado_network_degraded_ranges": 5,
    "dorado_network_unreadable_ranges": 0,
    "dorado_network_lost_ranges": 0,
}
# A metric, its value from minute 10 on, a later minute, and the alerts that then fire.
FAULTS = [
    ("dorado_ready", 1, 80, []),
    ("dorado_ready", 0, 80, ["DoradoPeerNotReady"]),
    ("dorado_network_complete", 0, 80, ["DoradoHealthUnknown"]),
    ("dorado_network_live_peers", 90, 15, ["DoradoPeersLeaving"]),
    ("dorado_network_live_peers", 13, 80, ["DoradoTooFewPeers"]),
    ("dorado_network_free_bytes", 10**8, 80, ["DoradoFullSoon"]),
    ("dorado_network_full_ranges", 1, 20, ["DoradoWritesRefused"]),
    ("dorado_network_spared_bytes", 700, 80, ["DoradoSparesMissing"]),
    ("dorado_network_degraded_ranges", 30, 80, ["DoradoRepairBehind"]),
    ("dorado_network_unreadable_ranges", 1, 15, ["DoradoRangeUnreadable"]),
    ("dorado_network_lost_ranges", 1, 80, ["DoradoLossOpen"]),
]


def test_peer_has_every_metric_of_the_rules(cluster: LocalCluster) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", f"Bearer {cluster.token}")]

    def read_metrics(path: str) -> str:
        return opener.open(f"http://{cluster.peers[0]['api']}{path}").read().decode()

    live_line = "\ndorado_network_live_peers 14\n"
    wait_until("gossip has found every peer", lambda: live_line in read_metrics("/metrics/network"))
    text = read_metrics("/metrics") + read_metrics("/metrics/network")
    assert set(re.findall(r"dorado_\w+", RULES_PATH.read_text())) == set(HEALTHY_VALUES)
    assert set(HEALTHY_VALUES) <= set(re.findall(r"^\w+", text, re.MULTILINE))


def test_each_fault_fires_only_its_alert(tmp_path: Path) -> None:
    def create_case(
        faulty_name: str, faulty_value: int, minute: int, alerts: list[str]
    ) -> dict[str, object]:
        later_values = {**HEALTHY_VALUES, faulty_name: faulty_value}
        series = [
            {"series": name, "values": f"{value}+0x9 {later_values[name]}+0x90"}
            for name, value in HEALTHY_VALUES.items()
        ]
        check = {
            "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": f"{minute}m",
            "exp_samples": [{"labels": f'{{alertname="{alert}"}}', "value": 1} for alert in alerts],
        }
        return {"interval": "1m", "input_series": series, "promql_expr_test": [check]}

    cases = [create_case(*fault) for fault in FAULTS]
    path = tmp_path / "test.yml"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": cases}))
    command = ["promtool", "test", "rules", path]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr

"""The dashboard's ring, key distribution and list of unreadable ranges."""

import math
import re

import pytest
from dashboard_page import open_dashboard, override_members
from playwright.sync_api import expect

from local_cluster import start_cluster
from synthetic_readings import format_key, write_records

RANGE_CIRCUMFERENCE = 2 * math.pi * 112


def create_outage(kind, range_count):
    """Returns the members of the totals of a network of 18 ranges, with `range_count` of `kind`."""
    indexes = range(min(range_count, 8))
    intervals = [{"start": f"~{index}", "end": f"~{index + 1}"} for index in indexes]
    return {"range_count": 18, f"{kind}_range_count": range_count, f"{kind}_intervals": intervals}


def test_distribution_follows_the_data_and_not_the_positions(page, tmp_path):
    with start_cluster(tmp_path / "cluster", 14, "--range-size", "500KB") as cluster:
        # Every peer takes its position in the station that is written first.
        for station, count in [("first", 260), ("second", 1740)]:
            write_records(cluster, ((format_key(station, n), bytes(2000)) for n in range(count)))
        open_dashboard(page, cluster)
        columns = page.locator("#distribution title")
        expect(columns.filter(has_text=re.compile(r"^second: about [3-8]\d%"))).to_have_count(1)
        expect(columns.filter(has_text=re.compile(r"^first: about ([2-9]|10)\d%"))).to_have_count(0)


@pytest.mark.parametrize(
    ("kind", "title"), [("unreadable", "Data unreadable"), ("lost", "Data lost")]
)
def test_ring_and_health_show_failed_ranges_of_other_peers(page, cluster, kind, title):
    override_members(page, "network", create_outage(kind, 5))
    override_members(page, "overview", {"ranges": []})
    open_dashboard(page, cluster)
    arcs = page.locator("#ring path.critical")
    expect(arcs).to_have_count(5)
    # No peer's position lies in these ranges.
    length = arcs.evaluate_all("arcs => arcs.reduce((sum, arc) => sum + arc.getTotalLength(), 0)")
    assert length > RANGE_CIRCUMFERENCE / 20
    expect(page.locator("#health-title")).to_have_text(title)
    expect(page.locator("#health-detail")).to_contain_text("5 of the network's 18 ranges")
    expect(page.locator("#network-problems li")).to_have_count(5)


@pytest.mark.parametrize("kind", ["unreadable", "lost"])
def test_truncated_list_of_ranges_says_so(page, cluster, kind):
    override_members(page, "network", create_outage(kind, 14))
    open_dashboard(page, cluster)
    expect(page.locator("#network-problems")).to_contain_text(f"the first 8 of 14 {kind} ranges")
    expect(page.locator("#ring .unlisted")).to_contain_text(f"6 more {kind} ranges")

"""Steps that the tests of the dashboard share."""

import time

from playwright.sync_api import expect

from local_cluster import LONG_TIMEOUT_SECONDS, run_dorado
from synthetic_readings import generate_readings, write_records

expect.set_options(timeout=LONG_TIMEOUT_SECONDS * 1000)


def open_dashboard(page, cluster):
    return page.goto(run_dorado("dashboard", "--data-dir", cluster.peers[0]["data_dir"]).strip())


def scan_station(page, station):
    page.fill("#station", station)
    page.click("button")
    expect(page.locator("#scan-result")).to_contain_text(f"scan of {station} at")
    return page.text_content("#scan-result")


def select_day(page, date):
    page.select_option("#period", "dates")
    for selector in ["#first-date", "#last-date"]:
        page.fill(selector, date)


def list_gaps(page, kind):
    """Returns the start and end of each gap of `kind`, in Unix seconds."""
    script = "marks => marks.map(mark => [mark.dataset.start / 1000, mark.dataset.end / 1000])"
    return sorted(map(tuple, page.eval_on_selector_all(f"#plot .gap.{kind}", script)))


def write_day(cluster, station, is_offline=lambda index: False):
    """Writes a reading every 5 minutes from 25 hours ago to 1 hour ahead, and returns the times."""
    times = [int(time.time()) - 25 * 3600 + 300 * index for index in range(26 * 12)]
    stored = [time for index, time in enumerate(times) if not is_offline(index)]
    write_records(cluster, generate_readings(station, stored))
    return times


def override_members(page, route_name, members):
    """Replaces `members` in each response of the API's `route_name`."""

    def fulfill_request(route):
        response = route.fetch(timeout=0)
        route.fulfill(response=response, json=response.json() | members)

    page.route(f"**/v1/{route_name}*", fulfill_request)

"""The dashboard's plot of stations, on a phone and during an outage."""

import itertools
import math
import time

import pytest
from dashboard_page import open_dashboard, scan_station
from playwright.sync_api import expect

from local_cluster import run_dorado, start_cluster
from synthetic_readings import encode_reading, format_key, write_records

PHONE_VIEWPORT = {"width": 360, "height": 740}
TEMPERATURE = {"temp[degC]": 20}
# The latitude, the longitude and the latest reading of each station.
STATIONS = {
    "north": (60, 10, TEMPERATURE),
    "south": (40, 10, TEMPERATURE),
    "humid": (50, 20, {"rh[%]": 80}),
    "unused": (45, 15, None),
    "roof": (50, 0, TEMPERATURE),
    "shed": (50, 0, TEMPERATURE),
    "street": (50.1, 0.1, TEMPERATURE),
}


def add_stations(cluster):
    for station, (latitude, longitude, fields) in STATIONS.items():
        flags = ["--latitude", latitude, "--longitude", longitude, "--name", "A long name " * 5]
        run_dorado("station", "set", station, *flags, "--cluster", cluster.directory)
        if fields:
            write_records(
                cluster, [(format_key(station, time.time() - 60), encode_reading(fields))]
            )


@pytest.fixture(scope="module")
def map_cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("map") / "cluster", 14) as cluster:
        add_stations(cluster)
        yield cluster


@pytest.fixture
def phone(page, map_cluster):
    page.set_viewport_size(PHONE_VIEWPORT)
    open_dashboard(page, map_cluster)
    expect(page.locator("#map-scale")).to_contain_text("20 °C")
    # Nothing above the map changes its height after these.
    expect(page.locator("#network-totals")).to_contain_text("live peers")
    scan_station(page, "north")
    return page


def locate_mark(page, station):
    return page.locator(f"#map circle[aria-label^={station}]")


def test_caption_does_not_move_its_plot(phone):
    """A tap is a pointer event, which sets the caption, and then a click at the same point."""
    script = """svg => {
        const card = svg.closest(".card");
        const getOffset = () => svg.getBoundingClientRect().top - card.getBoundingClientRect().top;
        const offset = getOffset();
        card.querySelector("output").textContent = "A long caption ".repeat(20);
        return getOffset() - offset;
    }"""
    for selector in ["#map", "#plot"]:
        assert abs(phone.locator(selector).evaluate(script)) < 1


@pytest.mark.parametrize("offset", [0, 12])
def test_first_tap_on_or_beside_a_mark_plots_its_station(phone, offset):
    for station in ["south", "humid"]:
        mark = locate_mark(phone, station)
        x, y = (float(mark.get_attribute(name)) for name in ["cx", "cy"])
        phone.locator("#map").tap(position={"x": x + offset, "y": y})
        expect(phone.locator("#scan-result")).to_contain_text(f"scan of {station} at")


def test_near_stations_share_a_mark_that_lists_them(phone):
    script = "marks => marks.map(mark => ['cx', 'cy', 'r'].map(name => +mark.getAttribute(name)))"
    circles = phone.eval_on_selector_all("#map circle", script)
    for first, second in itertools.combinations(circles, 2):
        assert math.dist(first[:2], second[:2]) > first[2] + second[2]
    phone.get_by_role("button", name="roof and 2 other stations").press("Enter")
    for station in ["roof", "shed", "street"]:
        phone.locator("#map-list button", has_text=station).tap()
        expect(phone.locator("#scan-result")).to_contain_text(f"scan of {station} at")


def test_registered_station_without_readings_exists(page, map_cluster):
    open_dashboard(page, map_cluster)
    assert "No such station" not in scan_station(page, "unused")
    scan_station(page, "unuse")
    expect(page.locator("#scan-result")).to_contain_text("No such station")


def test_unreadable_station_differs_from_one_without_a_value(page, map_cluster):
    def report_missing(route):
        answer = route.fetch(timeout=0).json()
        answer["readings"] = [row for row in answer["readings"] if row["station"] != "south"]
        missing = [{"start": "south/2", "end": "south0", "reason": "too few holders"}]
        route.fulfill(json=answer | {"complete": False, "missing": missing})

    page.route("**/v1/readings*", report_missing)
    open_dashboard(page, map_cluster)
    expect(locate_mark(page, "south")).to_contain_text("could not be read")
    expect(locate_mark(page, "humid")).to_contain_text("no temperature[degC] at")
    expect(locate_mark(page, "unused")).to_contain_text("no readings")
    expect(page.locator("#map circle.unreadable")).to_have_count(1)


def test_both_plots_follow_an_outage_and_the_recovery(page, private_cluster):
    add_stations(private_cluster)
    open_dashboard(page, private_cluster)
    mark, result = locate_mark(page, "south"), page.locator("#scan-result")
    expect(mark).to_contain_text("20 °C at")
    scan_station(page, "south")
    expect(result).to_contain_text("Complete scan of south")
    private_cluster.kill_peers(private_cluster.peers[1:7])
    expect(page.locator("#network-problems")).to_contain_text("are unreadable")
    expect(mark).to_contain_text("could not be read")
    expect(result).to_contain_text("Incomplete scan of south")
    private_cluster.restart_peers()
    expect(page.locator("#health-title")).to_have_text("Healthy")
    expect(mark).to_contain_text("20 °C at")
    expect(result).to_contain_text("Complete scan of south")

"""The dashboard of real peers in Chromium."""

import json
import re
import signal
import time
import urllib.request
from urllib.parse import parse_qsl, urlsplit

import pytest
from dashboard_page import (
    list_gaps,
    open_dashboard,
    override_members,
    scan_station,
    select_day,
    write_day,
)
from playwright.sync_api import Page, Route, expect

from local_cluster import LocalCluster, run_dorado, wait_until
from synthetic_readings import encode_reading, format_key, write_records


def test_page_shows_the_peer_and_uses_only_its_origin(page, cluster):
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    policy = open_dashboard(page, cluster).headers["content-security-policy"]
    assert "default-src 'none'" in policy
    assert "unsafe" not in policy
    expect(page.locator("#health-title")).to_have_text("Healthy")
    expect(page.locator("#peer-id")).to_contain_text(cluster.peers[0]["peer_id"])
    expect(page.locator("#ring line")).to_have_count(14)
    expect(page.locator("#ring")).to_contain_text("of 14 sampled peers")
    expect(page.locator("#fragments [data-live='14']")).not_to_have_attribute("data-count", "0")
    expect(page.locator("#bandwidth-value")).to_contain_text("bit/s")
    for title in [
        "The ring",
        "Learned key distribution",
        "Ranges by live fragments",
        "Peers online",
    ]:
        expect(page.get_by_role("heading", name=title)).to_contain_text("estimate")
    assert {urlsplit(url).netloc for url in urls} == {cluster.peers[0]["api"]}
    assert not any(cluster.token in url.partition("#")[0] for url in urls)
    assert cluster.token not in page.url
    page.reload()
    expect(page.locator("#freshness")).to_have_text("Live")


@pytest.mark.parametrize("fragment", ["", "#token=wrong"])
def test_page_without_the_token_shows_nothing_of_the_peer(page, cluster, fragment):
    page.goto(f"http://{cluster.peers[0]['api']}/{fragment}")
    expect(page.locator("#health-title")).to_have_text("Token required")
    assert cluster.peers[0]["peer_id"] not in page.content()


def test_hidden_page_sends_no_request(page, cluster):
    urls = []
    page.clock.install()
    page.add_init_script("Object.defineProperty(document, 'hidden', {get: () => !window.isShown})")
    page.on("request", lambda request: "/v1/" in request.url and urls.append(request.url))
    open_dashboard(page, cluster)
    page.clock.run_for(60_000)
    assert urls == []
    page.evaluate("() => { window.isShown = true }")
    expect(page.locator("#freshness")).to_have_text("Live")


def test_text_that_looks_like_html_stays_text(page, cluster):
    station, label = "<img src=x onerror=alert(1)>", "<b id=injected>[<i>]"
    write_records(cluster, [(format_key(station, time.time() - 60), encode_reading({label: 1}))])

    def replace_positions(route):
        overview = route.fetch().json()
        for peer in overview["peers"]:
            peer["position"] = f"{station}/2"
        overview["status"]["last_store_failure"] = station
        route.fulfill(json=overview)

    page.route("**/v1/overview*", replace_positions)
    sampled_range = {"keys": {"start": f"{station}/2", "end": None}, "value_bytes": 1}
    override_members(page, "network", {"sampled_ranges": [sampled_range]})
    open_dashboard(page, cluster)
    assert "1 reading." in scan_station(page, station)
    expect(page.locator("#field option")).to_have_text([label])
    expect(page.locator("#plot-value")).to_contain_text("1 <i> at")
    expect(page.locator("#stations option").first).to_have_attribute("value", station)
    for selector in ["#ring", "#distribution", "#health"]:
        expect(page.locator(selector)).to_contain_text(station)
    expect(page.locator("main img, #injected, i")).to_have_count(0)


def test_unreadable_interval_differs_from_a_period_without_readings(page, cluster):
    times = write_day(cluster, "holes", lambda index: 100 < index < 124 or 150 <= index < 200)
    open_dashboard(page, cluster)
    assert scan_station(page, "holes").startswith("Complete scan")
    assert list_gaps(page, "silent") == [(times[100], times[124]), (times[149], times[200])]
    assert list_gaps(page, "unreadable") == []
    assert page.get_attribute("#plot .curve", "d").count("M") == 3

    def report_missing(route):
        *records, summary = map(json.loads, route.fetch().text().splitlines())
        if int(dict(parse_qsl(urlsplit(route.request.url).query))["limit"]) > len(records):
            start, end = format_key("holes", times[150]), format_key("holes", times[200])
            summary.update(complete=False, missing=[{"start": start, "end": end, "reason": "<b>"}])
        route.fulfill(body="".join(json.dumps(line) + "\n" for line in [*records, summary]))

    page.route("**/v1/scan*", report_missing)
    assert re.match(r"Incomplete scan.*could not be read \(<b>\)", scan_station(page, "holes"))
    assert list_gaps(page, "silent") == [(times[100], times[124])]
    assert list_gaps(page, "unreadable") == [(times[150], times[200])]


def test_scan_names_a_closed_loss(page, private_cluster):
    times = write_day(private_cluster, "lost", lambda index: 100 < index < 124 or 150 < index < 200)
    start, end = format_key("lost", times[151]), format_key("lost", times[200])
    closure = {"start": start, "end": end, "generation": 0, "unix_time_s": times[250]}
    request = urllib.request.Request(
        f"http://{private_cluster.peers[0]['api']}/v1/admin/loss-closure?timeout_ms=60000",
        json.dumps(closure).encode(),
        {"Authorization": f"Bearer {private_cluster.token}"},
    )
    urllib.request.urlopen(request).close()
    open_dashboard(page, private_cluster)
    assert re.match("Possibly incomplete scan.*may have been lost", scan_station(page, "lost"))
    tooltips = page.locator("#plot .gap.silent").all_text_contents()
    assert ["may have been lost" in text for text in tooltips] == [False, True]
    write_day(private_cluster, "other")
    result = scan_station(page, "other")
    assert result.startswith("Complete scan")
    assert "lost" not in result


def test_scan_without_a_summary_claims_no_period_without_readings(page, cluster):
    write_day(cluster, "truncated", lambda index: 280 < index < 295)

    def remove_summary(route):
        route.fulfill(body="".join(route.fetch().text().splitlines(keepends=True)[:-1]))

    page.route("**/v1/scan*", remove_summary)
    open_dashboard(page, cluster)
    assert re.match("Incomplete scan.*without a summary", scan_station(page, "truncated"))
    [(start, end)] = list_gaps(page, "unreadable")
    assert (round(end - start), list_gaps(page, "silent")) == (86_400, [])


def test_readings_beyond_the_size_limit_are_marked_as_not_loaded(page, cluster):
    write_day(cluster, "large")

    def inflate_sizes(route):
        route.fulfill(body=re.sub(r'"size":\d+', '"size":1000000', route.fetch().text()))

    page.route("**/v1/scan*", inflate_sizes)
    open_dashboard(page, cluster)
    assert re.match("Partial scan.*: 3[12] readings", scan_station(page, "large"))
    assert (len(list_gaps(page, "unloaded")), list_gaps(page, "silent")) == (1, [])


def test_page_follows_killed_holders_and_its_own_peer(page, private_cluster):
    displayed, *others = private_cluster.peers
    write_day(private_cluster, "8812")
    open_dashboard(page, private_cluster)
    title = page.locator("#health-title")
    expect(title).to_have_text("Healthy")

    private_cluster.kill_peers(others[:2])
    expect(page.locator("#fragments [data-live='12']")).to_have_attribute("data-count", "1")
    expect(page.locator("#tiles")).to_contain_text("2 left in the last 2 min")
    private_cluster.kill_peers(others[2:6])
    expect(page.locator("#fragments [data-live='9']")).to_have_attribute("data-count", "1")
    expect(page.locator("#health")).to_have_attribute("data-level", "critical")
    assert scan_station(page, "8812").startswith("Incomplete scan")
    assert (len(list_gaps(page, "unreadable")), list_gaps(page, "silent")) == (1, [])

    private_cluster.signal_peers([displayed], signal.SIGSTOP)
    try:
        expect(title).to_have_text("Out of date")
    finally:
        private_cluster.kill_peers([displayed])
    expect(title).to_have_text("Peer unreachable")
    expect(page.locator("#freshness")).to_contain_text("ago")
    expect(page.locator("#tiles")).to_have_css("opacity", "0.5")
    private_cluster.restart_peers()
    expect(title).to_have_text("Healthy")


def test_failed_scan_is_repeated_when_the_peer_is_reachable_again(page, cluster):
    write_day(cluster, "recovering", lambda index: False)
    # With a constant time, the periodic rescan is never due.
    page.clock.set_fixed_time(time.time())
    # Nor is a second request for the network's totals.
    override_members(page, "network", {"unreadable_range_count": 0})
    open_dashboard(page, cluster)
    expect(page.locator("#health-title")).to_have_text("Healthy")
    page.route("**/v1/**", lambda route: route.abort())
    expect(page.locator("#health-title")).to_have_text("Peer unreachable")
    expect(page.locator("#health-detail")).to_contain_text("dorado doctor")
    assert scan_station(page, "recovering").startswith("Incomplete scan")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#scan-result")).to_contain_text("Complete scan of recovering")


def test_isolated_peer_names_the_next_step(page, cluster):
    def clear_joined(route):
        overview = route.fetch().json()
        overview["status"]["joined"] = False
        route.fulfill(json=overview)

    page.route("**/v1/overview*", clear_joined)
    open_dashboard(page, cluster)
    expect(page.locator("#health-title")).to_have_text("Not connected")
    expect(page.locator("#health-detail")).to_contain_text("dorado doctor")


def test_curve_has_no_line_inside_an_unreadable_interval(page, cluster):
    write_day(cluster, "crossing", lambda index: 285 < index < 295)

    def remove_summary(route):
        route.fulfill(body="".join(route.fetch().text().splitlines(keepends=True)[:-1]))

    page.route("**/v1/scan*", remove_summary)
    open_dashboard(page, cluster)
    scan_station(page, "crossing")
    runs = page.get_attribute("#plot .curve", "d").split("M")[1:]
    assert {len(set(run.split("L"))) for run in runs} == {1}


@pytest.mark.parametrize("station", ["pairs", "two-senders", "two-rates", "infrequent"])
def test_regular_readings_have_no_silent_period(page, cluster, station):
    ages = range(-3600, 25 * 3600, 300)
    if station == "pairs":
        ages = [age - offset for age in ages for offset in [0, 0.002]]
    elif station == "two-senders":
        ages = [age - offset for age in ages for offset in [0, 1]]
    elif station == "infrequent":
        ages = range(2 * 3600, 24 * 3600, 4 * 3600)
    else:
        ages = [age for age in ages if age < 6 * 3600 or age % 3600 == 0]
    now = int(time.time())
    value = encode_reading({"temp": 1})
    write_records(cluster, [(format_key(station, now - age), value) for age in ages])
    open_dashboard(page, cluster)
    scan_station(page, station)
    assert list_gaps(page, "silent") == []


@pytest.mark.parametrize(
    ("field", "title"), [("open_loss", "Data lost"), ("revoked", "Revoked"), ("full", "Full")]
)
def test_health_names_the_condition(page, cluster, field, title):
    def set_condition(route):
        overview = route.fetch().json()
        owner = overview["ranges"][0] if field == "open_loss" else overview
        assert owner.get(field, False) is False
        owner[field] = field in owner
        route.fulfill(json=overview)

    page.route("**/v1/overview*", set_condition)
    open_dashboard(page, cluster)
    expect(page.locator("#freshness")).to_have_text("Live")
    assert page.text_content("#health-title") == title


@pytest.mark.parametrize(
    "indexes", [(150, 190, 230, 270), (110, 115, 135, 143, 180, 192, 240, 266, 272)]
)
def test_isolated_readings_are_not_joined(
    page: Page, cluster: LocalCluster, indexes: tuple[int, ...]
) -> None:
    station = f"isolated-{len(indexes)}"
    times = write_day(cluster, station, lambda index: index > 100 and index not in indexes)
    open_dashboard(page, cluster)
    scan_station(page, station)
    assert [start for start, _ in list_gaps(page, "silent")] == [
        times[index] for index in (100, *indexes)
    ]
    assert page.get_attribute("#plot .curve", "d").count("M") == 1 + len(indexes)


def test_gap_in_one_field_is_marked_and_counted(page: Page, cluster: LocalCluster) -> None:
    times = [int(time.time()) - 25 * 3600 + 300 * index for index in range(26 * 12)]
    rows = [{"rh": 1} if 100 < index < 125 else {"rh": 1, "temp": 2} for index in range(len(times))]
    keys = [format_key("field-gap", time) for time in times]
    write_records(cluster, list(zip(keys, map(encode_reading, rows), strict=True)))
    open_dashboard(page, cluster)
    result = scan_station(page, "field-gap")
    assert "temp has no value in 24 readings. 1 period without temp" in result
    assert list_gaps(page, "absent") == [(times[100], times[125])]
    assert page.get_attribute("#plot .curve", "d").count("M") == 2
    page.select_option("#field", "rh")
    expect(page.locator("#scan-result")).not_to_contain_text("without")
    assert list_gaps(page, "absent") == []


def test_unknown_station_differs_from_one_without_recent_readings(
    page: Page, cluster: LocalCluster
) -> None:
    write_records(cluster, [(format_key("retired", 0), encode_reading({"temp": 1}))])
    open_dashboard(page, cluster)
    assert re.match("Complete scan.*0 readings", scan_station(page, "retired"))
    assert scan_station(page, "retire").startswith("No such station")
    assert re.match("No such station.*ends with a space", scan_station(page, "retired "))


def test_network_panel_shows_the_totals_and_a_full_network(
    page: Page, cluster: LocalCluster
) -> None:
    open_dashboard(page, cluster)
    expect(page.locator("#network-totals")).to_contain_text("14 live peers")
    expect(page.locator("#network-problems li")).to_have_count(0)
    name = "<b id=injected>"

    def add_problems(route: Route) -> None:
        problems = {"full_range_count": 2, "unreadable_intervals": [{"start": name, "end": None}]}
        route.fulfill(json=route.fetch().json() | problems)

    page.route("**/v1/network*", add_problems)
    page.reload()
    expect(page.locator("#network-totals")).to_contain_text("refusing writes.")
    expect(page.locator("#network-problems")).to_contain_text("refused in 2 full ranges")
    expect(page.locator("#network-problems")).to_contain_text(f"from {name} to the last")


def test_old_period_is_usable_by_keyboard_and_survives_a_reload(
    page: Page, cluster: LocalCluster
) -> None:
    times = [631152000 + 300 * index for index in [0, 1, 2, 3, 4, 5, 144]]
    values = [encode_reading({"rh[%]": index, "temp": 0}) for index in range(len(times))]
    write_records(
        cluster,
        [(format_key("old", time), value) for time, value in zip(times, values, strict=True)],
    )
    open_dashboard(page, cluster)
    select_day(page, "1990-01-01")
    assert "7 readings" in scan_station(page, "old")
    page.select_option("#field", "rh[%]")
    page.reload()
    expect(page.locator("#plot-value")).to_have_text("6 % at 1990-01-01 12:00:00 UTC")
    assert page.get_attribute("#plot .dots", "d").count("M") == 1
    page.press("#plot", "ArrowLeft")
    expect(page.locator("#plot-value")).to_have_text("5 % at 1990-01-01 00:25:00 UTC")
    page.press("#gaps summary", "Enter")
    expect(page.locator("#gap-list")).to_contain_text("00:25:00 UTC to 1990-01-01 12:00:00 UTC")


def test_suggestions_ignore_letter_case_and_say_that_more_match(
    page: Page, cluster: LocalCluster
) -> None:
    names = ["McMurdo", *(f"MCS{index}" for index in range(13))]
    write_records(cluster, [(format_key(name, 0), encode_reading({})) for name in names])
    open_dashboard(page, cluster)
    page.fill("#station", "mc")
    expect(page.locator("#suggestion-note")).to_contain_text("More stations match")
    page.fill("#station", "mcm")
    expect(page.locator("#suggestion-note")).to_have_text("")
    expect(page.locator("#stations option")).to_have_attribute("value", "McMurdo")


def test_map_shows_latest_values_across_the_date_line(
    page: Page, private_cluster: LocalCluster
) -> None:
    for station, longitude, fields in [
        ("west", 179, {"tempf[degF]": 50}),
        ("east", -179, {"temp[degC]": 20}),
    ]:
        flags = ["--latitude", -17, "--longitude", longitude, "--name", "<b id=injected>"]
        run_dorado("station", "set", station, *flags, "--cluster", private_cluster.directory)
        write_records(
            private_cluster, [(format_key(station, time.time() - 60), encode_reading(fields))]
        )
    open_dashboard(page, private_cluster)
    expect(page.locator("#map-scale")).to_have_text("10 °C (blue) to 20 °C (red)")
    west, east = (page.locator(f"#map circle[aria-label^={name}]") for name in ["west", "east"])
    assert float(west.get_attribute("cx")) < float(east.get_attribute("cx"))
    east.press("Enter")
    expect(page.locator("#map-value")).to_contain_text("east (<b id=injected>): 20 °C at")
    expect(page.locator("#scan-result")).to_contain_text("Complete scan of east")

    private_cluster.kill_peers(private_cluster.peers[1:6])
    page.click("#map-update")
    expect(page.locator("#map-result")).to_contain_text("Incomplete")


@pytest.mark.parametrize("value", [4e-320, 1.7e308])
def test_value_at_the_limit_of_floats_is_plotted(page, cluster, value):
    station, now = f"limit-{value}", int(time.time())
    stored = json.dumps({"$v": 1, "tempf[degF]": value}).encode()
    write_records(cluster, [(format_key(station, now - 300 * n), stored) for n in range(1, 10)])
    open_dashboard(page, cluster)
    scan_station(page, station)
    assert "NaN" not in page.get_attribute("#plot .curve", "d")


@pytest.mark.parametrize("suffix", ["”", "%C2%A0", "%E2%80%8B%20"])
def test_characters_copied_after_the_token_are_ignored(page, cluster, suffix):
    page.goto(f"http://{cluster.peers[0]['api']}/dashboard/#token={cluster.token}{suffix}")
    expect(page.locator("#freshness")).to_have_text("Live")


def test_invalid_character_in_the_token_is_named(page, cluster):
    page.goto(f"http://{cluster.peers[0]['api']}/dashboard/#token=abc…def")
    expect(page.locator("#health-title")).to_have_text("Token required")
    expect(page.locator("#health-detail")).to_contain_text('the character "…"')


@pytest.mark.parametrize(
    ("hours", "gap_hours"),
    [
        (range(-144, 144, 8), []),
        (range(-144, 144, 24), []),
        (range(-139, 144, 48), []),
        ([4, 12, 20], []),
        ([1, 2, 23], [(2, 23)]),
        ([*range(-30, 0), 12, *range(30, 60)], [(0, 12), (12, 24)]),
    ],
)
def test_gaps_between_few_readings_follow_the_rate_of_the_station(page, cluster, hours, gap_hours):
    station, start = f"few-{hours[0]}-{len(hours)}", 631152000
    value = encode_reading({"temp": 1})
    write_records(cluster, [(format_key(station, start + 3600 * hour), value) for hour in hours])
    open_dashboard(page, cluster)
    select_day(page, "1990-01-01")
    expected = [(start + 3600 * first, start + 3600 * last) for first, last in gap_hours]

    def has_expected_gaps():
        is_complete = scan_station(page, station).startswith("Complete scan")
        return is_complete and list_gaps(page, "silent") == expected

    wait_until(f"the gaps are {expected}", has_expected_gaps)


def test_plot_never_differs_from_the_form(page, cluster):
    value = encode_reading({"temp": 1})
    write_records(cluster, [(format_key("days", 631152000 + 86_400 * n), value) for n in range(3)])
    open_dashboard(page, cluster)
    select_day(page, "1990-01-01")
    assert ": 1 reading." in scan_station(page, "days")
    page.fill("#last-date", "1990-01-03")
    expect(page.locator("#scan-result")).to_contain_text(": 3 readings.")
    page.fill("#last-date", "")
    expect(page.locator("#scan-result")).to_contain_text("Enter a first and a last date")
    expect(page.locator("#plot .curve")).to_have_count(0)
    page.fill("#last-date", "1990-01-02")
    expect(page.locator("#scan-result")).to_contain_text(": 2 readings.")
    page.fill("#station", "nights")
    expect(page.locator("#plot .curve")).to_have_count(0)


def test_slower_rescan_during_a_repair_is_announced(page, cluster):
    def set_degraded(route):
        overview = route.fetch().json()
        overview["status"]["degraded_range_count"] = 1
        route.fulfill(json=overview)

    now, value = time.time(), encode_reading({"temp": 1})
    write_records(cluster, [(format_key("repairing", now - 120), value)])
    page.clock.set_fixed_time(now)
    page.route("**/v1/overview*", set_degraded)
    open_dashboard(page, cluster)
    assert ": 1 reading." in scan_station(page, "repairing")
    expect(page.locator("#station-card")).to_contain_text("every 5 min, as this peer has ranges to")
    write_records(cluster, [(format_key("repairing", now - 60), value)])
    page.clock.set_fixed_time(now + 301)
    expect(page.locator("#scan-result")).to_contain_text(": 2 readings.")

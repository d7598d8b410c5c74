"""Takes screenshots of the dashboard on a temporary cluster with capped links: calm, in a storm
in which peers are killed, and after the displayed peer is killed. The readings are synthetic."""

import argparse
import random
import tempfile
import time
from pathlib import Path

from browser import start_browser
from local_cluster import run_dorado, start_cluster
from synthetic_readings import generate_readings, write_records

NODE_FLAGS = ["--range-size", "1MB", "--storage-limit", "2GB"]
LINK_FLAGS = ["--upload-limit", "2Mbit"]
PLOTTED_STATION = "8812"


def write_stations(cluster, now):
    """Writes stations of uneven sizes. The plotted one was offline for two hours."""
    generator = random.Random(1)
    for index, station in enumerate(range(8801, 8825)):
        day_count = 30 if str(station) == PLOTTED_STATION else generator.paretovariate(1.3) * 6
        times = range(now - int(min(day_count, 60) * 86_400), now, 300)
        times = [time for time in times if not 15 * 3600 < now - time < 17 * 3600]
        write_records(cluster, generate_readings(str(station), times), peer_index=index)


def capture_pages(cluster, page, output_directory, killed_count):
    def capture_page(name):
        page.screenshot(path=output_directory / f"{name}.png", full_page=True)

    def scan_station(period):
        page.fill("#station", PLOTTED_STATION)
        page.select_option("#period", label=period)
        page.locator("#station").blur()
        page.get_by_text(f"scan of {PLOTTED_STATION}").wait_for()

    displayed, *others = cluster.peers
    page.goto(run_dorado("dashboard", "--data-dir", displayed["data_dir"]).strip())
    scan_station("Last 7 days")
    time.sleep(50)
    capture_page("calm")
    page.emulate_media(color_scheme="light")
    capture_page("calm-light")
    page.emulate_media(color_scheme="dark")
    generator = random.Random(2)
    generator.shuffle(others)
    for peer in others[:killed_count]:
        cluster.kill_peers([peer])
        time.sleep(0.7)
    time.sleep(3)
    capture_page("storm")
    cluster.kill_peers(others[killed_count : 2 * killed_count])
    scan_station("Last 30 days")
    capture_page("loss")
    page.set_viewport_size({"width": 400, "height": 800})
    cluster.kill_peers([displayed])
    page.get_by_text("Peer unreachable").wait_for()
    capture_page("unreachable-narrow")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--peers", type=int, default=60)
    parser.add_argument("--killed", type=int, default=14, help="peers killed in each of two waves")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), arguments.peers, *NODE_FLAGS) as cluster,
        start_browser() as browser,
    ):
        write_stations(cluster, int(time.time()))
        # The links are capped only now, as the writes would otherwise take minutes.
        time.sleep(20)
        run_dorado("cluster", "down", "--data-dir", directory)
        cluster.restart_peers(*NODE_FLAGS, *LINK_FLAGS)
        page = browser.new_page(viewport={"width": 1200, "height": 900}, color_scheme="dark")
        page.set_default_timeout(180_000)
        page.on("pageerror", lambda error: print(f"error in the page: {error}"))
        capture_pages(cluster, page, arguments.output_directory, arguments.killed)


if __name__ == "__main__":
    main()

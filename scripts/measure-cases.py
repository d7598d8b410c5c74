#!/usr/bin/env python3
"""Runs cases of `dorado-bench main-job` concurrently, and prints a short summary of each.

A case is a name from CASES, optionally with `@CPU_LIST` to pin it. Cases with routers require root.
The summary adds the CPU use of the case's cores and the rate of dials during the load.
"""

import argparse
import collections
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FIELD = "--peers 70 --readers 7 --setting field --profile large --settle-timeout 30s"
STAND_IN = "--peers 1000 --stations 250 --profile small --churn-interval 10s --settle-timeout 60s"
CROWD = (
    "--peers 70 --routers none --home-links --profile large --popular-station --load 3"
    " --settle-timeout 15s"
)
# The flags and the duration of the load in seconds.
CASES = {
    "field": (FIELD, 60),
    "field-load-2": (f"{FIELD} --load 2", 40),
    "stand-in": (f"{STAND_IN} --station-peers", 30),
    "stand-in-load-3": (f"{STAND_IN} --station-peers --load 3", 30),
    "stand-in-random": (STAND_IN, 30),
    "crowd": (CROWD, 40),
}
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
PHASES = ["total", "lookup", "connection", "queue", "transfer", "other"]
SAMPLED_PEER_COUNT = 50


def read_cpu_seconds(generator_pid):
    """Returns the CPU time of the cores in this process's affinity mask, and of the generator."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    ticks = collections.Counter()
    for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in names:
            ticks.update(dict(zip(CPU_FIELDS, map(int, values), strict=False)))
    fields = Path(f"/proc/{generator_pid}/stat").read_text().rpartition(")")[2].split()
    ticks["generator"] = int(fields[11]) + int(fields[12])
    return {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}


def measure_dial_rate(peer, api_token, duration_s):
    """Returns the dials per second of `peer`, or None if it does not answer."""
    headers = {"Authorization": f"Bearer {api_token}"}
    request = urllib.request.Request(f"http://{peer['api']}/v1/status", headers=headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def read_dial_count():
        with opener.open(request, timeout=10) as response:
            return json.load(response)["dial_count"], time.monotonic()

    try:
        first_count, first_time = read_dial_count()
        time.sleep(duration_s)
        last_count, last_time = read_dial_count()
    except OSError:
        return None
    return (last_count - first_count) / (last_time - first_time)


def sample_load(generator_pid, directory, duration_s, lines):
    """Appends the use of the machine in the next `duration_s` seconds to `lines`."""
    cluster = json.loads(next(directory.glob("*/cluster.json")).read_text())
    peers = random.sample(cluster["peers"], min(SAMPLED_PEER_COUNT, len(cluster["peers"])))
    first, start_time = read_cpu_seconds(generator_pid), time.monotonic()
    with ThreadPoolExecutor(len(peers)) as pool:
        rates = pool.map(lambda p: measure_dial_rate(p, cluster["api_token"], duration_s), peers)
        time.sleep(duration_s)
        last, elapsed_s = read_cpu_seconds(generator_pid), time.monotonic() - start_time
        rates = [rate for rate in rates if rate is not None and rate >= 0]
    names = ["user", "system", "softirq", "steal", "iowait", "idle", "generator"]
    cores = " ".join(f"{name[:4]} {(last[name] - first[name]) / elapsed_s:.1f}" for name in names)
    dial_rate = sum(rates) / max(len(rates), 1) * len(cluster["peers"])
    lines.append(f"cores: {cores}; dials/s {dial_rate:.0f}")


def format_row(name, row):
    """Returns the failed and total counts, the p50 and the p99 in milliseconds."""
    p50, p99 = ("inf" if row[key] is None else round(row[key]) for key in ("p50_ms", "p99_ms"))
    return f"{name} {row['failure_count']}/{row['count']} {p50},{p99}"


def format_band(name, band):
    times = "/".join(f"{band[f'{phase}_ms']:.0f}" for phase in PHASES)
    return f"{name} {times} dials {band['new_connections']:.1f}"


def summarize_report(report):
    """Returns the lines of the summary, the most important first."""
    load, work = report["load"], report["timeline"]["work"]
    duration_s = report["settings"]["duration_s"]
    rows = {
        "scan": load["scans"]["first_attempt"],
        "cold": load["cold_scans"],
        "write": load["writes"]["first_attempt"],
        "lag": load["generator_lag"],
    }
    verdict = "; ".join(failure[:32] for failure in report["failures"]) or "VALID"
    lines = [
        f"{verdict}; violations {len(report['violations'])}",
        "; ".join(format_row(name, row) for name, row in rows.items() if row["count"]),
        f"peers: {work['cpu_ms'] / 1e3 / duration_s:.1f} cores,"
        f" {work['disk_sync_count'] / duration_s:.0f} syncs/s,"
        f" {work['reconfiguration_count']} epochs, {report['churn']['kill_count']} kills,"
        f" {report['timeline']['median_rss_bytes'] / 1e6:.0f} MB",
    ]
    if load["breakdown"]:
        bands = {"median": "median", "1%": "slowest_percent"}
        lines.append("; ".join(format_band(n, load["breakdown"][k]) for n, k in bands.items()))
    for kind in report["slowest"]:
        failures = [request for request in kind["slow_requests"] if request["error"]]
        if failures:
            times = sorted(request["latency_ms"] for request in failures)
            errors = collections.Counter(re.sub(r"\d+", "N", r["error"])[:90] for r in failures)
            lines.append(
                f"{kind['name']} failures {times[len(times) // 2]},{times[len(times) * 99 // 100]}"
                + "".join(f"; {count} {error}" for error, count in errors.most_common(2))
            )
    slow_scans = report["slowest"][0]["slow_requests"][:12]
    scans = (f"{r['latency_ms']}@{r['time_s']:.0f}s,p{r['peer_index']}" for r in slow_scans)
    lines.append("slowest: " + " ".join(scans))
    if load["cold_breakdown"]:
        lines.append(format_band("cold median", load["cold_breakdown"]["median"]))
    return lines


def run_case(options, name):
    flags, duration_s = CASES[name]
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        report_path = directory / "report.json"
        # The last occurrence of a flag is used, so `--flags` overrides those of the case.
        text = f"{flags} --duration {duration_s}s --recovery-timeout 5s --locate-budget 1s "
        values = dict(re.findall(r"(--\S+)(?: ([^-\s]\S*))?", text + options.flags))
        command = [options.bench, "--json", report_path, "main-job", "--dorado", options.dorado]
        command += ["--data-root", directory, "--seed", str(options.seed)]
        command += [word for pair in values.items() for word in pair if word]
        command += ["--", "--range-size", "4MB"]
        with open((options.output_directory or directory) / f"{name}.txt", "w") as output:
            process = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True)
        timer = threading.Timer(options.timeout, process.send_signal, [signal.SIGINT])
        timer.start()
        start_time, phases, usage, line = time.monotonic(), [], [], ""
        for line in process.stderr:
            if phase := re.search(r"] (preloading|preloaded|sending|scanning)", line):
                phases.append(f"{time.monotonic() - start_time:.0f}")
            if phase and phase[1] == "sending":
                sample_s = int(values["--duration"].removesuffix("s")) - 1
                arguments = (process.pid, directory, sample_s, usage)
                threading.Thread(target=sample_load, args=arguments, daemon=True).start()
        process.wait()
        timer.cancel()
        phases.append(f"{time.monotonic() - start_time:.0f}")
        lines = [f"no report: {line.strip()}"]
        if report_path.exists():
            lines = summarize_report(json.loads(report_path.read_text()))
    title = f"# {name} seed {options.seed}, phases end at {','.join(phases)} s"
    print("\n".join([title, *lines[:2], *usage, *lines[2:]])[: options.max_characters])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--bench", default="target/release/dorado-bench")
    parser.add_argument("--dorado", default="target/release/dorado")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--flags", default="", help="flags of main-job, as one argument")
    parser.add_argument("--timeout", type=int, default=600, help="of one case, in seconds")
    parser.add_argument("--max-characters", type=int, help="of one summary")
    parser.add_argument("--output-directory", type=Path, help="keeps each full report as CASE.txt")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.isolated:
        run_case(options, options.cases[0])
        return
    shared_arguments = [word for word in sys.argv if word not in options.cases]
    processes = []
    for name, _, cpu_list in (case.partition("@") for case in options.cases):
        prefix = ["taskset", "--cpu-list", cpu_list] if cpu_list else []
        if re.search("--routers|--setting", CASES[name][0]):
            prefix += ["unshare", "--net"]
        command = [*prefix, sys.executable, *shared_arguments, "--isolated", name]
        processes.append(subprocess.Popen(command))
    sys.exit(max(process.wait() for process in processes))


if __name__ == "__main__":
    main()

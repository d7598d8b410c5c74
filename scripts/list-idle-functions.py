"""Prints `crates/dorado/idle-functions.txt`: the functions that an idle peer runs.

Runs a temporary cluster under callgrind for about a minute. Requires valgrind and nm.
"""

import argparse
import re
import subprocess
import tempfile
import time
from pathlib import Path

IDLE_SECONDS = 45
# Longer prefixes gain little, and more of them change with the code.
MAX_PREFIX_LENGTH = 64


def trace_peers(binary: str, directory: Path, up_flags: list[str]) -> set[str]:
    """Returns the symbols that any peer of a new, idle cluster has run."""
    callgrind = ["valgrind", "--quiet", "--tool=callgrind", "--trace-children=yes", "--demangle=no"]
    callgrind += ["--compress-strings=no", f"--callgrind-out-file={directory}/trace.%p"]
    cluster = ["--data-dir", str(directory / "cluster")]
    try:
        up = [binary, "cluster", "up", "--peers", "16", "--detach", *cluster, *up_flags]
        subprocess.run([*callgrind, *up], check=True, stdout=subprocess.DEVNULL)
        time.sleep(IDLE_SECONDS)
    finally:
        subprocess.run([binary, "cluster", "down", *cluster], check=True, stdout=subprocess.DEVNULL)
    traces = (path.read_text() for path in directory.glob("trace.*"))
    peer_traces = (trace for trace in traces if re.search(r"^cmd: .* node ", trace, re.MULTILINE))
    return {name for trace in peer_traces for name in re.findall(r"\nfn=([^'\n]+)", trace)}


def convert_to_prefix(symbol: str) -> str:
    """Removes the parts of a symbol that change with the compiler or the dependencies."""
    name = re.sub(r"17h[0-9a-f]{16}E.*|\.llvm\..*", "", symbol)
    return re.sub(r"Cs[0-9A-Za-z]+_", "*", name)[:MAX_PREFIX_LENGTH]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/dorado")
    arguments, up_flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        executed_symbols = trace_peers(arguments.binary, Path(directory), up_flags)
    table = subprocess.check_output(["nm", arguments.binary], text=True)
    own_symbols = executed_symbols.intersection(re.findall(r" [tT] (\S+)", table))
    print(*sorted(set(map(convert_to_prefix, own_symbols))), sep="\n")


if __name__ == "__main__":
    main()

#!/bin/sh
# Installs the last commit from a git URL and from the output of `cargo package`, and runs the demo
# of each binary. It publishes nothing, and removes its files.
set -eu
repository=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
trap 'exit 1' INT TERM
export CARGO_TARGET_DIR="$work_directory/target" DORADO_HOME="$work_directory/home"
cd "$work_directory"
git clone --quiet "$repository" source

cargo install --quiet --locked --root from-git --git "file://$work_directory/source" dorado
from-git/bin/dorado demo
echo "PASS: installed from a git URL"

# The packages are `dorado` and the crates of this workspace on which it depends.
names=$(cd source && cargo tree --quiet --locked -p dorado --edges normal,build --prefix none |
    awk '/^dorado/ { print $1 }' | sort -u)
# shellcheck disable=SC2046,SC2086
(cd source && cargo package --quiet --locked --no-verify $(printf -- '-p %s ' $names))
# Without the source, a file that a package omits cannot be found by a relative path.
rm -rf source
mkdir packages
for archive in target/package/*.crate; do
    tar -xzf "$archive" -C packages
done
# The unpacked packages stand in for a registry.
set --
for name in $names; do
    directory=$(echo "$work_directory/packages/$name"-[0-9]*)
    [ "$name" = dorado ] || set -- "$@" --config "patch.crates-io.$name.path='$directory'"
done
cargo install --quiet --root from-packages "$@" --path packages/dorado-[0-9]*
from-packages/bin/dorado demo
echo "PASS: installed from packages"

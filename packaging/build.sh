#!/bin/sh
# Builds a static binary and a Debian package for each architecture, and the Python wheel, in dist/.
#
#   packaging/build.sh [amd64] [arm64]
#
# It needs Rust's standard library and GCC for each architecture, dpkg-deb, and pip.
set -eu
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || set -- amd64 arm64
version=$(cargo pkgid -p dorado | sed 's/.*[#@]//')
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
umask 022
mkdir -p dist

build_binary() {
    case $1 in
        amd64) processor=x86_64 ;;
        arm64) processor=aarch64 ;;
        *) echo "architecture is $1, expected amd64 or arm64" >&2 && exit 2 ;;
    esac
    target=$processor-unknown-linux-gnu
    RUSTFLAGS="${RUSTFLAGS:-} -C target-feature=+crt-static -C linker=$processor-linux-gnu-gcc" \
        CARGO_PROFILE_RELEASE_STRIP=true cargo build --locked --release --target "$target" -p dorado
    cp "${CARGO_TARGET_DIR:-target}/$target/release/dorado" "dist/dorado-$1"
}

build_debian_package() {
    root=$work_directory/$1
    install -D "dist/dorado-$1" "$root/usr/bin/dorado"
    install -D -m 644 packaging/alerts.yml "$root/usr/share/dorado/alerts.yml"
    install -D -m 644 LICENSE "$root/usr/share/doc/dorado/copyright"
    install -D -t "$root/DEBIAN" packaging/debian/postinst packaging/debian/prerm
    mkdir -p "$root/lib/systemd/system"
    packaging/print-unit.sh >"$root/lib/systemd/system/dorado.service"
    sed -e "s/{version}/$version/" -e "s/{architecture}/$1/" packaging/debian/control >"$root/DEBIAN/control"
    dpkg-deb --root-owner-group --build "$root" dist
}

for architecture in "$@"; do
    build_binary "$architecture"
    build_debian_package "$architecture"
done
python3 -m pip wheel --quiet --no-deps --wheel-dir dist ./python
(cd dist && sha256sum dorado* >SHA256SUMS)

#!/bin/sh
# Prints the Debian package's service: that of `dorado systemd-unit`, for the user `dorado`. It does not
# start before that user has joined a network, because a peer without an invitation would create one.
set -eu
home=/var/lib/dorado/.local/share/dorado
sed -e '1,2d' \
    -e "s|^StartLimitIntervalSec.*|&\nConditionPathExists=$home/peer/format.json|" \
    -e 's|{user_id}|dorado|' \
    -e "s|{home_variable}|DORADO_HOME=$home|" \
    -e 's|{command}|/usr/bin/dorado node|' \
    -e "s|{data_directory}|$home/peer|" \
    -e "s|{writable_paths}|$home/peer -$home/positions|" \
    -e 's|{uuid_credential}|SetCredential=machine-uuid:unknown|' \
    -e '/{readable_paths}/d' \
    -e "s|{root_key}|-$home/network/root.key|" \
    "$(dirname "$0")/../crates/dorado/src/systemd/dorado.service"

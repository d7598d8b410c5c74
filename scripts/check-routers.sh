#!/bin/bash
# Checks port mapping against miniupnpd, and peers that have only IPv6, in network namespaces.
#
#     sudo unshare --net scripts/check-routers.sh target/release/dorado /usr/sbin/miniupnpd
#
# It requires ip, nft, jq and a miniupnpd that is built for nftables.
set -euo pipefail
dorado=$(realpath "$1")
miniupnpd=$(realpath "$2")
[ -z "$(ip -oneline link show up)" ] || { echo "run this under unshare --net" >&2; exit 2; }

directory=$(mktemp -d)
pids=()
namespaces=()
clean_up() {
    kill "${pids[@]}" 2>/dev/null || true
    wait
    for namespace in "${namespaces[@]}"; do ip netns delete "$namespace"; done
    rm -r "$directory"
}
trap clean_up EXIT

# This namespace is the internet. It has no route to anywhere else.
ip link set lo up
sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1

run_in() { ip netns exec "dorado-$$-$1" "${@:2}"; }

start_in() {
    ip netns exec "dorado-$$-$1" "${@:2}" >>"$directory/$1.log" 2>&1 &
    pids+=($!)
}

create_namespace() {
    ip netns add "dorado-$$-$1"
    namespaces+=("dorado-$$-$1")
    run_in "$1" ip link set lo up
    run_in "$1" sysctl -q net.ipv6.conf.default.accept_dad=0
}

# Arguments: namespace, index, and the address prefix and length of its link to the internet.
connect_to_internet() {
    ip link add "home$2" type veth peer name wan netns "dorado-$$-$1"
    sysctl -q "net.ipv6.conf.home$2.accept_dad=0"
    ip address add "${3}1/$4" dev "home$2"
    ip link set "home$2" up
    run_in "$1" ip address add "${3}2/$4" dev wan
    run_in "$1" ip link set wan up
    run_in "$1" ip route add default via "${3}1"
}

create_ipv4_host() { create_namespace "$1" && connect_to_internet "$1" "$2" "198.18.$2." 24; }
create_ipv6_host() { create_namespace "$1" && connect_to_internet "$1" "$2" "2001:db8:$2::" 64; }

# Arguments: name, index, and yes or no for UPnP and for PCP.
create_mapping_home() {
    local router=$1-router
    create_ipv4_host "$router" "$2"
    create_namespace "$1"
    run_in "$router" ip link add lan type veth peer name eth0 netns "dorado-$$-$1"
    run_in "$router" ip address add 192.168.1.1/24 dev lan
    run_in "$router" ip link set lan up
    run_in "$router" sysctl -q net.ipv4.ip_forward=1
    run_in "$1" ip address add 192.168.1.2/24 dev eth0
    run_in "$1" ip link set eth0 up
    run_in "$1" ip route add default via 192.168.1.1
    run_in "$router" nft 'table inet filter {
        chain miniupnpd {}; chain prerouting_miniupnpd {}; chain postrouting_miniupnpd {};
        chain prerouting { type nat hook prerouting priority dstnat; jump prerouting_miniupnpd; };
        chain postrouting { type nat hook postrouting priority srcnat; oifname wan masquerade; };
        chain input { type filter hook input priority filter; iifname wan drop; };
    }'
    # miniupnpd refuses a reserved public address, so it reports another. Peers use only the port.
    printf '%s\n' ext_ifname=wan listening_ip=lan ext_ip=198.20.0.1 "enable_upnp=$3" "enable_natpmp=$4" \
        "uuid=00000000-0000-0000-0000-00000000000$2" >"$directory/$router.conf"
    start_in "$router" "$miniupnpd" -d -f "$directory/$router.conf" -P "$directory/$router.pid"
}

# A home router admits only replies over IPv6 too, but translates no address.
create_filtered_ipv6_host() {
    create_ipv6_host "$1" "$2"
    run_in "$1" nft 'table ip6 firewall { chain input { type filter hook input priority filter;
        iifname wan meta l4proto { tcp, udp } ct state new drop; }; }'
}

start_peer() {
    start_in "$1" "$dorado" node --no-config --data-dir "$directory/$1" \
        --network "$directory/network" "${@:2}"
}

# Waits until the jq condition $2 holds for the status of the peer $1.
wait_for_status() {
    for _ in {1..300}; do
        if run_in "$1" "$dorado" status --data-dir "$directory/$1" 2>/dev/null | jq -e "$2" | grep -q true; then
            echo "ok: $1: $2"
            return
        fi
        sleep 0.2
    done
    echo "timed out: $1: $2" >&2
    tail -n 20 "$directory/$1"*.log >&2
    exit 1
}

"$dorado" network create --network "$directory/network" >/dev/null 2>&1

create_ipv4_host public4 0
start_peer public4 --listen 0.0.0.0:7400
create_mapping_home upnp 1 yes no
create_mapping_home pcp 2 no yes
for name in upnp pcp; do
    start_peer $name --join 198.18.0.2:7400
    wait_for_status $name '.reachability == "mapped"'
done
grep -h -m1 AddAnyPortMapping "$directory/upnp-router.log"
grep -h -m1 'PCP MAP' "$directory/pcp-router.log"

create_ipv6_host public6 3
start_peer public6 --listen '[::]:7400'
create_ipv6_host open6 4
create_filtered_ipv6_host filtered6a 5
create_filtered_ipv6_host filtered6b 6
for name in open6 filtered6a filtered6b; do
    start_peer $name --join '[2001:db8:3::2]:7400'
done
wait_for_status open6 '.reachability == "direct" and .known_peer_count == 4'
for name in filtered6a filtered6b; do
    wait_for_status $name '.reachability == "relayed" and .punched_connection_count == 1'
done

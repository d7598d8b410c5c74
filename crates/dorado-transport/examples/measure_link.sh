#!/bin/bash
# Runs the measure_link example across a router with a 1 s buffer, in network namespaces. Needs root.
# Usage: measure_link.sh <binary> <upload|download> <link kbit/s, or 0> <configured limit kbit/s, or 0>
set -euo pipefail
binary=$1 direction=$2 link_kbit=$3 limit_kbit=$4
client=link-$$-client router=link-$$-router server=link-$$-server
trap 'kill ${server_pid:-} 2>/dev/null; for name in $client $router $server; do ip netns delete $name; done' EXIT

ip netns add $router
ip netns exec $router sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
subnet=0
for name in $client $server; do
    subnet=$((subnet + 1))
    ip netns add $name
    ip -n $router link add name port$subnet type veth peer name eth0 netns $name
    ip -n $router address add 10.0.$subnet.1/24 dev port$subnet
    ip -n $router link set port$subnet up
    ip -n $name address add 10.0.$subnet.2/24 dev eth0
    ip -n $name link set eth0 up
    ip -n $name link set lo up
    ip -n $name route add default via 10.0.$subnet.1 congctl "${CONGESTION_CONTROL:-cubic}"
done
if [ "$link_kbit" != 0 ]; then
    [ "$direction" = upload ] && port=port2 || port=port1
    tc -n $router qdisc add dev $port root tbf rate "${link_kbit}kbit" burst 4k latency 1s
fi

# With a configured limit the servers have one too, of 100 Mbit/s, as home peers do.
ip netns exec $server "$binary" serve 10.0.2.2 $((limit_kbit > 0 ? 100000 * 125 : 0)) &
server_pid=$!
for _ in $(seq 100); do
    ip netns exec $server ss -Hltn 'sport = 7009' | grep -q . && break
    sleep 0.1
done
ip netns exec $client "$binary" "$direction" 10.0.2.2 $((limit_kbit * 125))

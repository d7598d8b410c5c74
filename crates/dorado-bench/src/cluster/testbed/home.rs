//! The network namespaces of one peer: its machine and, unless it has a public address, its router.
//!
//! The namespace of this process is the internet. It has no route to anywhere else. Every machine
//! behind a router has the same private address, as in real homes, and a second interface for its
//! API that no other peer can reach.

use std::{
    fs::File,
    net::{Ipv4Addr, SocketAddr},
    os::fd::AsFd,
    path::Path,
    sync::atomic::{AtomicU8, Ordering},
    time::Duration,
};

use anyhow::Result;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tokio::runtime::{self, Runtime};

use super::{HomeKind, Link, QueueCounters, Queues, Router, delay, nat_pmp};
use crate::cluster::firewall::run_program;

/// Half of the round trip of a `home` link.
const ONE_WAY_DELAY: Duration = Duration::from_millis(40);
pub const PEER_PORT: u16 = 7400;
const API_PORT: u16 = 7401;
pub(super) const MACHINE_IP: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 2);
pub(super) const GATEWAY_IP: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 1);

/// Runs a command line without a shell, in `namespace` or else in that of this process.
pub(super) fn run_in(namespace: Option<&str>, command_line: &str) -> Result<()> {
    let prefix = namespace.map_or(Vec::new(), |name| vec!["ip", "netns", "exec", name]);
    let words: Vec<&str> = prefix.into_iter().chain(command_line.split_whitespace()).collect();
    run_program(words[0], &words[1..]).map(drop)
}

fn open_namespace(name: &str) -> Result<File> {
    Ok(File::open(Path::new("/run/netns").join(name))?)
}

/// Dropping a home deletes its namespaces, once no process runs in them.
pub struct Home {
    index: usize,
    pub kind: HomeKind,
    machine_namespace: String,
    /// The namespace with the public address. It is the machine's if there is no router.
    edge_namespace: String,
    /// The last byte of the public address.
    public_host: AtomicU8,
    port_mapper: Option<nat_pmp::Server>,
}

impl Drop for Home {
    fn drop(&mut self) {
        for name in [&self.machine_namespace, &self.edge_namespace] {
            let _ = run_in(None, &format!("ip netns delete {name}"));
        }
    }
}

impl Home {
    pub fn create(index: usize, kind: HomeKind) -> Result<Home> {
        let router = kind.router;
        anyhow::ensure!(index < 256, "a testbed has addresses for 256 peers");
        let machine = format!("dorado-{}-{index}", std::process::id());
        let edge =
            if router == Router::None { machine.clone() } else { format!("{machine}-router") };
        let mut home = Home {
            index,
            kind,
            machine_namespace: machine.clone(),
            edge_namespace: edge.clone(),
            public_host: AtomicU8::new(2),
            port_mapper: None,
        };
        run_in(None, &format!("ip netns add {machine}"))?;
        run_in(None, &format!("ip -n {machine} link set lo up"))?;
        connect_namespaces(
            (None, &format!("api{index}")),
            (&machine, "api"),
            &format!("10.99.{index}"),
        )?;
        if router != Router::None {
            run_in(None, &format!("ip netns add {edge}"))?;
            connect_namespaces((Some(&edge), "lan"), (&machine, "eth0"), "192.168.1")?;
            run_in(None, &format!("ip -n {machine} route add default via {GATEWAY_IP}"))?;
            run_in(Some(&edge), "sysctl -q net.ipv4.ip_forward=1")?;
            run_in(Some(&edge), &format!("nft {}", format_rules(router)))?;
        }
        let port = home.get_port_name();
        connect_namespaces((None, &port), (&edge, "wan"), &format!("198.18.{index}"))?;
        home.add_default_route()?;
        if let Some(link) = kind.link {
            home.shape_link(link)?;
        }
        if router == Router::Mapping {
            let namespace = open_namespace(&edge)?;
            let public_ip = Ipv4Addr::new(198, 18, index as u8, 2);
            home.port_mapper = Some(nat_pmp::Server::start(namespace, public_ip)?);
        }
        Ok(home)
    }

    fn shape_link(&self, link: Link) -> Result<()> {
        let Link { upload_mbit, download_mbit, loss_per_mille } = link;
        let port = self.get_port_name();
        // The rates count IP packets, without the Ethernet header.
        let shaping = "root stab overhead -14 tbf burst 16k latency 100ms rate";
        let upload = format!("tc qdisc add dev wan {shaping} {upload_mbit}mbit");
        run_in(Some(&self.edge_namespace), &upload)?;
        run_in(None, &format!("tc qdisc add dev {port} {shaping} {download_mbit}mbit"))?;
        if loss_per_mille > 0 {
            let rule = format!("iifname {port} numgen random mod 1000 < {loss_per_mille} drop");
            run_in(None, &format!("nft add rule ip internet forward {rule}"))?;
        }
        delay::start_delay(self.index, ONE_WAY_DELAY)
    }

    /// Returns the state of the queue of the home's uplink.
    pub fn read_upload_queue(&self) -> Result<QueueCounters> {
        Queues::read(Some(&self.edge_namespace))?.get_counters("wan")
    }

    /// Makes the internet drop, or forward again, every packet from and to this home. Unlike
    /// [`Home::disconnect`], that causes no ICMP error.
    pub fn set_silent(&self, is_silent: bool) -> Result<()> {
        let element = format!("element ip internet silent {{ {} }}", self.get_port_name());
        // Deleting an absent element is an error, and adding a present one is not.
        let deletion = if is_silent { String::new() } else { format!("; delete {element}") };
        run_in(None, &format!("nft add {element} {deletion}"))
    }

    /// Returns the name of the internet's interface to this home.
    pub fn get_port_name(&self) -> String {
        format!("home{}", self.index)
    }

    /// Returns the address that leads to the peer if it has no router and has not changed it.
    pub fn get_public_address(&self) -> SocketAddr {
        ([198, 18, self.index as u8, 2], PEER_PORT).into()
    }

    pub fn get_api_address(&self) -> SocketAddr {
        ([10, 99, self.index as u8, 2], API_PORT).into()
    }

    /// Returns the words that run a command on the machine.
    pub fn get_command_prefix(&self) -> [String; 4] {
        ["ip", "netns", "exec", &self.machine_namespace].map(str::to_owned)
    }

    /// Returns a runtime whose one worker thread runs on the machine.
    pub fn create_runtime(&self) -> Result<Runtime> {
        let namespace = open_namespace(&self.machine_namespace)?;
        let enter_namespace = move || {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))
                .expect("the process has created the namespace");
        };
        let mut builder = runtime::Builder::new_multi_thread();
        Ok(builder.worker_threads(1).on_thread_start(enter_namespace).enable_all().build()?)
    }

    /// Configures the new TCP connections of a home without a router.
    pub fn configure_tcp(&self, congestion_control: &str) -> Result<()> {
        let setting = format!("net.ipv4.tcp_congestion_control={congestion_control}");
        run_in(Some(&self.machine_namespace), &format!("sysctl -q {setting}"))
    }

    fn add_default_route(&self) -> Result<()> {
        let Home { index, edge_namespace, .. } = self;
        run_in(None, &format!("ip -n {edge_namespace} route replace default via 198.18.{index}.1"))
    }

    /// Gives the home a new public address. The router forgets its mappings.
    pub fn change_public_address(&self) -> Result<()> {
        self.public_host.fetch_add(1, Ordering::Relaxed);
        self.disconnect()?;
        self.reconnect()
    }

    /// Makes the router forget the ports that it has mapped on request.
    pub fn remove_mappings(&self) -> Result<()> {
        run_in(Some(&self.edge_namespace), "nft flush chain ip router mappings")
    }

    /// Makes the router grant another port, unless a request suggests the first one.
    pub fn change_default_port(&self) {
        self.port_mapper.iter().for_each(nat_pmp::Server::change_default_port);
    }

    /// Gives a disconnected home its public address again.
    pub fn reconnect(&self) -> Result<()> {
        let Home { index, edge_namespace, .. } = self;
        let host = self.public_host.load(Ordering::Relaxed);
        run_in(
            None,
            &format!("ip -n {edge_namespace} address add 198.18.{index}.{host}/24 dev wan"),
        )?;
        self.add_default_route()
    }

    /// Removes the home's public address. The kernel drops the mappings of a removed address.
    pub fn disconnect(&self) -> Result<()> {
        run_in(None, &format!("ip -n {} -4 address flush dev wan", self.edge_namespace))?;
        run_in(None, &format!("ip neighbour flush dev {}", self.get_port_name()))
    }
}

/// Joins two namespaces with a cable. The first end gets the address `subnet`.1, and the second .2.
fn connect_namespaces(
    (first, first_name): (Option<&str>, &str),
    (second, second_name): (&str, &str),
    subnet: &str,
) -> Result<()> {
    let cable = format!("name {first_name} type veth peer name {second_name} netns {second}");
    run_in(first, &format!("ip link add {cable}"))?;
    for (namespace, name, host) in [(first, first_name, 1), (Some(second), second_name, 2)] {
        run_in(namespace, &format!("ip address add {subnet}.{host}/24 dev {name}"))?;
        // With one segment in each packet, the interfaces count the headers that a wire carries.
        run_in(namespace, &format!("ip link set {name} addrgenmode none gso_max_segs 1 up"))?;
    }
    Ok(())
}

/// Both kinds of NAT admit only replies, from the very address and port that were contacted.
fn format_rules(router: Router) -> String {
    let translation = match router {
        Router::Symmetric => "oifname wan masquerade fully-random;".to_owned(),
        // The port changes, so that a peer has to discover it.
        _ => "oifname wan meta l4proto udp masquerade to :20000-27400; oifname wan masquerade;"
            .to_owned(),
    };
    format!(
        "table ip router {{
             chain postrouting {{ type nat hook postrouting priority srcnat; {translation} }};
             chain mappings {{ type nat hook prerouting priority dstnat; }};
             chain input {{ type filter hook input priority filter; iifname wan drop; }};
         }}"
    )
}

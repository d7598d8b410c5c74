//! Ports for one test, and the bound on the tests that run at once.
//!
//! A lease is a listening socket. The kernel gives it to one test across all threads and test
//! processes, and takes it back however that test ends.

use std::{
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    thread,
    time::{Duration, Instant},
};

/// The first of the ports that count running tests. All the ports of the tests are above Linux's
/// ephemeral ports and the default ports of `cluster up`.
const FIRST_PERMIT_PORT: u16 = 61_000;
const MAX_PERMIT_COUNT: usize = 8;
const CORES_PER_PERMIT: usize = 4;
/// The `BASE_PORT` of `tests/fixtures/generate.py`.
const FIRST_FIXTURE_PORT: u16 = 61_050;
const FIRST_BLOCK_PORT: u16 = 61_100;
/// Ports in one block. The last one is its lease.
pub const BLOCK_SIZE: u16 = 200;
/// A test may wait for all the others.
const LEASE_TIMEOUT: Duration = Duration::from_secs(3600);

/// The permit to run processes, and `BLOCK_SIZE - 1` free ports from `base_port`.
pub struct PortLease {
    pub base_port: u16,
    _listeners: [TcpListener; 2],
}

impl PortLease {
    pub fn acquire() -> PortLease {
        PortLease::acquire_block(|| {
            let mut base_ports =
                (FIRST_BLOCK_PORT..u16::MAX - BLOCK_SIZE).step_by(BLOCK_SIZE.into());
            base_ports.find_map(|base_port| lease_block(base_port..base_port + BLOCK_SIZE))
        })
    }

    /// Leases the ports that the descriptors and files of every fixture name.
    pub fn acquire_for_fixture() -> PortLease {
        PortLease::acquire_block(|| lease_block(FIRST_FIXTURE_PORT..FIRST_BLOCK_PORT))
    }

    fn acquire_block(lease: impl FnMut() -> Option<(u16, TcpListener)>) -> PortLease {
        let core_count = thread::available_parallelism().unwrap().get();
        let permit_count = (core_count / CORES_PER_PERMIT).clamp(1, MAX_PERMIT_COUNT);
        let permit = retry_lease(|| (FIRST_PERMIT_PORT..).take(permit_count).find_map(bind_port));
        let (base_port, block) = retry_lease(lease);
        PortLease { base_port, _listeners: [permit, block] }
    }
}

fn lease_block(ports: Range<u16>) -> Option<(u16, TcpListener)> {
    let lease_port = ports.end - 1;
    let lease = bind_port(lease_port)?;
    (ports.start..lease_port).all(is_port_free).then_some((ports.start, lease))
}

/// The probe does not listen, as a process that another test forks meanwhile would keep the port.
pub fn is_port_free(port: u16) -> bool {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, port).into()).is_ok()
}

fn bind_port(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

fn retry_lease<T>(mut acquire: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + LEASE_TIMEOUT;
    loop {
        if let Some(lease) = acquire() {
            return lease;
        }
        assert!(Instant::now() < deadline, "no ports are free after {LEASE_TIMEOUT:?}");
        thread::sleep(Duration::from_millis(50));
    }
}

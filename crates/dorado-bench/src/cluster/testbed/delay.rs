//! Delays every packet between two homes, on kernels without `netem` too.
//!
//! The packets are routed into a TUN device, and written back to it later.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::home::run_in;

/// Far above what the links can bring in one delay.
const MAX_DELAYED_PACKETS: usize = 1 << 16;

/// Starts the threads, which run until the process exits.
pub fn start_delay(delay: Duration) -> Result<()> {
    let device = Arc::new(tun_rs::DeviceBuilder::new().name("delay").build_sync()?);
    for command_line in [
        "ip link set delay txqueuelen 16384 up",
        "ip route add default dev delay table 100",
        "ip rule add iif delay lookup main priority 10",
        "ip rule add iif lo lookup main priority 11",
        "ip rule add to 198.18.0.0/16 lookup 100 priority 20",
    ] {
        run_in(None, command_line)?;
    }
    let (sender, receiver) = mpsc::sync_channel(MAX_DELAYED_PACKETS);
    let reader = device.clone();
    thread::Builder::new().spawn(move || {
        let mut buffer = [0; 1500];
        while let Ok(length) = reader.recv(&mut buffer) {
            let _ = sender.try_send((Instant::now() + delay, buffer[..length].to_vec()));
        }
    })?;
    thread::Builder::new().spawn(move || {
        for (due_at, packet) in receiver {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            let _ = device.send(&packet);
        }
    })?;
    Ok(())
}

//! Delays every packet between two homes, on kernels without `netem` too.
//!
//! The packets to a home are routed into a TUN device, and written back to it later. A write runs the
//! rest of the packet's path in the kernel, so one thread for all homes would be the bottleneck.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::home::run_in;
use crate::log_progress;

/// Far above what the links can bring to one home in one delay.
const MAX_DELAYED_PACKETS: usize = 1 << 13;

/// The lateness of a packet above which the next warning is logged.
static WARNING_THRESHOLD_MS: AtomicU64 = AtomicU64::new(100);

/// Makes forwarded packets use the routes that [`start_delay`] adds.
pub fn add_routing_rules() -> Result<()> {
    run_in(None, "ip rule add iif lo lookup main priority 11")?;
    run_in(None, "ip rule add to 198.18.0.0/16 lookup 100 priority 20")
}

/// Starts the threads for home `index`, which run until the process exits.
pub fn start_delay(index: usize, delay: Duration) -> Result<()> {
    let name = format!("delay{index}");
    let device = Arc::new(tun_rs::DeviceBuilder::new().name(&name).build_sync()?);
    run_in(None, &format!("ip link set {name} txqueuelen {MAX_DELAYED_PACKETS} up"))?;
    run_in(None, &format!("ip rule add iif {name} lookup main priority 10"))?;
    run_in(None, &format!("ip route add 198.18.{index}.0/24 dev {name} table 100"))?;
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
            report_lateness(due_at.elapsed());
        }
    })?;
    Ok(())
}

/// Logs a warning each time that the maximum lateness doubles.
fn report_lateness(lateness: Duration) {
    let lateness_ms = lateness.as_millis() as u64;
    if lateness_ms > WARNING_THRESHOLD_MS.load(Ordering::Relaxed) {
        WARNING_THRESHOLD_MS.fetch_max(2 * lateness_ms, Ordering::Relaxed);
        log_progress(format_args!(
            "the machine is overloaded: --home-links delivered a packet {lateness_ms} ms late"
        ));
    }
}

//! Tells the handler of an upload whether its console waits for the response, and whether that has arrived.
//!
//! A write to a socket succeeds although its client has closed it. Only TCP's acknowledgement shows a delivery.

use std::{io, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, tcp::WriteHalf},
    sync::{SetOnce, watch},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

/// A client that ends its input sooner after a request may read no response at all.
const MIN_WAIT_DURATION: Duration = Duration::from_millis(200);
/// An upper bound of a round trip with a delayed acknowledgement.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// What is known about a response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    Unsent,
    /// It was written to the socket at this time, and is not acknowledged yet.
    Sent(Instant),
    Acknowledged,
}

/// Returns whether the response of `delivery` is acknowledged. Waits while it is unsent, and for one round trip.
pub async fn wait_for_acknowledgement(mut delivery: watch::Receiver<Delivery>) -> bool {
    let state = delivery.wait_for(|state| *state != Delivery::Unsent).await.map(|state| *state);
    if let Ok(Delivery::Sent(time)) = state {
        let acknowledgement = delivery.wait_for(|state| *state == Delivery::Acknowledged);
        _ = timeout_at(time + ACKNOWLEDGEMENT_TIMEOUT, acknowledgement).await;
    }
    *delivery.borrow() == Delivery::Acknowledged
}

#[derive(Clone, Copy)]
struct InputEnd {
    time: Instant,
    is_reset: bool,
}

/// A request extension of the upload listener.
#[derive(Default)]
pub struct ConsoleConnection {
    input_end: SetOnce<InputEnd>,
    /// Those of the responses that the next write has.
    unsent_deliveries: Mutex<Vec<watch::Sender<Delivery>>>,
}

impl ConsoleConnection {
    /// Records the end of the input, which is a reset if `result` is an error.
    pub fn end_input(&self, result: io::Result<()>) {
        _ = self.input_end.set(InputEnd { time: Instant::now(), is_reset: result.is_err() });
    }

    /// Returns true if the client has kept the connection open after its request at `request_time`.
    pub async fn has_client_waited(&self, request_time: Instant) -> bool {
        let deadline = request_time + MIN_WAIT_DURATION;
        tokio::select! {
            biased;
            end = self.input_end.wait() => end.time >= deadline,
            () = sleep_until(deadline) => true,
        }
    }

    /// Reports to `delivery` what happens to the next response, and drops it once that cannot change.
    pub fn track_response(&self, delivery: watch::Sender<Delivery>) {
        self.unsent_deliveries.lock().push(delivery);
    }

    /// Copies `responses` to `writer`. After a failed write it discards them, so that the remaining input is
    /// served. Returns at their end, or once a write is blocked for `write_timeout`.
    pub async fn write_responses(
        &self,
        mut responses: impl AsyncRead + Unpin,
        mut writer: WriteHalf<'_>,
        write_timeout: Duration,
    ) {
        let (mut buffer, mut has_failed) = (vec![0; 1024], false);
        let mut sent_deliveries = Vec::new();
        loop {
            let poll = self.poll_deliveries(&mut sent_deliveries, writer.as_ref(), write_timeout);
            let length = tokio::select! {
                result = responses.read(&mut buffer) => result.unwrap_or(0),
                never = poll.then(|()| std::future::pending()) => never,
            };
            if length == 0 {
                break;
            }
            let deliveries = std::mem::take(&mut *self.unsent_deliveries.lock());
            if !has_failed {
                let write = timeout(write_timeout, writer.write_all(&buffer[..length]));
                let Ok(result) = write.await else { return };
                has_failed = result.is_err();
            }
            for delivery in deliveries.into_iter().filter(|_| !has_failed) {
                delivery.send_replace(Delivery::Sent(Instant::now()));
                sent_deliveries.push(delivery);
            }
        }
        _ = writer.shutdown().await;
        self.poll_deliveries(&mut sent_deliveries, writer.as_ref(), write_timeout).await;
    }

    /// Empties `deliveries` once `socket` has its acknowledgements or is reset, or after `max_duration`.
    async fn poll_deliveries(
        &self,
        deliveries: &mut Vec<watch::Sender<Delivery>>,
        socket: &TcpStream,
        max_duration: Duration,
    ) {
        while let Some(Delivery::Sent(time)) = deliveries.last().map(|last| *last.borrow()) {
            let is_reset = socket.peer_addr().is_err();
            // The end of the output counts as a byte.
            let mut is_acknowledged = count_unacknowledged_bytes(socket) <= 1;
            if is_reset && !is_acknowledged {
                // A client that reads only the status line resets the connection, with no earlier FIN.
                let end = timeout(ACKNOWLEDGEMENT_TIMEOUT, self.input_end.wait()).await;
                let times = time..=time + ACKNOWLEDGEMENT_TIMEOUT;
                is_acknowledged = end.is_ok_and(|end| end.is_reset && times.contains(&end.time));
            }
            if is_acknowledged || is_reset || time.elapsed() > max_duration {
                for delivery in deliveries.drain(..).filter(|_| is_acknowledged) {
                    delivery.send_replace(Delivery::Acknowledged);
                }
            } else {
                sleep(MIN_POLL_INTERVAL.max(time.elapsed() / 2)).await;
            }
        }
    }
}

#[cfg(target_os = "linux")]
fn count_unacknowledged_bytes(socket: &TcpStream) -> usize {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: The descriptor is open, and this request writes one `c_int` to the pointer.
    #[allow(unsafe_code)]
    unsafe {
        libc::ioctl(std::os::fd::AsRawFd::as_raw_fd(socket), libc::TIOCOUTQ, &raw mut byte_count);
    }
    byte_count.try_into().unwrap_or(0)
}

/// Other systems notice only a failed write.
#[cfg(not(target_os = "linux"))]
fn count_unacknowledged_bytes(_: &TcpStream) -> usize {
    0
}

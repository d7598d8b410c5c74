//! Waits while a peer refuses to leave because its spool has the only copy of uploads.

use std::time::{Duration, Instant};

use anyhow::ensure;
use dorado_client::{ClientError, Status};

use super::POLL_INTERVAL;
use crate::process::StopSignals;

/// Repeats `send_request` while its status is 503, and returns its next result. `signals` interrupt no
/// request, because a cancellation could overtake it.
pub async fn wait_for_spool<F: Future<Output = Result<Status, ClientError>>>(
    stall_timeout: Duration,
    mut signals: Option<&mut StopSignals>,
    send_request: impl Fn() -> F,
) -> anyhow::Result<Result<Status, ClientError>> {
    let (mut lowest_count, mut last_progress_time) = (usize::MAX, Instant::now());
    loop {
        let message = match send_request().await {
            Err(ClientError::Api { status: 503, message, .. }) => message,
            result => return Ok(result),
        };
        let upload_count = message.split(' ').next().and_then(|word| word.parse().ok());
        if let Some(count) = upload_count.filter(|count| *count < lowest_count) {
            eprintln!("Waiting for {count} spooled uploads to be stored.");
            (lowest_count, last_progress_time) = (count, Instant::now());
        }
        ensure!(
            last_progress_time.elapsed() < stall_timeout,
            "no progress for --stall-timeout {stall_timeout:?}: {message}"
        );
        let sleep = async {
            tokio::time::sleep(POLL_INTERVAL).await;
            Ok(())
        };
        match &mut signals {
            Some(signals) => signals.run_until_signal(sleep).await?,
            None => sleep.await?,
        }
    }
}

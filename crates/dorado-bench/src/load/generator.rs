//! When requests start: at scheduled times (open loop), or after earlier replies (closed loop).

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Semaphore, task::JoinSet};

use crate::clock::Clock;

/// Requests in flight beyond which an open loop fails a new one without sending it.
const MAX_IN_FLIGHT_COUNT: u32 = 8192;

/// Starts each of `requests` at its time on `clock`, whatever the earlier ones do. Returns their
/// results in the order of `requests`, once all have ended.
///
/// `reject` returns the result of a request that finds too many others in flight, given the message
/// of that failure.
pub async fn run_open_loop<R, T: Send + 'static, Sending: Future<Output = T> + Send + 'static>(
    clock: Clock,
    requests: impl Iterator<Item = (Duration, R)> + Send + 'static,
    send: impl Fn(R) -> Sending + Send + 'static,
    reject: impl Fn(R, String) -> T + Send + 'static,
) -> Vec<T> {
    let permits = Arc::new(Semaphore::new(MAX_IN_FLIGHT_COUNT as usize));
    let results = Arc::new(Mutex::new(Vec::new()));
    let start_requests = {
        let permits = permits.clone();
        let results = results.clone();
        move || {
            for (index, (time, request)) in requests.enumerate() {
                std::thread::sleep(time.saturating_sub(clock.now()));
                let Ok(permit) = permits.clone().try_acquire_owned() else {
                    let message = format!("not sent: {MAX_IN_FLIGHT_COUNT} requests are in flight");
                    results.lock().push((index, reject(request, message)));
                    continue;
                };
                let sending = send(request);
                let results = results.clone();
                tokio::spawn(async move {
                    let result = sending.await;
                    results.lock().push((index, result));
                    drop(permit);
                });
            }
        }
    };
    // tokio's timer rounds up to 1 ms, which is the whole latency of a fast request. The thread
    // ends with the process after Ctrl-C, as the runtime is not waited for.
    tokio::task::spawn_blocking(start_requests).await.expect("the scheduler does not panic");
    let _all_permits = permits.acquire_many(MAX_IN_FLIGHT_COUNT).await;
    let mut results = std::mem::take(&mut *results.lock());
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Runs `client_count` clients, each of which calls `send` with its index until that returns
/// `None`. Returns the other results. Dropping the future cancels the clients.
pub async fn run_closed_loop<T: Send + 'static, Sending: Future<Output = Option<T>> + Send>(
    client_count: usize,
    send: impl Fn(usize) -> Sending + Send + Sync + 'static,
) -> Vec<T> {
    let send = Arc::new(send);
    let run_client = |client_index| {
        let send = send.clone();
        async move {
            let mut results = Vec::new();
            while let Some(result) = send(client_index).await {
                results.push(result);
            }
            results
        }
    };
    let clients: JoinSet<_> = (0..client_count).map(run_client).collect();
    clients.join_all().await.into_iter().flatten().collect()
}

/// Sends `requests` through a closed loop of `client_count` clients, one every `interval` unless
/// all clients are busy. `send` also receives the request's scheduled time on `clock`.
pub async fn run_paced_loop<R: Send, T: Send + 'static, Sending: Future<Output = T> + Send>(
    clock: Clock,
    client_count: usize,
    interval: Duration,
    requests: impl Iterator<Item = R> + Send + 'static,
    send: impl Fn(Duration, R) -> Sending + Send + Sync + 'static,
) -> Vec<T> {
    let start = clock.now();
    let requests = Mutex::new((0..).zip(requests));
    let send = Arc::new(send);
    run_closed_loop(client_count, move |_| {
        let next_request = requests.lock().next();
        let send = send.clone();
        async move {
            let (index, request) = next_request?;
            let scheduled_at = start + interval * index;
            if scheduled_at > clock.now() {
                clock.sleep_until(scheduled_at).await;
            }
            Some(send(scheduled_at, request).await)
        }
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[tokio::test]
    async fn open_loop_starts_requests_without_replies_up_to_its_limit() {
        let limit = MAX_IN_FLIGHT_COUNT;
        // No request ends until one has been rejected.
        let gate = Arc::new(Semaphore::new(0));
        let sender_gate = gate.clone();
        let send = move |index| {
            let gate = sender_gate.clone();
            async move { gate.acquire().await.map_or(Ok(index), |_| Err(index)) }
        };
        let reject = move |index, _| {
            gate.close();
            Err(index)
        };
        let requests = (0..=limit).map(|index| (Duration::ZERO, index));
        let results = run_open_loop(Clock::start(), requests, send, reject).await;
        assert_eq!(results, (0..limit).map(Ok).chain([Err(limit)]).collect::<Vec<_>>());
    }

    #[tokio::test]
    async fn paced_loop_sends_each_request_once_with_bounded_concurrency() {
        let in_flight_count = Arc::new(AtomicUsize::new(0));
        let send = move |_, index| {
            let in_flight_count = in_flight_count.clone();
            async move {
                let concurrency = in_flight_count.fetch_add(1, SeqCst) + 1;
                tokio::task::yield_now().await;
                in_flight_count.fetch_sub(1, SeqCst);
                (index, concurrency)
            }
        };
        let mut results = run_paced_loop(Clock::start(), 3, Duration::ZERO, 0..20, send).await;
        results.sort_unstable();
        assert!(results.iter().map(|(index, _)| *index).eq(0..20));
        assert_eq!(results.iter().map(|(_, concurrency)| *concurrency).max(), Some(3));
    }
}

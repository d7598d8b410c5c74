//! Requests of a peer without connections to the holders, which one of them forwards.

use dorado_core::{PeerId, packing, wire};
use dorado_net::{Subject, TrafficClass};
use dorado_sim::{
    LinkOptions, Slowness,
    messages::{AuthenticatedMessage, Refusal},
};

use crate::fixture::*;

const PEER_COUNT: usize = 40;
const CONNECTION_CAPACITY: usize = 30;
const NEARBY_LATENCY: Duration = Duration::from_millis(1);
/// The time in which a caller gives up a silent proxy and has its answers.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(1);

/// The ends of the foreground requests between peers, and their names.
type Requests = Arc<Mutex<Vec<(usize, usize, &'static str)>>>;

struct ColdCaller<'a> {
    cluster: &'a Cluster,
    index: usize,
    holders: Vec<usize>,
    requests: Requests,
}

impl ColdCaller<'_> {
    /// Closes the caller's connections, and forgets the earlier requests.
    fn reset_connections(&self) {
        self.cluster.get_network().close_connections(self.index);
        self.requests.lock().clear();
    }

    /// Returns the distinct peers to which the caller has sent a request called `name`.
    fn list_targets(&self, name: &str) -> Vec<usize> {
        let requests = self.requests.lock();
        let has_request = |target: &usize| requests.contains(&(self.index, *target, name));
        (0..PEER_COUNT).filter(has_request).collect()
    }

    fn count_deliveries(&self) -> usize {
        self.requests.lock().iter().filter(|(.., name)| *name == "DeliverCall").count()
    }

    /// Returns the time that a put takes.
    async fn time_put(&self) -> Duration {
        let start = self.cluster.get_time();
        put_value(self.cluster, self.index, KEY).await;
        self.cluster.get_time() - start
    }

    /// Leaves the caller with the descriptor, the keys and one connection. Returns the proxy.
    async fn connect_to_proxy(&self) -> usize {
        self.time_put().await;
        self.reset_connections();
        self.time_put().await;
        let proxy = self.list_targets("ForwardCall")[0];
        self.requests.lock().clear();
        proxy
    }
}

fn run_with_cold_caller(latency: Duration, script: impl AsyncFnOnce(&ColdCaller<'_>)) {
    run_script(disable_spares(build_options(1000)), async |cluster| {
        cluster.set_unix_time(Cluster::START_UNIX_TIME);
        cluster.get_network().limit_connections(CONNECTION_CAPACITY);
        for _ in 0..PEER_COUNT {
            cluster.add_peer(LinkOptions { latency, ..LinkOptions::default() });
        }
        cluster.initialize_network().await.unwrap();
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let index = (0..PEER_COUNT).find(|peer| !holders.contains(peer)).unwrap();
        // Gossip and probes would connect the caller to some holders.
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(request))
                if message.class == TrafficClass::Control
                    && [message.source, message.target].contains(&index)
                    && !matches!(request, PeerRequest::Lookup(_)) =>
            {
                Verdict::Unsupported
            }
            _ => Verdict::Deliver,
        });
        let requests = record_requests(cluster, |message, request| {
            (message.class == TrafficClass::Foreground)
                .then(|| (message.source, message.target, request.get_name()))
        });
        let caller = ColdCaller { cluster, index, holders, requests };
        caller.reset_connections();
        script(&caller).await;
    });
}

fn filter_requests(cluster: &Cluster, name: &'static str, verdict: Verdict) -> FaultId {
    cluster.get_network().add_filter(move |message| match message.decode_request() {
        Some(request) if request.get_name() == name => verdict,
        _ => Verdict::Deliver,
    })
}

#[test]
fn cold_put_get_and_scan_each_call_one_holder() {
    run_with_cold_caller(NEARBY_LATENCY, async |caller| {
        caller.time_put().await;
        // Besides the proxy, the lookup may have called a holder.
        assert!(caller.list_targets("StoreFragments").len() <= 2);
        caller.reset_connections();
        let version = put_value(caller.cluster, caller.index, KEY).await;
        assert_eq!(caller.list_targets("StoreFragments").len(), 1);
        assert_eq!(caller.list_targets("CommitEntries").len(), 1);
        caller.cluster.sleep(FAILURE_TIMEOUT).await;
        for &holder in &caller.holders {
            assert_eq!(read_durable_version(caller.cluster, holder), Some(version));
        }

        caller.reset_connections();
        assert_eq!(get_version(caller.cluster, caller.index).await.unwrap(), Some(version));
        assert!(caller.list_targets("ReadPage").len() <= 1 && caller.count_deliveries() >= 9);
        caller.reset_connections();
        assert_eq!(scan_all(caller.cluster, caller.index).await, [Key::from(KEY)]);
        assert!(caller.list_targets("ReadPage").len() <= 1 && caller.count_deliveries() >= 9);
    });
}

#[test]
fn distant_peers_dial() {
    run_with_cold_caller(LinkOptions::default().latency, async |caller| {
        caller.time_put().await;
        assert_eq!(caller.list_targets("StoreFragments").len(), 14);
        assert_eq!(caller.count_deliveries(), 0);
    });
}

#[test]
fn repeated_calls_and_long_requests_dial() {
    run_with_cold_caller(NEARBY_LATENCY, async |caller| {
        for _ in 0..10 {
            caller.time_put().await;
        }
        assert!(caller.count_deliveries() > 0);
        assert_eq!(caller.list_targets("StoreFragments").len(), 14);

        caller.cluster.sleep(30 * FAILURE_TIMEOUT).await;
        caller.reset_connections();
        let value = Some(caller.cluster.generate_value(5_000_000));
        caller.cluster.write(caller.index, Write { key: KEY.into(), value }).await.unwrap();
        assert_eq!(caller.count_deliveries(), 0);
    });
}

#[test]
fn slow_disks_cause_no_dial() {
    run_with_cold_caller(NEARBY_LATENCY, async |caller| {
        caller.connect_to_proxy().await;
        let slowness = Slowness { commit_latency: FAILURE_TIMEOUT / 2, ..Slowness::default() };
        caller.cluster.set_slowness(&caller.holders, slowness);
        let duration = caller.time_put().await;
        assert!(duration > FAILURE_TIMEOUT / 2);
        // Up to 4 rounds of 13 calls, and their shared pings.
        let max_count = 4 * 13 + duration.div_duration_f64(FAILURE_TIMEOUT / 12) as usize;
        assert!(caller.count_deliveries() <= max_count, "{}", caller.count_deliveries());
        assert_eq!(caller.list_targets("StoreFragments").len(), 1);
        caller.cluster.set_slowness(&caller.holders, Slowness::default());
    });
}

#[test]
fn stopped_proxy_costs_only_time() {
    for crash_kind in [None, Some(CrashKind::Kill), Some(CrashKind::PowerLoss)] {
        run_with_cold_caller(NEARBY_LATENCY, async |caller| {
            let proxy = caller.connect_to_proxy().await;
            let process = caller.cluster.get_process(proxy).unwrap();
            match crash_kind {
                Some(kind) => caller.cluster.crash_peer(proxy, kind),
                None => process.pause(),
            }
            assert!(caller.time_put().await < FALLBACK_TIMEOUT);
            assert_eq!(caller.list_targets("ForwardCall"), [proxy]);
            match crash_kind {
                Some(_) => caller.cluster.start_peer(proxy),
                None => process.resume(),
            }
        });
    }
}

#[test]
fn failure_on_either_hop_costs_only_time_and_no_holder_its_slot() {
    let faults = ["FindPublicKey", "ForwardCall", "DeliverCall"]
        .map(|name| [Verdict::Drop, Verdict::Reset].map(|verdict| (name, verdict)));
    for &(name, verdict) in faults.as_flattened() {
        run_with_cold_caller(NEARBY_LATENCY, async |caller| {
            let descriptor = get_descriptor(caller.cluster);
            filter_requests(caller.cluster, name, verdict);
            assert!(caller.time_put().await < FALLBACK_TIMEOUT, "{name}: {verdict:?}");
            assert_eq!(caller.list_targets("StoreFragments").len(), 14);
            caller.cluster.sleep(10 * FAILURE_TIMEOUT).await;
            assert_eq!(get_descriptor(caller.cluster), descriptor);
        });
    }
}

#[test]
fn replayed_delivery_is_not_served() {
    run_with_cold_caller(NEARBY_LATENCY, async |caller| {
        let proxy = caller.connect_to_proxy().await;
        let refusal_count = Arc::new(Mutex::new(0));
        let refusal = wire::encode(&Ok::<Option<AuthenticatedMessage>, Refusal>(None));
        let counter = refusal_count.clone();
        caller.cluster.get_network().add_filter(move |message| {
            let is_refusal = message.class == TrafficClass::Foreground
                && message.target == proxy
                && *message.payload == refusal;
            *counter.lock() += usize::from(is_refusal);
            Verdict::Deliver
        });
        filter_requests(caller.cluster, "DeliverCall", Verdict::Duplicate(FAILURE_TIMEOUT));
        caller.time_put().await;
        assert_eq!(*refusal_count.lock(), 0);
        caller.cluster.sleep(2 * FAILURE_TIMEOUT).await;
        assert!(caller.count_deliveries() >= 26);
        assert_eq!(*refusal_count.lock(), caller.count_deliveries());
    });
}

#[test]
fn revocation_that_one_of_the_three_peers_knows_makes_the_call_direct() {
    for role in ["caller", "proxy", "destination"] {
        run_with_cold_caller(NEARBY_LATENCY, async |caller| {
            let (cluster, proxy) = (caller.cluster, caller.connect_to_proxy().await);
            let destination = *caller.holders.iter().find(|peer| **peer != proxy).unwrap();
            let (informed_peer, direct_count) = match role {
                "caller" => (caller.index, 14),
                "proxy" => (proxy, 14),
                _ => (destination, 2),
            };
            filter_requests(cluster, "ExchangeRevocations", Verdict::Unsupported);
            let revocation =
                cluster.get_root_key().sign_revocation(Subject::Peer(PeerId::default()));
            let request = cluster.run_request(informed_peer, "revoke", async move |node| {
                node.install_revocation(&packing::encode(&revocation), FAILURE_TIMEOUT).await
            });
            assert_eq!(request.await.unwrap(), 0);
            caller.time_put().await;
            let targets = caller.list_targets("StoreFragments");
            assert!(targets.len() == direct_count && targets.contains(&destination), "{role}");
        });
    }
}

#[test]
fn first_scan_needs_no_blocks() {
    run_with_cold_caller(NEARBY_LATENCY, async |caller| {
        let keys = put_values(caller.cluster, caller.holders[0], 6, 40_000).await;
        wait_until_stable(caller.cluster).await;
        caller.reset_connections();
        assert_eq!(scan_all(caller.cluster, caller.index).await, keys);
        // With blocks, each holder would be called for its entries, and 10 again for their fragments.
        assert!(caller.count_deliveries() < caller.holders.len(), "{:?}", caller.requests.lock());
    });
}

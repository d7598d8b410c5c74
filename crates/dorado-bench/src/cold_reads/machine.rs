//! A machine of the testbed that runs endpoints in this process.

use std::sync::Arc;

use anyhow::Result;
use dorado_net::TransportOptions;
use futures::future::try_join_all;
use tokio::runtime::Runtime;

use super::{SETUP_TIMEOUT, endpoints::Endpoint};
use crate::{
    clock::retry_until_timeout,
    cluster::testbed::{Home, HomeKind, Link, Router},
};

/// A home, and a thread whose sockets are in it.
pub struct Machine {
    runtime: Runtime,
    pub home: Home,
}

impl Machine {
    pub fn create(index: usize, router: Router, link: Link) -> Result<Machine> {
        let home = Home::create(index, HomeKind { router, link: Some(link) })?;
        Ok(Machine { runtime: home.create_runtime()?, home })
    }

    /// Starts `task` on the machine's thread. Dropping the set ends it.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        tasks: &mut tokio::task::JoinSet<T>,
        task: impl Future<Output = T> + Send + 'static,
    ) {
        tasks.spawn_on(task, self.runtime.handle());
    }

    /// Runs `task` on the machine's thread.
    pub fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.runtime.block_on(self.runtime.spawn(task))?
    }

    /// Starts an endpoint. Behind a router, it returns when the endpoint has one of `relays`.
    pub fn start_endpoint(
        &self,
        options: TransportOptions,
        relays: &[Arc<Endpoint>],
    ) -> Result<Arc<Endpoint>> {
        if self.home.kind.router == Router::None {
            return self
                .run_task(Endpoint::bind(self.home.get_public_address(), options))
                .map(Arc::new);
        }
        let relays = relays.iter().map(|relay| relay.get_destination());
        let relays = relays.collect::<Result<Vec<_>>>()?;
        self.run_task(async move {
            let endpoint = Endpoint::bind(([0, 0, 0, 0], 0).into(), options).await?;
            try_join_all(
                relays.iter().map(|relay| {
                    endpoint.fetch_bytes(*relay, dorado_net::TrafficClass::Control, 0)
                }),
            )
            .await?;
            retry_until_timeout(SETUP_TIMEOUT, || async { endpoint.get_destination() }).await?;
            Ok(Arc::new(endpoint))
        })
    }
}

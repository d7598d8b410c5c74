//! Appends readings as a console does, in the Weather Underground protocol.

use std::{fs, net::SocketAddr};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use dorado_client::PeerFile;
use http_body_util::{BodyExt, Empty};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};

use crate::{
    cluster::{Cluster, ClusterOptions, Peer, firewall::run_program},
    driver::{Acknowledgement, WriteReply, complete_request},
    workload::{Reading, Workload},
};

/// The consoles of all stations, which share one password.
pub struct Consoles {
    password: String,
    client: Client<HttpConnector, Empty<Bytes>>,
}

/// Returns the flag that makes a peer of `options` accept uploads on the host of its API.
pub fn get_listener_flag(options: &ClusterOptions) -> String {
    let has_namespaces = !options.testbed.list_home_kinds().is_empty();
    format!("--uploads={}:0", if has_namespaces { "0.0.0.0" } else { "127.0.0.1" })
}

impl Consoles {
    /// Adds a login for each station of `workload` to the network directory that all peers share.
    pub fn create(
        cluster: &Cluster,
        options: &ClusterOptions,
        workload: &Workload,
    ) -> Result<Consoles> {
        let directory = cluster.get_directory().context("uploads require the peers' files")?;
        let (password, path) =
            (format!("{:016x}", rand::random::<u64>()), directory.join("password"));
        fs::write(&path, &password)?;
        let program = options.dorado.to_str().context("--dorado is not UTF-8")?;
        let network_flag = format!("--network={}", directory.join("network").display());
        let password_flag = format!("--password-file={}", path.display());
        for station in 0..workload.station_count {
            let name = workload.format_station(station);
            run_program(program, &["login", "add", &name, &network_flag, &password_flag])?;
        }
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client =
            Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build(connector);
        Ok(Consoles { password, client })
    }

    /// Uploads `reading` to `peer`, on a connection of its own.
    pub async fn upload_reading(
        &self,
        peer: &Peer,
        workload: &Workload,
        reading: Reading,
    ) -> WriteReply {
        let key = workload.generate_key(reading);
        let (station, time) = key.split_once('/').expect("a key has a station and a time");
        let (password, form) = (&self.password, workload.generate_upload_form(reading));
        complete_request(async {
            let listener = PeerFile::read(&peer.entry.data_dir)?.uploads;
            let port = listener.context("the peer accepts no uploads")?.port();
            let address = SocketAddr::new(peer.entry.api.ip(), port);
            let uri =
                format!("http://{address}/?ID={station}&PASSWORD={password}&dateutc={time}&{form}");
            let (head, body) = self.client.get(uri.parse()?).await?.into_parts();
            let body = body.collect().await?.to_bytes();
            let message = String::from_utf8_lossy(&body);
            ensure!(head.status.is_success(), "{} (HTTP {})", message.trim(), head.status);
            Ok(Acknowledgement { version: String::new(), durable_fragments: None })
        })
        .await
    }
}

//! Enrolling volunteers, and finding their peers and their silent stations.

use dorado_client::{PeerFile, Timestamp};
use serde_json::Value;

use super::*;
use crate::uploads::send_upload;

async fn list_peers(cluster: &Cluster, flags: &str) -> Vec<Value> {
    let output =
        cluster.run_dorado(&format!("network peers --cluster cluster --json {flags}")).await;
    output.assert_success().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn enrolled_volunteer_joins_and_uploads_with_one_code_and_is_listed_by_name() {
    let cluster = Cluster::start(14, "").await;
    let enrol = "enrol volunteers.csv --cluster cluster --rate 10MB/day --output codes.csv";
    fs::write(cluster.get_path("volunteers.csv"), "name,station\nHill,8812\nCoast,\n").unwrap();
    cluster.run_dorado(enrol).await.assert_exit(1, "line 3");
    assert!(!create_secret(&cluster, "network list").await.contains("Hill"));
    fs::write(cluster.get_path("volunteers.csv"), "name,station\nHill,8812\n=1+1,9\n").unwrap();
    cluster.run_dorado(enrol).await.assert_success();
    cluster.run_dorado(enrol).await.assert_exit(1, "refusing to overwrite");
    assert_eq!(create_secret(&cluster, "network list").await.matches("Hill").count(), 2);
    let table = fs::read_to_string(cluster.get_path("codes.csv")).unwrap();
    assert!(table.starts_with("name,station,code\n") && table.contains("\n'=1+1,9,dorado_"));
    let code = table.lines().nth(1).unwrap().strip_prefix("Hill,8812,").unwrap();

    let start_time_s = Timestamp::now().as_second();
    let flags = format!("--invite {code} --uploads 127.0.0.1:0 --upload-limit 20Mbit");
    let (process, client) = cluster.start_node(20, &flags).await;
    wait_for_peer_count(&client, 15).await;
    cluster.run_dorado("login add 9 --data-dir peer-20").await.assert_exit(1, "is for Station");
    let password = create_secret(&cluster, "login add 8812 --data-dir peer-20").await;
    let peer_file = PeerFile::read(&cluster.get_path("peer-20")).unwrap();
    let query = format!("ID=8812&PASSWORD={password}&dateutc=now&tempf=41.5");
    wait_until("the upload is acknowledged", async || {
        ensure!(send_upload(peer_file.uploads.unwrap(), &query).ends_with("success\n"));
        Ok(())
    })
    .await;
    for key in ["9/2020-01-07T15:00:00.000Z", "8812/2020-01-07T15:00:00.000Z", "notes/a"] {
        cluster.create_client(0).put(key, "{}").await.unwrap();
    }
    let silent = create_secret(&cluster, "stations --silent 1h --json").await;
    assert_eq!(serde_json::from_str::<Value>(&silent).unwrap()["station"], "9");

    for index in 0..14 {
        wait_for_known_peers(&cluster.create_client(index), 15).await;
    }
    let list_ids =
        |peers: &[Value]| Vec::from_iter(peers.iter().map(|peer| peer["peer_id"].clone()));
    let peers = list_peers(&cluster, "").await;
    assert_eq!(peers.iter().filter(|peer| peer["state"] == "live").count(), 15);
    assert_eq!(list_ids(&list_peers(&cluster, "--page-size 2").await), list_ids(&peers));
    let volunteer = peers.iter().find(|peer| peer["name"] == "Hill").unwrap();
    assert_eq!(volunteer["peer_id"], peer_file.peer_id);
    assert_eq!(volunteer["upload_bytes_per_second"], 2_500_000);

    drop(process);
    wait_until("the stopped peer is listed with its owner", async || {
        let peers = list_peers(&cluster, "").await;
        let absent = Vec::from_iter(peers.iter().filter(|peer| peer["state"] == "absent"));
        ensure!(absent.len() == 1 && absent[0]["name"] == "Hill", "{absent:?}");
        ensure!(absent[0]["last_contact_s"].as_i64() >= Some(start_time_s));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn replacement_of_an_enrolment_credential_stays_in_effect() {
    let cluster = Cluster::start(14, "").await;
    fs::write(cluster.get_path("volunteers.csv"), "name,station\nHill,8812\n").unwrap();
    let start_volunteer = async || {
        let table =
            create_secret(&cluster, "enrol volunteers.csv --cluster cluster --rate 1B/day").await;
        let flags = format!("--invite {}", table.rsplit(',').next().unwrap());
        let (process, client) = cluster.start_node(20, &flags).await;
        wait_for_peer_count(&client, 15).await;
        process
    };
    let read_credential_id = async || {
        let line = create_secret(&cluster, "login list --data-dir peer-20").await;
        serde_json::from_str::<Value>(&line).unwrap()["credential"].as_str().unwrap().to_owned()
    };
    let add_login = async |flags: &str| {
        create_secret(&cluster, &format!("login add 8812 --data-dir peer-20 {flags}")).await;
        read_credential_id().await
    };
    let process = start_volunteer().await;
    let enrolled_id = add_login("").await;
    create_secret(&cluster, "credential --cluster cluster --station 8812 --output own").await;
    let own_id = add_login("--credential-file own").await;
    assert_eq!(add_login("").await, own_id);
    for day in 1..=5 {
        fs::write(cluster.get_path("a.csv"), format!("time,UV\n2020-01-0{day}T00:00:00Z,1\n"))
            .unwrap();
        cluster.run_dorado("import a.csv --station 8812 --data-dir peer-20").await.assert_success();
    }

    drop(process);
    let _process = start_volunteer().await;
    let new_id = read_credential_id().await;
    assert!(new_id != own_id && new_id != enrolled_id);
    let revoke = format!("revoke credential {new_id} --cluster cluster");
    cluster.run_dorado(&revoke).await.assert_success();
    wait_until("the peer knows the revocation", async || {
        ensure!(create_secret(&cluster, "login list --data-dir peer-20").await.contains("true"));
        Ok(())
    })
    .await;
    cluster.run_dorado("login add 8812 --data-dir peer-20").await.assert_exit(1, "is revoked");
}

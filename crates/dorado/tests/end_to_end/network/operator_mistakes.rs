//! Commands that are interrupted, use an older network directory, or revoke too many holders.

use std::{os::unix::fs::MetadataExt, time::UNIX_EPOCH};

use dorado_client::SignedDescriptor;
use dorado_net::RootKey;

use super::*;
use crate::doctor::wait_for_finding;

/// Starts the peers `indexes` with `flags`. Each but peer 0 joins through that.
async fn start_peers(
    sandbox: &Sandbox,
    indexes: std::ops::Range<usize>,
    flags: &str,
) -> Vec<(Process, Client)> {
    let mut peers = Vec::new();
    for index in indexes {
        let join_flag = (index > 0).then(|| format!("--join {}", sandbox.get_listen_address(0)));
        let flags = format!("{flags} {}", join_flag.unwrap_or_default());
        peers.push(sandbox.start_node(index, &flags).await);
    }
    peers
}

async fn wait_for_success(sandbox: &Sandbox, arguments: &str) {
    wait_until(arguments, async || {
        let output = sandbox.run_dorado(arguments).await;
        ensure!(output.status.success(), "{}", output.stderr);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn older_network_directory_signs_a_higher_generation() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    copy_directory(&cluster.get_path("cluster/network"), &cluster.get_path("older"));
    cluster.kill_peers(0..6).await;
    cluster.run_dorado("cluster add --peers 6").await.assert_success();
    let client = cluster.create_client(13).with_timeout(WAIT_TIMEOUT);
    // No running peer knows what the newest directory has signed, which is at most the time.
    let hidden_generation = dorado_client::Timestamp::now().as_second() - 1;
    let arguments = "network declare-lost k --yes --network older --data-dir cluster/peer-13";
    wait_for_success(&cluster, &format!("{arguments} --timeout-ms 30000")).await;
    let generation = client.list_ranges("", None).await.unwrap().ranges[0].generation;
    assert!(i64::from(generation) > hidden_generation, "generation {generation}");

    let records = generate_records("a", 5, 100);
    write_records(&client, &records).await;
    cluster.restart_peers(0..6).await;
    assert_gets_return(&cluster.create_client(0).with_timeout(WAIT_TIMEOUT), &records).await;
}

#[tokio::test]
async fn only_the_original_directory_initializes_and_does_so_after_an_interrupted_run() {
    let sandbox = Sandbox::new();
    let mut peers = start_peers(&sandbox, 0..14, "").await;
    let client = peers[0].1.clone().with_timeout(WAIT_TIMEOUT);
    wait_for_known_peers(&client, 14).await;
    copy_directory(&sandbox.get_path("network"), &sandbox.get_path("older"));
    let arguments = "network init --network older --data-dir peer-0 --timeout-ms 30000";
    sandbox.run_dorado(arguments).await.assert_exit(1, "may be a copy");

    let descriptor = client.propose_first_descriptor().await.unwrap();
    let root_key = fs::read_to_string(sandbox.get_path("network/root.key")).unwrap();
    let signature = RootKey::from_pem(&root_key).unwrap().sign_message(&descriptor);
    let signed = serde_json::to_vec(&SignedDescriptor { descriptor, signature }).unwrap();
    fs::write(sandbox.get_path("network/first-descriptor.json"), signed).unwrap();
    for (process, _) in peers.drain(8..) {
        process.stop_with_signal(rustix::process::Signal::TERM).await.assert_success();
    }
    peers.extend(start_peers(&sandbox, 8..14, "").await);
    wait_for_success(&sandbox, "network init --data-dir peer-0").await;
    let mut records = Records::new();
    assert_serves(&client, &mut records).await;
    wait_for_success(&sandbox, "network init --data-dir peer-0").await;
    assert_contents(&client, &records).await;
}

#[tokio::test]
async fn invitation_of_six_holders_is_revoked_only_by_force_and_doctor_then_keeps_their_data() {
    let sandbox = Sandbox::new();
    let peers = start_peers(&sandbox, 0..8, "").await;
    let code = create_secret(&sandbox, "invite --data-dir peer-0").await;
    let unused_code = create_secret(&sandbox, "invite --data-dir peer-0").await;
    let invited = start_peers(&sandbox, 8..14, &format!("--invite {code}")).await;
    wait_for_success(&sandbox, "network init --data-dir peer-0").await;
    let [arguments, harmless_arguments] = [code, unused_code].map(|code| {
        let id = Invitation::from_code(&code).unwrap().0.get_id();
        format!("revoke invitation {id} --data-dir peer-0 --timeout-ms 30000")
    });
    wait_for_success(&sandbox, &harmless_arguments).await;
    sandbox.run_dorado(&arguments).await.assert_exit(1, "would keep");
    assert_eq!(peers[0].1.get_status().await.unwrap().revocation_count, 1);

    sandbox.run_dorado(&format!("{arguments} --force")).await.assert_success();
    // Every peer that it still knows is revoked too, and answers.
    wait_for_known_peers(&invited[5].1, 6).await;
    wait_for_finding(&sandbox, "--data-dir peer-13", 5, "Keep the data directory").await;
}

#[tokio::test]
async fn revoked_holders_stop_serving_among_themselves() {
    let sandbox = Sandbox::new();
    let _admitted = start_peers(&sandbox, 0..2, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let code = create_secret(&sandbox, "invite --data-dir peer-0").await;
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --invite {code}");
    let invited = start_peers(&sandbox, 2..14, &flags).await;
    wait_for_success(&sandbox, "network init --data-dir peer-0").await;
    let token = create_secret(&sandbox, "credential --operator").await;
    let client = Client::new(invited[0].1.get_address(), token);
    write_records(&client.clone().with_timeout(WAIT_TIMEOUT), &generate_records("a", 1, 9)).await;
    let id = Invitation::from_code(&code).unwrap().0.get_id();
    let arguments = format!("revoke invitation {id} --force --data-dir peer-0");
    wait_for_success(&sandbox, &arguments).await;
    wait_until("the revoked peers refuse reads and writes", async || {
        let results =
            [client.get("a/00000").await.map(drop), client.put("b", "value").await.map(drop)];
        for result in results {
            ensure!(
                result.as_ref().is_err_and(|error| error.to_string().contains("revoked")),
                "{result:?}"
            );
        }
        Ok(())
    })
    .await;
}

/// Writes `records`, replaces peers 0 to 5 with new ones, and signs the declaration of that loss.
/// Returns it with a client of peer 13.
async fn sign_declaration(cluster: &Cluster, records: &Records) -> (Client, SignedDescriptor) {
    cluster.write_all_fragments(0, records).await;
    cluster.kill_peers(0..6).await;
    cluster.run_dorado("cluster add --peers 6").await.assert_success();
    let client = cluster.create_client(13).with_timeout(WAIT_TIMEOUT);
    let propose = async || client.propose_loss_declaration("k", 1).await;
    let descriptor = wait_until("the range is lost", propose).await.descriptor;
    let root_key = fs::read_to_string(cluster.get_path("cluster/network/root.key")).unwrap();
    let signature = RootKey::from_pem(&root_key).unwrap().sign_message(&descriptor);
    (client, SignedDescriptor { descriptor, signature })
}

#[tokio::test]
async fn declaration_has_no_effect_if_its_holders_are_missing_or_its_range_has_recovered() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let mut records = generate_records("a", 5, 100);
    let (client, signed) = sign_declaration(&cluster, &records).await;
    let SignedDescriptor { descriptor, signature } = &signed;
    cluster.kill_peers(6..9).await;
    let short_client = client.clone().with_timeout(REFUSAL_TIMEOUT);
    short_client.install_signed_descriptor(descriptor, signature).await.unwrap_err();
    cluster.restart_peers(0..9).await;
    assert_serves(&client, &mut records).await;

    // A paused peer reads the request only after the recovery.
    let error = client.install_signed_descriptor(descriptor, signature).await.unwrap_err();
    assert!(error.to_string().contains("is not lost"), "{error}");
    assert_contents(&client, &records).await;
}

#[tokio::test]
async fn declaration_that_was_not_installed_is_cancelled_by_the_next_run() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let mut records = generate_records("a", 5, 100);
    let (client, signed) = sign_declaration(&cluster, &records).await;
    let path = cluster.get_path("cluster/network/loss-declaration-1-0-pending.json");
    fs::write(&path, serde_json::to_vec(&signed).unwrap()).unwrap();

    cluster.restart_peers(0..6).await;
    assert_serves(&client, &mut records).await;
    wait_for_success(&cluster, "network declare-lost --cluster cluster").await;
    // The only peer that had received the declaration returns.
    client.install_signed_descriptor(&signed.descriptor, &signed.signature).await.unwrap();
    assert_contents(&client, &records).await;
    assert!(!path.exists());
}

#[tokio::test]
async fn pending_declaration_of_an_earlier_release_is_cancelled() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let mut records = generate_records("a", 5, 100);
    let (client, mut signed) = sign_declaration(&cluster, &records).await;
    // The encoding of c30ed86 lacks the last two lists, which are empty.
    assert_eq!(signed.descriptor.split_off(signed.descriptor.len() - 2), [0, 0]);
    let path = cluster.get_path("cluster/network/loss-declaration-1-0-pending.json");
    fs::write(&path, serde_json::to_vec(&signed).unwrap()).unwrap();

    cluster.restart_peers(0..6).await;
    assert_serves(&client, &mut records).await;
    wait_for_success(&cluster, "network declare-lost --cluster cluster").await;
    assert!(!path.exists());
}

#[tokio::test]
async fn acceptance_after_an_interrupted_declaration_names_the_command_that_finishes_it() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let (_, signed) = sign_declaration(&cluster, &generate_records("a", 5, 100)).await;
    let path = cluster.get_path("cluster/network/loss-declaration-1-0-pending.json");
    fs::write(&path, serde_json::to_vec(&signed).unwrap()).unwrap();

    let flags = "--yes --network cluster/network --data-dir cluster/peer-13";
    wait_until("the error names declare-lost", async || {
        let output = cluster.run_dorado(&format!("network accept-restore {flags}")).await;
        assert!(!output.status.success());
        ensure!(output.stderr.contains("dorado network declare-lost"), "{}", output.stderr);
        Ok(())
    })
    .await;
    wait_for_success(&cluster, &format!("network declare-lost {flags}")).await;
    assert!(!path.exists());
    wait_for_success(&cluster, &format!("network accept-restore {flags}")).await;
}

#[tokio::test]
async fn range_whose_holders_were_all_copied_is_not_declared_lost() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    cluster.write_all_fragments(0, &generate_records("a", 5, 100)).await;
    cluster.kill_peers(0..14).await;
    for index in 0..14 {
        let (path, original) =
            (cluster.get_peer(index).data_dir, cluster.get_path(&format!("old-{index}")));
        fs::rename(&path, &original).unwrap();
        copy_directory(&original, &path);
    }
    let start_peer = |index| cluster.spawn_dorado(&cluster.get_peer(index).command[1..].join(" "));
    let _processes: Vec<_> = (0..14).map(start_peer).collect();
    wait_until("the command refuses the range", async || {
        let arguments =
            "network declare-lost --yes --network cluster/network --data-dir cluster/peer-0";
        let output = cluster.run_dorado(arguments).await;
        assert!(!String::from_utf8_lossy(&output.stdout).contains("is declared lost"));
        ensure!(output.stderr.contains("accept-restore"), "{}", output.stderr);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn root_key_of_another_network_signs_no_declaration() {
    let cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    sign_declaration(&cluster, &generate_records("a", 1, 100)).await;
    let directory = cluster.get_path("mixed");
    copy_directory(&cluster.get_path("cluster/network"), &directory);
    fs::write(directory.join("root.key"), RootKey::generate().to_pem()).unwrap();
    let files = read_files(&directory);
    let arguments = "network declare-lost --yes --network mixed --data-dir cluster/peer-13";
    let output = cluster.run_dorado(arguments).await;
    assert_eq!(read_files(&directory).len(), files.len(), "a declaration is pending");
    output.assert_exit(1, "is not that of the network");
}

#[tokio::test]
async fn mirror_keeps_its_rows_after_a_forced_initialization() {
    assert_mirror_outlasts_initialization("--force", |_| {}).await;
}

#[tokio::test]
async fn mirror_keeps_its_rows_after_an_initialization_from_a_snapshot() {
    assert_mirror_outlasts_initialization("", restore_marker).await;
}

/// A snapshot of the operator's machine has the marker with its original inode and creation time.
fn restore_marker(cluster: &Cluster) {
    let path = cluster.get_path("cluster/network/uninitialized");
    let metadata = fs::File::create(&path).unwrap().metadata().unwrap();
    let time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    fs::write(path, format!("{} {}\n", metadata.ino(), time.unwrap_or_default().as_nanos()))
        .unwrap();
}

/// Returns the counts of added, removed and kept rows.
async fn run_mirror(cluster: &Cluster) -> [u64; 3] {
    let output = cluster.run_dorado("mirror copy --timeout-ms 60000").await.assert_success();
    let report: serde_json::Value = serde_json::from_str(&output).unwrap();
    ["added_count", "removed_count", "kept_count"].map(|name| report[name].as_u64().unwrap())
}

/// Removes `name` from each data directory, and initializes those peers again.
async fn initialize_again(cluster: &Cluster, name: &str, flags: &str) -> Vec<Process> {
    cluster.kill_peers(0..14).await;
    for index in 0..14 {
        fs::remove_dir_all(cluster.get_peer(index).data_dir.join(name)).unwrap();
    }
    fs::remove_file(cluster.get_path("cluster/network/first-descriptor.json")).unwrap();
    let start_peer = |index| {
        let words = cluster.get_peer(index).command;
        let mut command = std::process::Command::new(&words[0]);
        command.args(&words[1..]);
        cluster.spawn_command(command)
    };
    let processes = Vec::from_iter((0..14).map(start_peer));
    wait_for_success(cluster, &format!("network init {flags}")).await;
    processes
}

async fn assert_mirror_outlasts_initialization(flags: &str, prepare_directory: fn(&Cluster)) {
    let cluster = Cluster::start(14, "").await;
    write_records(&cluster.create_client(0), &generate_records("a", 3, 100)).await;
    assert_eq!(run_mirror(&cluster).await, [3, 0, 0]);

    prepare_directory(&cluster);
    let _processes = initialize_again(&cluster, "", flags).await;
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    client.put("b", "new").await.unwrap();
    assert_eq!(run_mirror(&cluster).await, [1, 0, 3]);
    client.delete("b").await.unwrap();
    assert_eq!(run_mirror(&cluster).await, [0, 1, 3]);
}

/// The state of release d77054e3 has no sampled versions, and no chunk changes before the initialization.
#[tokio::test]
async fn upgraded_mirror_keeps_its_rows_after_an_initialization_of_the_same_peers() {
    let cluster = Cluster::start(14, "").await;
    write_records(&cluster.create_client(0), &generate_records("a", 3, 100)).await;
    assert_eq!(run_mirror(&cluster).await, [3, 0, 0]);
    let path = cluster.get_path("copy/mirror.json");
    let mut state: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    state.as_object_mut().unwrap().remove("continuity").unwrap();
    fs::write(path, state.to_string()).unwrap();
    assert_eq!(run_mirror(&cluster).await, [0, 0, 0]);

    restore_marker(&cluster);
    let _processes = initialize_again(&cluster, "store", "").await;
    cluster.create_client(0).with_timeout(WAIT_TIMEOUT).put("b", "new").await.unwrap();
    assert_eq!(run_mirror(&cluster).await, [1, 0, 3]);
}

#[tokio::test]
async fn mirror_keeps_its_rows_after_an_initialization_in_which_its_sampled_keys_have_expired() {
    let cluster = Cluster::start(14, "").await;
    let format_key = |station: &str| format!("{station}/2020-01-01T00:00:00.000Z");
    let stations = Vec::from_iter((0..40).map(|index| index.to_string()));
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    for station in &stations {
        client.put(&format_key(station), r#"{"$v":1}"#).await.unwrap();
    }
    assert_eq!(run_mirror(&cluster).await, [40, 0, 0]);
    let state = fs::read_to_string(cluster.get_path("copy/mirror.json")).unwrap();
    let station = stations.iter().find(|name| !state.contains(&format!("\"{}", format_key(name))));

    restore_marker(&cluster);
    let _processes = initialize_again(&cluster, "store", "").await;
    let client = cluster.create_client(0).with_timeout(WAIT_TIMEOUT);
    client.put(&format_key("new"), "1").await.unwrap();
    let period = format!("forever --station {}", station.expect("32 keys are sampled"));
    wait_for_success(&cluster, &format!("network retention set {period} --yes")).await;
    wait_for_success(&cluster, "network retention set 30d --yes").await;
    wait_until("the new reading has expired", async || {
        ensure!(client.get(&format_key("new")).await?.is_none());
        Ok(())
    })
    .await;
    assert_eq!(run_mirror(&cluster).await, [0, 0, 40]);
}

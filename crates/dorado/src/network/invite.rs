//! `dorado invite`.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use dorado_net::Subject;
use dorado_transport::Invitation;

use super::{OnlineNetwork, secrets::SecretOutput};

/// The flags of `dorado invite`.
#[derive(clap::Args)]
pub struct InviteArguments {
    /// Who the invitation is for, as `dorado network list` will show it
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    #[command(flatten)]
    join: JoinArguments,
    #[command(flatten)]
    output: SecretOutput,
    #[command(flatten)]
    network: OnlineNetwork,
}

/// The `--join` flag.
#[derive(clap::Args)]
pub struct JoinArguments {
    /// Peer-to-peer address to join through. May be repeated. With it, no peer need be running
    /// [default: 8 live peers that the selected peer knows]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_join_address)]
    join: Vec<String>,
}

impl JoinArguments {
    /// Returns the addresses for an invitation code.
    pub async fn resolve_addresses(self, network: &OnlineNetwork) -> anyhow::Result<Vec<String>> {
        let mut join = self.join;
        if join.is_empty() {
            let fetch_addresses =
                async { anyhow::Ok(network.connect_to_peer().await?.list_join_addresses().await?) };
            let addresses = (fetch_addresses.await)
                .context("cannot ask a peer for addresses to join: name some with --join")?;
            ensure!(!addresses.is_empty(), "the peer knows no address yet: name one with --join");
            join = addresses.iter().map(SocketAddr::to_string).collect();
        }
        let is_loopback =
            |text: &String| text.parse().is_ok_and(|x: SocketAddr| x.ip().is_loopback());
        if join.iter().all(is_loopback) {
            eprintln!(
                "warning: every join address is loopback, so the code works only on this machine"
            );
        }
        Ok(join)
    }
}

/// Checks only the form: the name is resolved by the invited peer, and later.
fn parse_join_address(text: &str) -> Result<String, &'static str> {
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty()
            && !host.contains(['/', '#'])
            && !host.contains(char::is_whitespace)
            && port.parse().is_ok_and(|port: u16| port > 0)
    });
    is_valid.then(|| text.to_owned()).ok_or("expected HOST:PORT")
}

/// Creates an invitation, and shows its code.
pub async fn run_invite(arguments: InviteArguments) -> anyhow::Result<()> {
    let InviteArguments { name, join, output, network } = arguments;
    let directory = network.resolve_directory()?;
    let root_key = directory.read_root_key()?;
    let join = join.resolve_addresses(&network).await?;
    let invitation = Invitation::create(&root_key);
    let subject = Subject::Invitation(invitation.get_id());
    directory.record_issue(subject, None, name)?;
    output.write_secret(&invitation.to_code(&join))?;
    eprintln!("Created {subject}. Send the code privately: whoever has it can join, with");
    eprintln!("  dorado node --invite CODE");
    Ok(())
}

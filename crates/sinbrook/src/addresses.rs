//! The commands that show and change how firms reach each other.

use clap::Subcommand;
use serde_json::json;
use sinbrook_client::api::OwnAddresses;

use crate::action::{ActionArguments, PeerArguments};
use crate::listing::ListArguments;

#[derive(Subcommand)]
pub enum Command {
    /// Show the addresses at which other firms reach this one, directly or through a relay
    Addresses(ActionArguments),
    /// Give the new address of another firm that is not connected
    Dial {
        #[command(flatten)]
        peer: PeerArguments,
        /// One of that firm's `sinbrook addresses`
        address: String,
    },
    /// List how each trustline is connected, or since when and why it is not
    Connections(ListArguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Addresses(action) => print_addresses(&action),
        Command::Dial { peer, address } => {
            let (client, id) = peer.connect()?;
            let response = client.put(&format!("/v1/trustlines/{id}/address"), &json!({"address": address}))?;
            peer.action.print_result(&response, "The address is stored. See `sinbrook connections` for the result.")
        }
        Command::Connections(list) => {
            let columns = [
                "account_code",
                "peer_name",
                "connection/state",
                "connection/since",
                "connection/relay_address",
                "connection/message",
            ];
            list.print_list("/v1/trustlines", &(), &columns)
        }
    }
}

fn print_addresses(action: &ActionArguments) -> anyhow::Result<()> {
    let own: OwnAddresses = action.connection.connect()?.get("/v1/addresses", &[])?;
    let mut lines = own.addresses.clone();
    if lines.is_empty() {
        lines.push("None: this node accepts no connections, and none of its trading partners relays.".into());
    }
    lines.extend(own.relay.then(|| format!("This node relays {} connections of other firms.", own.relayed_count)));
    action.print_result(&json!(own), &lines.join("\n"))
}

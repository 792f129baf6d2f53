//! What the commands that change something have in common.

use std::io::{self, IsTerminal, Write};

use anyhow::{bail, ensure};
use serde_json::{Value, json};
use sinbrook_client::api::{Receipt, SaveState, Trustline};
use sinbrook_client::{Client, ClientError};
use sinbrook_formats::table::is_equal_ignoring_case;
use sinbrook_protocol::TrustlineId;

use crate::connection::ConnectionArguments;
use crate::terminal::Stdout;

/// Names the node and the form of the output.
#[derive(clap::Args)]
pub struct ActionArguments {
    /// Print the API's JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub connection: ConnectionArguments,
}

impl ActionArguments {
    /// Prints `response` with `--json`, or else `text`.
    pub fn print_result(&self, response: &Value, text: &str) -> anyhow::Result<()> {
        Ok(if self.json { writeln!(Stdout, "{response:#}") } else { writeln!(Stdout, "{text}") }?)
    }

    /// Prints how far a document has come.
    pub fn print_receipt(&self, receipt: Receipt) -> anyhow::Result<()> {
        let text = receipt.message.as_deref().unwrap_or("Saved: both firms have it.");
        let advice = if receipt.state == SaveState::Queued { " See `sinbrook outbox`." } else { "" };
        self.print_result(&json!(receipt), &format!("{text}{advice}"))
    }
}

/// Names one trustline of a node.
#[derive(clap::Args)]
pub struct PeerArguments {
    /// The other firm: its account code, its name, or the trustline's id
    peer: String,
    #[command(flatten)]
    pub action: ActionArguments,
}

impl PeerArguments {
    /// Returns a client of the node, and the trustline.
    pub fn connect(&self) -> anyhow::Result<(Client, TrustlineId)> {
        let client = self.action.connection.connect()?;
        let trustline = find_trustline(&client, &self.peer)?;
        Ok((client, trustline))
    }

    /// Posts to the trustline's route `name`, which takes no body, and prints the receipt.
    pub fn post_action(&self, name: &str) -> anyhow::Result<()> {
        let (client, id) = self.connect()?;
        self.action.print_receipt(client.post(&format!("/v1/trustlines/{id}/{name}"), &())?)
    }
}

/// Asks `question` on the terminal, and fails with `refusal` unless the user agrees.
pub fn ask_confirmation(question: &str, refusal: &str) -> anyhow::Result<()> {
    ensure!(io::stdin().is_terminal(), "{refusal}; repeat the command with --yes");
    eprint!("{question} [y/N] ");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(matches!(&*answer.trim().to_lowercase(), "y" | "yes"), "{refusal}");
    Ok(())
}

/// Runs `send` with the value of the parameter `ask`, and again without it once the user has confirmed what the node finds
/// implausible. Without a terminal, or with `is_confirmed`, that is only a warning.
pub fn send_with_question<T>(
    is_confirmed: bool,
    send: impl Fn(bool) -> Result<T, ClientError>,
) -> anyhow::Result<Result<T, ClientError>> {
    match send(true) {
        Err(ClientError::Api { code, message, .. }) if code == "implausible" => eprintln!("warning: {message}"),
        result => return Ok(result),
    }
    if !is_confirmed && io::stdin().is_terminal() {
        ask_confirmation("Continue?", "nothing was changed")?;
    }
    Ok(send(false))
}

/// Returns the trustline that has `peer` as its id, account code or name. Peers choose their names, so a code wins.
pub fn find_trustline(client: &Client, peer: &str) -> anyhow::Result<TrustlineId> {
    if let Ok(id) = peer.parse() {
        return Ok(id);
    }
    let similar: Vec<Trustline> = client.list_all("/v1/trustlines", &[("search", peer)])?;
    let has_code =
        |trustline: &&Trustline| trustline.account_code.iter().any(|code| is_equal_ignoring_case(code, peer));
    let named: Vec<_> =
        similar.iter().filter(|trustline| trustline.peer_name.to_lowercase() == peer.to_lowercase()).collect();
    match (similar.iter().find(has_code), &named[..]) {
        (Some(trustline), _) | (None, &[trustline]) => Ok(trustline.id),
        (None, []) => bail!("no trustline has the account code, name or id {peer:?}; see `sinbrook trustlines`"),
        (None, _) => bail!("{} trustlines have the name {peer:?}; use an account code or an id", named.len()),
    }
}

/// Runs `future` on this thread, and abandons any computation that it leaves behind.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

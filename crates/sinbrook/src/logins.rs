//! `sinbrook login` and `sinbrook audit`.

use clap::Subcommand;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};
use sinbrook_service::logins::IssuedLogin;

use crate::action::{ActionArguments, find_trustline};
use crate::listing::ListArguments;

const ROLES: [&str; 3] = ["owner", "clerk", "read-only"];

#[derive(Subcommand)]
pub enum Command {
    /// Add, list, reset and revoke named logins and API tokens
    #[command(subcommand)]
    Login(LoginCommand),
    /// List the changes with their authors, or the authors of one document
    Audit {
        /// The other firm of the document: its account code, its name, or the trustline's id
        #[arg(requires = "number")]
        peer: Option<String>,
        /// The number of the document
        number: Option<String>,
        #[command(flatten)]
        list: ListArguments,
    },
}

#[derive(Subcommand)]
pub enum LoginCommand {
    /// Add a person and print the link that sets its password, or add an API token
    Add {
        #[command(flatten)]
        login: LoginArguments,
        /// What it may do
        #[arg(long, value_parser = ROLES)]
        role: String,
        /// Add a bearer token for a program
        #[arg(long)]
        token: bool,
    },
    /// List the logins and API tokens
    List(ListArguments),
    /// Change what a login may do
    Role {
        #[command(flatten)]
        login: LoginArguments,
        #[arg(value_parser = ROLES)]
        role: String,
    },
    /// End a login's password or token, and print a new link or token
    Reset(LoginArguments),
    /// Delete a login, and end its sessions
    Revoke(LoginArguments),
}

#[derive(clap::Args)]
pub struct LoginArguments {
    /// The name of the login
    name: String,
    #[command(flatten)]
    action: ActionArguments,
}

impl LoginArguments {
    fn format_path(&self, suffix: &str) -> String {
        format!("/v1/logins/{}{suffix}", utf8_percent_encode(&self.name, NON_ALPHANUMERIC))
    }

    /// Posts `body` to `path`, and prints the new link or token.
    fn issue_secret(&self, path: &str, body: &Value) -> anyhow::Result<()> {
        let client = self.action.connection.connect()?;
        let access: Value = client.get("/v1/access", &[])?;
        let issued: IssuedLogin = client.post(path, body)?;
        let url = access["public_url"].as_str().unwrap_or(client.get_url()).trim_end_matches('/');
        let text = issued.link_fragment.as_ref().map_or(issued.secret.clone(), |fragment| format!("{url}/{fragment}"));
        self.action.print_result(&json!(issued), &text)
    }
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Login(LoginCommand::Add { login, role, token }) => {
            let (role, kind) = (role.replace('-', "_"), if token { "token" } else { "person" });
            login.issue_secret("/v1/logins", &json!({"name": login.name, "role": role, "kind": kind}))
        }
        Command::Login(LoginCommand::List(list)) => {
            list.print_list("/v1/logins", &(), &["name", "kind", "role", "state"])
        }
        Command::Login(LoginCommand::Role { login, role }) => {
            let request = json!({"role": role.replace('-', "_")});
            login.action.connection.connect()?.put::<Value>(&login.format_path("/role"), &request)?;
            login.action.print_result(&request, &format!("{} has the role {role}.", login.name))
        }
        Command::Login(LoginCommand::Reset(login)) => login.issue_secret(&login.format_path("/reset"), &Value::Null),
        Command::Login(LoginCommand::Revoke(login)) => {
            login.action.connection.connect()?.delete(&login.format_path(""))?;
            login.action.print_result(&json!({"name": login.name}), &format!("{} is revoked.", login.name))
        }
        Command::Audit { peer: Some(peer), number, list } => {
            let path = format!("/v1/trustlines/{}/authors", find_trustline(&list.connection.connect()?, &peer)?);
            list.print_list(&path, &json!({"number": number}), &["requested_at", "author", "kind", "number"])
        }
        Command::Audit { list, .. } => {
            let columns = ["requested_at", "author", "summary", "peer/peer_name", "failed", "values"];
            list.print_list("/v1/audit", &(), &columns)
        }
    }
}

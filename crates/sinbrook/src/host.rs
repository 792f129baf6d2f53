//! `sinbrook host`.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use sinbrook_host::SELF_SIGNED_FILE_NAMES;
use sinbrook_host::control::{FirmStatus, list_statuses};
use sinbrook_host::directory::HostDirectory;
use sinbrook_host::firms::{self, NewFirm};
use sinbrook_host::settings::{CertificateSource, HostSettings};
use sinbrook_store::DirectoryError;
use sinbrook_store::address::format_relayed_address;
use sinbrook_store::config::{Config, generate_token};
use sinbrook_store::phrase::RecoveryPhrase;

use crate::backup::describe_move;
use crate::init::FirmArguments;
use crate::listing::print_table;
use crate::phrase::{ask_phrase, print_phrase};
use crate::terminal::Stdout;

/// Browsers and curl resolve this name and its subdomains to the loopback address.
const TRIAL_DOMAIN: &str = "sinbrook.localhost";
const TRIAL_HTTPS_PORT: u16 = 8443;
const PEER_PORT: u16 = 7420;
const LETS_ENCRYPT_URL: &str = "https://acme-v02.api.letsencrypt.org/directory";

#[derive(Args)]
pub struct Arguments {
    /// The directory with the host's settings and firms
    #[arg(long, env = "SINBROOK_HOST_DIRECTORY", value_name = "DIR", global = true)]
    host_directory: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create a host directory
    Init(InitArguments),
    /// Run all firms until the host is stopped
    Run(crate::run::LogArguments),
    /// Create a firm, and print the link with which its owner sets it up
    Add {
        /// The firm's name, which its peers see
        name: String,
        /// Names its subdomain and its directory [default: derived from the name]
        #[arg(long)]
        id: Option<String>,
        /// An invitation that the page offers to accept after the set-up
        #[arg(long)]
        invitation: Option<String>,
        #[command(flatten)]
        firm: FirmArguments,
    },
    /// List the firms with the state of their processes
    List,
    /// Stop a firm until it is started again
    Stop { id: String },
    /// Start a firm, or restart it with its current settings
    Start { id: String },
    /// Write a backup of each firm, encrypted with the host's recovery phrase
    Backup(Selection),
    /// Back up each firm and restart it with this program, one at a time. The first failure ends the upgrade
    Upgrade(Selection),
    /// Write a firm to a file with which it moves away, and remove it from the host's firms
    Export {
        id: String,
        /// The new file [default: ID.export]
        file: Option<PathBuf>,
    },
    /// Add the firm of each export or backup
    ///
    /// The recovery phrase is read from SINBROOK_RECOVERY_PHRASE or from standard input, unless it is this host's.
    Import {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Names its subdomain and its directory [default: the ID of ID.backup or ID.export, or derived from its name]
        #[arg(long)]
        id: Option<String>,
    },
}

#[derive(Args)]
struct InitArguments {
    /// The host's DNS name. It and *.DOMAIN must lead to this server [default: sinbrook.localhost, on loopback]
    #[arg(long)]
    domain: Option<String>,
    /// Where to serve pages, APIs and metrics [default: 0.0.0.0:443, or 127.0.0.1:8443 without --domain]
    #[arg(long, value_name = "IP:PORT")]
    https_address: Option<SocketAddr>,
    /// Where to accept peers [default: port 7420 of the same IP address]
    #[arg(long, value_name = "IP:PORT")]
    listen_address: Option<SocketAddr>,
    /// The address that peers dial [default: DOMAIN and the listen port]
    #[arg(long, value_name = "HOST:PORT")]
    advertised_address: Option<String>,
    /// Where the first firm serves commands with --data-directory. Each further firm takes the next free port
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:10000")]
    first_api_address: SocketAddr,
    /// A PEM chain for DOMAIN and *.DOMAIN [default: a self-signed one]
    #[arg(long, value_name = "FILE", requires = "key")]
    certificate: Option<PathBuf>,
    /// The PEM private key of --certificate
    #[arg(long, value_name = "FILE", requires = "certificate")]
    key: Option<PathBuf>,
    /// Get certificates from Let's Encrypt with this contact, and agree to its terms
    #[arg(long, value_name = "EMAIL", conflicts_with = "certificate", requires = "domain")]
    acme_email: Option<String>,
    /// The directory of another ACME authority
    #[arg(long, value_name = "URL", requires = "acme_email")]
    acme_directory_url: Option<String>,
}

#[derive(Args)]
struct Selection {
    /// The firms [default: all]
    ids: Vec<String>,
    /// Where to write ID.backup for each firm [default: backups/TIME in the host directory]
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
}

pub fn run_command(Arguments { host_directory, json, command }: Arguments) -> anyhow::Result<()> {
    let path = host_directory.context("name the host with --host-directory or SINBROOK_HOST_DIRECTORY")?;
    let print_result = |value: Value, text: String| match json {
        true => writeln!(Stdout, "{value:#}"),
        false => writeln!(Stdout, "{text}"),
    };
    let print_with_phrase = |(value, text): (Value, String), advice: &str| {
        print_phrase(&if json { format!("{value:#}") } else { text }, advice)
    };
    let directory = match &command {
        Command::Init(arguments) => HostDirectory::create(&path, build_settings(arguments)?)?,
        _ => HostDirectory::open(&path)?,
    };
    let (value, text) = match command {
        Command::Init(_) => {
            let advice = format!("run `sinbrook recovery-phrase --data-directory {}`", path.display());
            return print_with_phrase(describe_host(&directory)?, &advice);
        }
        Command::Run(arguments) => return arguments.run_with_log(|| sinbrook_host::run_host(directory)),
        Command::Add { name, id, invitation, firm } => {
            let config = firm.build_config(&name, directory.settings.listen_address, false)?;
            describe_new_firm(&directory, firms::add_firm(&directory, id.as_deref(), config, invitation.as_deref())?)
        }
        Command::List => {
            let mut statuses = list_statuses(&directory)?;
            let describe = |id: String| describe_firm(&directory, &id, statuses.remove(&id).unwrap_or_default());
            let items = Vec::from_iter(directory.list_ids()?.into_iter().map(describe));
            if !json {
                return Ok(print_table(&items, &["id", "name", "state", "disk_mb", "program", "url", "last_error"])?);
            }
            (json!({"items": items}), String::new())
        }
        Command::Stop { id } => {
            firms::set_firm_stopped(&directory, &id, true)?;
            (json!({"id": id}), format!("{id} is stopped."))
        }
        Command::Start { id } => {
            firms::set_firm_stopped(&directory, &id, false)?;
            (json!({"id": id}), format!("{id} runs whenever the host does."))
        }
        Command::Backup(selection) => back_up_firms(&directory, selection)?,
        Command::Upgrade(selection) => upgrade_firms(&directory, selection)?,
        Command::Export { id, file } => {
            let file = file.unwrap_or_else(|| format!("{id}.export").into());
            return firms::export_firm(&directory, &id, &file, |phrase| {
                let text = format!(
                    "Wrote {}. Give it to the firm's owner, and separately this phrase, without which it is lost:\n\
                     {phrase}\nThe firm continues with `sinbrook restore` or `sinbrook host import`, which replace its \
                     key, tokens and logins. Once it runs there, delete {}.",
                    file.display(),
                    directory.get_exported_path(&id).display()
                );
                let value = json!({"id": id, "file": file.to_string_lossy(), "recovery_phrase": phrase.to_string()});
                print_with_phrase((value, text), "the export is undone")
            });
        }
        Command::Import { files, id } => {
            ensure!(id.is_none() || files.len() == 1, "--id needs exactly one file");
            let mut phrase = None;
            let mut import = |file: &PathBuf| {
                let (value, text) = import_file(&directory, file, id.as_deref(), &mut phrase)?;
                anyhow::Ok(print_result(value, text)?)
            };
            let errors = files.iter().filter_map(|file| import(file).context(file.display().to_string()).err());
            return report_errors(errors, files.len());
        }
    };
    Ok(print_result(value, text)?)
}

fn build_settings(arguments: &InitArguments) -> anyhow::Result<HostSettings> {
    let https_address = arguments.https_address.unwrap_or(match arguments.domain {
        Some(_) => (Ipv4Addr::UNSPECIFIED, 443).into(),
        None => (Ipv4Addr::LOCALHOST, TRIAL_HTTPS_PORT).into(),
    });
    let listen_address = arguments.listen_address.unwrap_or((https_address.ip(), PEER_PORT).into());
    let advertised_address = arguments.advertised_address.clone().unwrap_or_else(|| match &arguments.domain {
        Some(domain) if !listen_address.ip().is_loopback() => format!("{domain}:{}", listen_address.port()),
        _ => crate::init::get_dial_address(listen_address),
    });
    let tls = match (&arguments.acme_email, arguments.certificate.as_ref().zip(arguments.key.as_ref())) {
        (Some(email), _) => CertificateSource::Acme {
            email: email.clone(),
            directory_url: arguments.acme_directory_url.as_deref().unwrap_or(LETS_ENCRYPT_URL).into(),
        },
        (None, Some((certificate, key))) => {
            CertificateSource::Files { certificate: std::path::absolute(certificate)?, key: std::path::absolute(key)? }
        }
        (None, None) => {
            let [certificate, key] = SELF_SIGNED_FILE_NAMES.map(PathBuf::from);
            CertificateSource::Files { certificate, key }
        }
    };
    Ok(HostSettings {
        domain: arguments.domain.as_deref().unwrap_or(TRIAL_DOMAIN).to_ascii_lowercase(),
        https_address,
        listen_address,
        advertised_address,
        metrics_token: generate_token(),
        first_api_address: arguments.first_api_address,
        max_firms: 1000,
        max_invited_firms: 20,
        max_memory_mb: 1024,
        max_disk_mb: 4096,
        tls,
    })
}

fn describe_host(HostDirectory { path, settings }: &HostDirectory) -> anyhow::Result<(Value, String)> {
    let (url, phrase) = (settings.format_url(None), RecoveryPhrase::load(path)?.to_string());
    let text = format!(
        "Created {0}.\n  Firms       {1}\n  Peers dial  {2}\n  Metrics     {url}/metrics (the token is in host.toml)\n\
         The backups of this host need this recovery phrase. Keep it on paper, away from the server:\n{phrase}\n\
         Start the host with: sinbrook host run --host-directory {0}",
        path.display(),
        settings.format_url(Some("ID")),
        settings.advertised_address
    );
    Ok((json!({"url": url, "recovery_phrase": phrase}), text))
}

fn describe_firm(directory: &HostDirectory, id: &str, status: FirmStatus) -> Value {
    let (settings, data_directory) = (directory.read_firm(id).ok(), directory.get_firm_path(id));
    let host_address = &directory.settings.advertised_address;
    json!({
        "id": id,
        "name": Config::load(&data_directory).ok().map(|config| config.name),
        "state": status.state,
        "pid": status.pid,
        "failure_count": status.failure_count,
        "last_error": status.last_error,
        "url": directory.settings.format_url(Some(id)),
        "address": settings.as_ref().map(|settings| format_relayed_address(settings.public_key, host_address)),
        "program": settings.map(|settings| settings.program),
        "data_directory": data_directory.to_string_lossy(),
        "disk_mb": directory.measure_disk_bytes(id).div_ceil(1 << 20),
    })
}

fn describe_new_firm(directory: &HostDirectory, NewFirm { id, setup_link, status }: NewFirm) -> (Value, String) {
    let mut text = format!("Added {id} at {}.", directory.settings.format_url(Some(&id)));
    match &status {
        None => text += " It starts with the host.",
        Some(FirmStatus { last_error: Some(error), .. }) => text += &format!(" It does not start: {error}"),
        Some(_) => {}
    }
    text.extend(
        setup_link.iter().map(|link| format!("\nIts owner chooses a password at this link, which works once:\n{link}")),
    );
    let mut value = describe_firm(directory, &id, status.unwrap_or_default());
    value["setup_link"] = json!(setup_link);
    (value, text)
}

/// Imports `file`, and asks for `phrase` unless an earlier file has.
fn import_file(
    directory: &HostDirectory,
    file: &Path,
    id: Option<&str>,
    phrase: &mut Option<RecoveryPhrase>,
) -> anyhow::Result<(Value, String)> {
    let (firm, restoration) = match firms::import_firm(directory, id, file, phrase.clone()) {
        Err(error) if phrase.is_none() && matches!(error.downcast_ref(), Some(DirectoryError::NeedsPhrase)) => {
            *phrase = Some(ask_phrase().context(error)?);
            firms::import_firm(directory, id, file, phrase.clone())?
        }
        result => result?,
    };
    let settings = directory.read_firm(&firm.id)?;
    let (mut value, mut text) = describe_new_firm(directory, firm);
    for (name, limit) in [("max_memory_mb", settings.max_memory_mb), ("max_disk_mb", settings.max_disk_mb)] {
        text.extend(limit.map(|limit| format!("\nThe backup has set its {name} to {limit}.")));
        value[name] = json!(limit);
    }
    value["signing_key"] = json!(restoration.new_key);
    Ok((value, text + "\n" + &restoration.new_key.map_or(crate::backup::CONFIRMATION_NOTE.into(), describe_move)))
}

impl Selection {
    fn resolve_defaults(self, directory: &HostDirectory) -> anyhow::Result<(Vec<String>, PathBuf)> {
        let time = jiff::Timestamp::now().strftime("%Y-%m-%dT%H%M%S%.3fZ").to_string();
        let output_directory = self.output_directory.unwrap_or_else(|| directory.path.join("backups").join(time));
        Ok((if self.ids.is_empty() { directory.list_ids()? } else { self.ids }, output_directory))
    }
}

fn back_up_firms(directory: &HostDirectory, selection: Selection) -> anyhow::Result<(Value, String)> {
    let (ids, output_directory) = selection.resolve_defaults(directory)?;
    let back_up = |id: &String| firms::back_up_firm(directory, id, &output_directory).context(id.clone()).err();
    report_errors(ids.iter().filter_map(back_up), ids.len()).context(output_directory.display().to_string())?;
    let text =
        format!("Backups in {}: {}. They need the host's recovery phrase.", output_directory.display(), ids.len());
    Ok((json!({"ids": ids, "output_directory": output_directory.to_string_lossy()}), text))
}

fn upgrade_firms(directory: &HostDirectory, selection: Selection) -> anyhow::Result<(Value, String)> {
    let ((ids, output_directory), mut upgraded_ids) = (selection.resolve_defaults(directory)?, Vec::new());
    let program = firms::install_program(directory)?;
    for id in ids {
        if firms::upgrade_firm(directory, &id, &program, &output_directory).context(id.clone())? {
            eprintln!("Upgraded {id}.");
            upgraded_ids.push(id);
        }
    }
    let text = match upgraded_ids.len() {
        0 => format!("The firms already run {program}."),
        count => format!("Firms that now run {program}: {count}. Their backups are in {}.", output_directory.display()),
    };
    Ok((json!({"ids": upgraded_ids, "program": program}), text))
}

/// Prints all `errors`, so that one damaged firm does not keep the other `total_count` from being handled.
fn report_errors(errors: impl Iterator<Item = anyhow::Error>, total_count: usize) -> anyhow::Result<()> {
    let count = errors.inspect(|error| eprintln!("error: {error:#}")).count();
    ensure!(count == 0, "{count} of {total_count} firms have failed");
    Ok(())
}

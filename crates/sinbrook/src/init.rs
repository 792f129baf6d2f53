//! `sinbrook init`.

use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Context;
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::currency::get_decimal_count;
use sinbrook_store::config::{self, Config, ConfigError};
use sinbrook_store::initialization::{Initialization, initialize_data_directory};
use sinbrook_store::phrase::RecoveryPhrase;

use crate::terminal::Stdout;

/// Ports below the range from which Linux assigns ports to outbound sockets.
const DEFAULT_PORTS: Range<u16> = 20_000..32_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create. An identity.key in it is kept
    #[arg(long, env = "SINBROOK_DATA_DIRECTORY", value_name = "DIR")]
    data_directory: PathBuf,
    /// The firm's name, which its peers see
    #[arg(long)]
    name: String,
    #[command(flatten)]
    firm: FirmArguments,
    /// Where to accept peers [default: a free port on every interface]
    #[arg(long, value_name = "IP:PORT")]
    listen_address: Option<SocketAddr>,
    /// The address that peers dial [default: this host's name and the listen port]
    #[arg(long, value_name = "HOST:PORT")]
    advertised_address: Option<String>,
    /// Accept no inbound connections, as behind NAT: the node dials its peers and their relays
    #[arg(long, conflicts_with_all = ["listen_address", "advertised_address"])]
    no_listen: bool,
    /// Forward connections to trading partners that have no open port. The advertised address must be public
    #[arg(long, conflicts_with = "no_listen")]
    relay: bool,
    /// Where to serve the HTTP API [default: a free port on 127.0.0.1]
    #[arg(long, value_name = "IP:PORT")]
    api_address: Option<SocketAddr>,
    /// An existing directory, best on another disk, into which the node writes an encrypted backup each day
    #[arg(long, value_name = "DIR")]
    backup_directory: Option<PathBuf>,
}

/// The details of a new firm.
#[derive(clap::Args)]
pub struct FirmArguments {
    /// The firm's number in a company or tax register, for set-off notices
    #[arg(long, value_name = "NUMBER")]
    registration_number: Option<String>,
    /// The firm's postal address on one line, for set-off notices
    #[arg(long, value_name = "ADDRESS")]
    postal_address: Option<String>,
    /// The ISO 4217 code of every amount, such as EUR
    #[arg(long, value_name = "CODE")]
    currency: String,
}

impl FirmArguments {
    /// Returns the settings of the firm `name`. One that `has_key` already may have any currency.
    pub fn build_config(self, name: &str, api_address: SocketAddr, has_key: bool) -> anyhow::Result<Config> {
        let Self { registration_number, postal_address, currency } = self;
        let decimal_count = get_decimal_count(&currency.to_ascii_uppercase());
        anyhow::ensure!(
            decimal_count <= 2 || has_key,
            "currency {currency} has {decimal_count} decimal places, but amounts have at most two"
        );
        Ok(Config { registration_number, postal_address, ..Config::new(name, &currency, api_address) })
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    // A node that is recovered from its key keeps the currency of its trustlines.
    let has_key = arguments.data_directory.join(config::IDENTITY_FILE_NAME).exists();
    if let Some(Ok(address)) = arguments.advertised_address.as_deref().map(str::parse::<SocketAddr>) {
        anyhow::ensure!(
            !address.ip().to_canonical().is_unspecified(),
            "--advertised-address {address} is a wildcard, which peers cannot dial: give this host's name or IP address"
        );
    }
    let api_address = choose_address(arguments.api_address, Ipv4Addr::LOCALHOST.into(), arguments.listen_address)?;
    let mut config = arguments.firm.build_config(&arguments.name, api_address, has_key)?;
    let resolve_directory =
        |path: PathBuf| path.canonicalize().with_context(|| format!("--backup-directory {}", path.display()));
    config.backup_directory = arguments.backup_directory.map(resolve_directory).transpose()?;
    if !arguments.no_listen {
        let listen_address = choose_address(arguments.listen_address, Ipv4Addr::UNSPECIFIED.into(), Some(api_address))?;
        (config.listen_address, config.relay) = (Some(listen_address), arguments.relay);
        config.advertised_address = arguments.advertised_address.or_else(|| Some(get_dial_address(listen_address)));
    }
    let Initialization { public_key, is_recovery } =
        initialize_data_directory(&arguments.data_directory, &config, true)?;
    if is_recovery {
        let content = if public_key.is_some() { "a key" } else { "a firm's data" };
        writeln!(Stdout, "The directory has {content}, so this is a recovery. {}", crate::backup::CONFIRMATION_NOTE)?;
    }
    let describe_loss = || ConfigError::MissingKey(arguments.data_directory.clone()).to_string();
    let public_key = public_key.map_or_else(describe_loss, |key| key.to_string());

    let data_directory = arguments.data_directory.display();
    writeln!(Stdout, "Created {data_directory} for {} ({}).", config.name, config.currency)?;
    writeln!(Stdout, "  Public key  {public_key}")?;
    writeln!(
        Stdout,
        "  Peers dial  {}",
        config.advertised_address.as_deref().unwrap_or("nothing: this node dials them")
    )?;
    writeln!(Stdout, "  API         {} (the token is in {})", config.get_api_url(), config::CONFIG_FILE_NAME)?;
    if !is_recovery {
        writeln!(
            Stdout,
            "{}",
            crate::phrase::format_phrase(&RecoveryPhrase::load(&arguments.data_directory)?.to_string())
        )?;
    }
    writeln!(Stdout, "Start the node with: sinbrook run --data-directory {data_directory}")?;
    Ok(())
}

/// Returns `requested`, or else a free port on `default_ip`. The port differs from that of `other_address`.
fn choose_address(
    requested: Option<SocketAddr>,
    default_ip: IpAddr,
    other_address: Option<SocketAddr>,
) -> anyhow::Result<SocketAddr> {
    if let Some(address) = requested.filter(|address| address.port() != 0) {
        return Ok(address);
    }
    let ip = requested.map_or(default_ip, |address| address.ip());
    // A random start keeps apart the nodes that are created before any of them runs.
    let offset = usize::from(u16::from_le_bytes(generate_random_bytes())) % DEFAULT_PORTS.len();
    (DEFAULT_PORTS.cycle().skip(offset).take(DEFAULT_PORTS.len()))
        .filter(|port| other_address.is_none_or(|address| address.port() != *port))
        .map(|port| SocketAddr::new(ip, port))
        .find(|address| TcpListener::bind(address).is_ok())
        .with_context(|| format!("no port in {DEFAULT_PORTS:?} is free on {ip}"))
}

/// Returns the `host:port` at which other programs reach `listen_address`.
pub fn get_dial_address(listen_address: SocketAddr) -> String {
    if !listen_address.ip().is_unspecified() {
        return listen_address.to_string();
    }
    let port = listen_address.port();
    let address = format!("{}:{port}", sinbrook_platform::process::get_host_name());
    if address.to_socket_addrs().is_ok() { address } else { format!("127.0.0.1:{port}") }
}

//! The settings of a host and of each of its firms, and the form of a firm's id.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::PublicKey;
use sinbrook_store::address::validate_dial_address;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// Leaves room for a numeric suffix in a DNS label of 63 bytes.
const MAX_DERIVED_ID_BYTES: usize = 40;
const MIN_TOKEN_BYTES: usize = 16;

/// The content of `host.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostSettings {
    /// The DNS name of the host. The firm `ID` has the name `ID.DOMAIN`.
    pub domain: String,
    /// Where the host serves pages, APIs and metrics.
    pub https_address: SocketAddr,
    /// Where the host accepts peers.
    pub listen_address: SocketAddr,
    /// The `host:port` that peers dial.
    pub advertised_address: String,
    /// The bearer token of `/metrics`.
    pub metrics_token: String,
    /// The lowest `api_address` of a firm, which commands with `--data-directory` use.
    pub first_api_address: SocketAddr,
    /// The most firms that the host has.
    pub max_firms: usize,
    /// How many firms the invitations of one added firm, and of the firms that it has brought, may create.
    pub max_invited_firms: usize,
    /// The limit of each firm's data segment.
    pub max_memory_mb: u64,
    /// The limit of the total size of each firm's files.
    #[serde(alias = "max_file_mb")]
    pub max_disk_mb: u64,
    /// Where the certificates come from.
    pub tls: CertificateSource,
}

/// Where the certificates of the HTTPS address come from.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "source", rename_all = "snake_case", deny_unknown_fields)]
pub enum CertificateSource {
    /// PEM files for `DOMAIN` and `*.DOMAIN`. A relative path starts at the host directory.
    Files {
        /// The chain.
        certificate: PathBuf,
        /// The private key.
        key: PathBuf,
    },
    /// A certificate authority that validates each name by TLS-ALPN-01.
    Acme {
        /// The contact of the account.
        email: String,
        /// The URL of the authority's directory.
        directory_url: String,
    },
}

impl HostSettings {
    /// Checks the form of each setting.
    pub fn validate(&self) -> anyhow::Result<()> {
        let is_name = self.domain.split('.').all(is_dns_label) && self.domain.parse::<std::net::IpAddr>().is_err();
        ensure!(is_name, "domain {:?} is not a DNS name in lower case, such as clearing.example", self.domain);
        ensure!(self.metrics_token.len() >= MIN_TOKEN_BYTES, "metrics_token needs at least {MIN_TOKEN_BYTES} bytes");
        let ports = [self.https_address, self.listen_address, self.first_api_address].map(|address| address.port());
        ensure!(!ports.contains(&0), "https_address, listen_address and first_api_address need a port above 0");
        ensure!(self.first_api_address.ip().is_loopback(), "first_api_address has no TLS, so it must be on loopback");
        validate_dial_address(&self.advertised_address).map_err(anyhow::Error::msg)
    }

    /// Returns the URL of the firm `id`, or with `None` that of the host.
    pub fn format_url(&self, id: Option<&str>) -> String {
        let prefix = id.map(|id| format!("{id}.")).unwrap_or_default();
        match self.https_address.port() {
            443 => format!("https://{prefix}{}", self.domain),
            port => format!("https://{prefix}{}:{port}", self.domain),
        }
    }
}

/// The content of a firm's `hosting.toml`. No request of that firm changes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FirmSettings {
    /// The firm's first key, by which peers call it.
    pub public_key: PublicKey,
    /// The name of the file in `programs` that runs the firm.
    pub program: String,
    /// The host does not start the firm.
    pub stopped: bool,
    /// Replaces the host's setting for this firm.
    pub max_memory_mb: Option<u64>,
    /// Replaces the host's setting for this firm.
    #[serde(alias = "max_file_mb")]
    pub max_disk_mb: Option<u64>,
    /// Present if an invitation has created the firm.
    pub invitation: Option<InvitationRecord>,
}

/// The invitation that has created a firm.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvitationRecord {
    /// The firm that has issued it.
    pub inviter: String,
    /// Its id at that firm.
    pub id: String,
    /// The firm against whose `max_invited_firms` this one counts.
    pub charged_to: String,
    /// The answer to a repeated request.
    pub setup_link: String,
}

fn is_dns_label(text: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    (1..=63).contains(&text.len()) && text.bytes().all(is_allowed) && text.trim_matches('-') == text
}

/// Checks that `id` is safe as a directory name and as a DNS label. Certificate authorities refuse some with `--`.
pub fn validate_id(id: &str) -> anyhow::Result<()> {
    ensure!(is_dns_label(id) && !id.contains("--"), "id {id:?} must be 1 to 63 of a-z, 0-9 and single inner hyphens");
    Ok(())
}

/// Returns a valid id that resembles `name`.
pub fn derive_id(name: &str) -> String {
    let letters = name.nfkd().filter(|&character| !is_combining_mark(character) && !matches!(character, '\'' | '’'));
    let letters = String::from_iter(letters).to_lowercase().replace('ß', "ss");
    let words = letters.split(|character: char| !character.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    let id = Vec::from_iter(words).join("-");
    match id[..id.len().min(MAX_DERIVED_ID_BYTES)].trim_end_matches('-') {
        "" => "firm".into(),
        id => id.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derives_valid_ids_and_refuses_paths() {
        let long_name = "abc ".repeat(30);
        for (name, expected) in [
            ("Miller's Bakery", "millers-bakery"),
            ("Bäckerei Groß & Söhne", "backerei-gross-sohne"),
            ("../../etc", "etc"),
            ("製粉所", "firm"),
            (&long_name, &["abc"; 10].join("-")),
        ] {
            assert_eq!(derive_id(name), expected);
            validate_id(expected).unwrap();
        }
        for id in ["", "..", "a/b", "a.b", "Mill", "-a", "xn--a", &"a".repeat(64)] {
            assert!(validate_id(id).is_err(), "{id}");
        }
    }
}

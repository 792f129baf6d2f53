//! The certificates of the HTTPS address.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rustls::ServerConfig;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use sinbrook_platform::files::write_private_file;
use tokio::sync::watch;

/// The names of the self-signed certificate and its key in the host directory.
pub const SELF_SIGNED_FILE_NAMES: [&str; 2] = ["self-signed.pem", "self-signed.key"];
/// The name under which the certificate of the operator is kept. It serves every name.
pub const ANY_NAME: &str = "*";
const RELOAD_INTERVAL: Duration = Duration::from_secs(60);

/// The TLS settings by server name.
pub type ConfigTable = watch::Sender<BTreeMap<String, Arc<ServerConfig>>>;

/// What the HTTPS address presents.
#[derive(Default)]
pub struct Certificates {
    /// For clients.
    pub configs: ConfigTable,
    /// For the certificate authority, while it validates a name.
    pub challenge_configs: ConfigTable,
}

impl Certificates {
    /// Returns the settings for `server_name`. For a new firm, it waits until its certificate is issued.
    pub async fn wait_for_config(&self, server_name: &str) -> Arc<ServerConfig> {
        let find_config = |table: &BTreeMap<String, _>| table.get(server_name).or(table.get(ANY_NAME)).cloned();
        let mut table = self.configs.subscribe();
        loop {
            if let Some(config) = find_config(&table.borrow_and_update()) {
                return config;
            }
            table.changed().await.expect("self has the sender");
        }
    }

    /// Reads the operator's files again and again, so that a renewal needs no restart.
    pub async fn follow_files(&self, certificate_path: PathBuf, key_path: PathBuf) {
        loop {
            match load_files(&certificate_path, &key_path) {
                Ok(config) => self.configs.send_modify(|table| drop(table.insert(ANY_NAME.into(), config))),
                Err(error) => tracing::warn!("keeping the previous certificate: {error:#}"),
            }
            tokio::time::sleep(RELOAD_INTERVAL).await;
        }
    }
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but aws-lc-rs costs 50 ms at each start")]
fn build_provider() -> CryptoProvider {
    ring::default_provider()
}

/// Returns the settings that present `key` for the application protocol `protocol`.
pub fn build_config(key: CertifiedKey, protocol: &[u8]) -> anyhow::Result<Arc<ServerConfig>> {
    let builder = ServerConfig::builder_with_provider(build_provider().into());
    let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
    let mut config = builder.with_cert_resolver(Arc::new(SingleCertAndKey::from(key)));
    config.alpn_protocols = vec![protocol.into()];
    Ok(config.into())
}

/// Reads a chain and its key from PEM files.
pub fn load_files(certificate_path: &Path, key_path: &Path) -> anyhow::Result<Arc<ServerConfig>> {
    let chain = CertificateDer::pem_file_iter(certificate_path).and_then(Iterator::collect);
    let chain = chain.with_context(|| format!("cannot read the certificate {}", certificate_path.display()))?;
    if std::fs::read_to_string(key_path).is_ok_and(|text| text.contains("ENCRYPTED")) {
        anyhow::bail!("the private key {} is encrypted; remove its passphrase with `openssl pkey`", key_path.display());
    }
    let key = PrivateKeyDer::from_pem_file(key_path);
    let key = key.with_context(|| format!("cannot read the private key {}", key_path.display()))?;
    let describe_mismatch = || format!("{} has no certificate for {}", certificate_path.display(), key_path.display());
    // HTTP/2 would let a browser send the requests of several firms on one connection.
    build_config(CertifiedKey::from_der(chain, key, &build_provider()).with_context(describe_mismatch)?, b"http/1.1")
}

/// Writes a self-signed certificate for `domain` and its firms into `host_directory`.
pub fn create_self_signed_files(host_directory: &Path, domain: &str) -> anyhow::Result<()> {
    let generated = rcgen::generate_simple_self_signed([domain.into(), format!("*.{domain}")])?;
    write_private_file(host_directory, SELF_SIGNED_FILE_NAMES[0], &generated.cert.pem())?;
    Ok(write_private_file(host_directory, SELF_SIGNED_FILE_NAMES[1], &generated.signing_key.serialize_pem())?)
}

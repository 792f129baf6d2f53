//! Obtains and renews the certificates of the host and its firms (RFC 8555), by the challenge TLS-ALPN-01 (RFC 8737).

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use instant_acme::{
    Account, AuthorizationStatus, ChallengeType, Identifier, NewAccount, NewOrder, OrderStatus, RetryPolicy,
};
use jiff::Timestamp;
use rcgen::{CertificateParams, CustomExtension, KeyPair};
use rustls::crypto::ring::sign::any_supported_type;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use sinbrook_platform::files::{create_private_directory, write_private_file};
use sinbrook_protocol::Digest;
use tokio::time::{sleep, timeout};
use x509_parser::extensions::GeneralName;

use crate::certificates::{Certificates, build_config, load_files};
use crate::supervisor::Supervisor;

/// The application protocol of the authority's validation.
pub const CHALLENGE_PROTOCOL: &[u8] = b"acme-tls/1";
/// Let's Encrypt allows this many names in a certificate, and only 50 new certificates a week for one domain.
const MAX_NAMES_PER_ORDER: usize = 100;
const ORDER_TIMEOUT: Duration = Duration::from_mins(5);
/// Bounds the rate of orders even if a wrong clock makes each new certificate due.
const ORDER_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Also the interval at which the host looks for certificates to renew.
const MAX_RETRY_DELAY: Duration = Duration::from_hours(1);
const ACCOUNT_FILE_NAME: &str = "account.json";

/// Keeps a certificate for the host and for each firm of `supervisor`.
pub async fn follow_firms(supervisor: &Supervisor, certificates: &Certificates, email: &str, directory_url: &str) {
    // A change from a test authority to the real one must not keep the account or the certificates.
    let authority_id = hex::encode(&Digest::compute(&[directory_url.as_bytes()]).0[..6]);
    let path = supervisor.directory.path.join(format!("acme-{authority_id}"));
    let (domain, mut firms) = (&supervisor.directory.settings.domain, supervisor.firms.subscribe());
    let mut retry_delay = MIN_RETRY_DELAY;
    loop {
        let renewal_times = load_certificates(&path, certificates);
        let mut names = vec![domain.clone()];
        names.extend(firms.borrow_and_update().keys().map(|id| format!("{id}.{domain}")));
        names.retain(|name| renewal_times.get(name).is_none_or(|&time| time <= Timestamp::now().as_second()));
        names.truncate(MAX_NAMES_PER_ORDER);
        if names.is_empty() {
            timeout(MAX_RETRY_DELAY, firms.changed()).await.ok();
            continue;
        }
        let order =
            async { order_certificate(&open_account(&path, email, directory_url).await?, &names, certificates).await };
        let result = timeout(ORDER_TIMEOUT, order).await.unwrap_or_else(|error| Err(error.into()));
        certificates.challenge_configs.send_replace(BTreeMap::new());
        let file_name = format!("{}.pem", Timestamp::now().as_millisecond());
        match result.and_then(|text| Ok(write_private_file(&path, &file_name, &text)?)) {
            Ok(()) => {
                tracing::info!("obtained a certificate for {} names", names.len());
                retry_delay = MIN_RETRY_DELAY;
                load_certificates(&path, certificates);
                sleep(ORDER_INTERVAL).await;
            }
            Err(error) => {
                tracing::warn!("cannot obtain a certificate for {}, retrying in {retry_delay:?}: {error:#}", names[0]);
                sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(4 * retry_delay);
            }
        }
    }
}

/// Presents the certificates in `path`, and deletes the expired ones. Returns the Unix time of each name's renewal.
fn load_certificates(path: &Path, certificates: &Certificates) -> BTreeMap<String, i64> {
    let (mut renewal_times, mut configs) = (BTreeMap::new(), BTreeMap::new());
    let mut paths = Vec::from_iter(fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path()));
    paths.sort();
    for path in paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "pem")) {
        let mut load_certificate = || {
            let (config, der) = (load_files(path, path)?, CertificateDer::from_pem_file(path)?);
            let (_, certificate) = x509_parser::parse_x509_certificate(&der)?;
            let (start, end) =
                (certificate.validity.not_before.timestamp(), certificate.validity.not_after.timestamp());
            if end < Timestamp::now().as_second() {
                return Ok(fs::remove_file(path)?);
            }
            for name in &certificate.subject_alternative_name()?.context("it has no names")?.value.general_names {
                if let GeneralName::DNSName(name) = name {
                    renewal_times.insert(name.to_string(), end - (end - start) / 3);
                    configs.insert(name.to_string(), config.clone());
                }
            }
            anyhow::Ok(())
        };
        load_certificate().unwrap_or_else(|error| tracing::warn!("skipping {}: {error:#}", path.display()));
    }
    certificates.configs.send_replace(configs);
    renewal_times
}

async fn open_account(path: &Path, email: &str, directory_url: &str) -> anyhow::Result<Account> {
    if let Ok(bytes) = fs::read(path.join(ACCOUNT_FILE_NAME)) {
        return Ok(Account::builder()?.from_credentials(serde_json::from_slice(&bytes)?).await?);
    }
    let contact = format!("mailto:{email}");
    let request = NewAccount { contact: &[&contact], terms_of_service_agreed: true, only_return_existing: false };
    let (account, credentials) = Account::builder()?.create(&request, directory_url.into(), None).await?;
    create_private_directory(path)?;
    write_private_file(path, ACCOUNT_FILE_NAME, &serde_json::to_string(&credentials)?)?;
    Ok(account)
}

/// Returns the PEM text of a new key and its chain for `names`.
async fn order_certificate(account: &Account, names: &[String], certificates: &Certificates) -> anyhow::Result<String> {
    let identifiers = Vec::from_iter(names.iter().cloned().map(Identifier::Dns));
    let mut order = account.new_order(&NewOrder::new(&identifiers)).await?;
    let mut authorizations = order.authorizations();
    while let Some(mut authorization) = authorizations.next().await.transpose()? {
        if authorization.status == AuthorizationStatus::Valid {
            continue;
        }
        let mut challenge = authorization.challenge(ChallengeType::TlsAlpn01).context("TLS-ALPN-01 is not offered")?;
        let (name, key) = (challenge.identifier().to_string(), KeyPair::generate()?);
        let mut parameters = CertificateParams::new([name.clone()])?;
        let digest = challenge.key_authorization().digest().as_ref().to_vec();
        parameters.custom_extensions.push(CustomExtension::new_acme_identifier(&digest));
        let signing_key = any_supported_type(&PrivateKeyDer::Pkcs8(key.serialize_der().into()))?;
        let certified_key = CertifiedKey::new(vec![parameters.self_signed(&key)?.into()], signing_key);
        let config = build_config(certified_key, CHALLENGE_PROTOCOL)?;
        certificates.challenge_configs.send_modify(|table| drop(table.insert(name, config)));
        challenge.set_ready().await?;
    }
    let policy = RetryPolicy::new().timeout(ORDER_TIMEOUT);
    let status = order.poll_ready(&policy).await?;
    ensure!(status == OrderStatus::Ready, "the validation has failed; each name must lead to this host's port 443");
    Ok(order.finalize().await? + &order.poll_certificate(&policy).await?)
}

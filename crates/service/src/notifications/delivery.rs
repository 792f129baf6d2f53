//! Sends one notification by webhook or by email. Each function blocks.

use std::error::Error;
use std::net::ToSocketAddrs;

use hmac::{Hmac, KeyInit, Mac};
use lettre::message::Mailboxes;
use lettre::message::header::{ContentType, To};
use lettre::transport::smtp::authentication::Credentials;
use lettre::transport::smtp::client::{Tls, TlsParameters};
use lettre::transport::smtp::{SUBMISSION_PORT, SUBMISSIONS_PORT};
use lettre::{Message, SmtpTransport, Transport};
use serde::Serialize;
use serde_json::Value;
use sinbrook_connectors::outbound::{OUTBOUND_TIMEOUT, OutboundPolicy};
use sinbrook_store::local_settings::NotificationChannel;
use ureq::http::Uri;

/// The body of a webhook's request.
#[derive(Serialize)]
pub(super) struct Notification {
    /// `test`, `attention` or `daily_summary`.
    pub kind: &'static str,
    pub subject: String,
    /// One line for each of `items`.
    pub text: String,
    pub items: Value,
}

pub(super) fn send_notification(
    channel: &NotificationChannel,
    policy: &OutboundPolicy,
    notification: &Notification,
) -> Result<(), Box<dyn Error>> {
    match channel {
        NotificationChannel::Webhook { url, secret } => {
            let body = serde_json::to_vec(notification)?;
            let mut request = policy.build_agent().post(url).content_type("application/json");
            if let Some(secret) = secret {
                let code = Hmac::<sha2::Sha256>::new_from_slice(secret.as_bytes())?.chain_update(&body).finalize();
                request = request.header("sinbrook-signature", hex::encode(code.into_bytes()));
            }
            let status = request.send(body)?.status();
            if status.is_success() { Ok(()) } else { Err(format!("the answer is {status}").into()) }
        }
        NotificationChannel::Email { server, username, secret, from, to } => {
            let from = from.parse().map_err(|error| format!("from is no address: {error}"))?;
            let to: Mailboxes = to.parse().map_err(|error| format!("to is no list of addresses: {error}"))?;
            let message = Message::builder().from(from).mailbox(To::from(to)).subject(&notification.subject);
            let message = message.header(ContentType::TEXT_PLAIN).message_id(None).body(notification.text.clone())?;
            let credentials = username.clone().map(|name| Credentials::new(name, secret.clone().unwrap_or_default()));
            Ok(build_transport(server, credentials, policy)?.send(&message).map(drop)?)
        }
    }
}

fn build_transport(
    server: &str,
    credentials: Option<Credentials>,
    policy: &OutboundPolicy,
) -> Result<SmtpTransport, Box<dyn Error>> {
    let uri: Uri = server.parse().unwrap_or_default();
    let (Some(scheme @ ("smtp" | "smtps")), Some(host), false) = (uri.scheme_str(), uri.host(), server.contains('@'))
    else {
        return Err("server must be smtps://HOST or smtp://HOST, with an optional :PORT".into());
    };
    let host = host.trim_matches(['[', ']']);
    let port = uri.port_u16().unwrap_or(if scheme == "smtps" { SUBMISSIONS_PORT } else { SUBMISSION_PORT });
    let addresses = Vec::from_iter((host, port).to_socket_addrs()?);
    policy.check_addresses(&addresses)?;
    let tls = match (scheme, &credentials) {
        // It could deliver any text to any mail server from the host's address.
        (_, None) if policy.host_address.is_some() => return Err("a hosted firm needs a username".into()),
        ("smtps", _) => Tls::Wrapper,
        (_, Some(_)) => Tls::Required,
        (_, None) => Tls::Opportunistic,
    };
    // Many machines have no route for IPv6.
    let address = addresses.iter().min_by_key(|address| address.is_ipv6()).ok_or("server has no address")?;
    let builder = SmtpTransport::builder_dangerous(address.ip().to_string()).port(port).timeout(Some(OUTBOUND_TIMEOUT));
    let builder = builder.tls(tls(TlsParameters::new(host.into())?));
    Ok(credentials.into_iter().fold(builder, |builder, credentials| builder.credentials(credentials)).build())
}

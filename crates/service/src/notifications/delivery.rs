//! Sends one notification by webhook or by email. Each function blocks.

use std::error::Error;
use std::net::{SocketAddr, ToSocketAddrs};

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
            let mut first_error = None;
            for transport in build_transports(server, credentials, policy)? {
                let Err(error) = transport.send(&message) else { return Ok(()) };
                first_error.get_or_insert(error);
            }
            Err(first_error.map_or("server has no address".into(), Into::into))
        }
    }
}

/// Returns whether mail to `address` may be plain text. A relay on this computer seldom has a trusted certificate.
fn allows_plain_text(has_credentials: bool, address: &SocketAddr) -> bool {
    !has_credentials && address.ip().to_canonical().is_loopback()
}

/// Returns a transport for the first address of `server` in each family, IPv4 first.
fn build_transports(
    server: &str,
    credentials: Option<Credentials>,
    policy: &OutboundPolicy,
) -> Result<Vec<SmtpTransport>, Box<dyn Error>> {
    let uri: Uri = server.parse().unwrap_or_default();
    let (Some(scheme @ ("smtp" | "smtps")), Some(host), false) = (uri.scheme_str(), uri.host(), server.contains('@'))
    else {
        return Err("server must be smtps://HOST or smtp://HOST, with an optional :PORT".into());
    };
    let host = host.trim_matches(['[', ']']);
    let port = uri.port_u16().unwrap_or(if scheme == "smtps" { SUBMISSIONS_PORT } else { SUBMISSION_PORT });
    let addresses = Vec::from_iter((host, port).to_socket_addrs()?);
    policy.check_addresses(&addresses)?;
    // It could deliver any text to any mail server from the host's address.
    if credentials.is_none() && policy.host_address.is_some() {
        return Err("a hosted firm needs a username".into());
    }
    let parameters = TlsParameters::new(host.into())?;
    let build_transport = |address: &SocketAddr| {
        let tls = match scheme {
            "smtps" => Tls::Wrapper(parameters.clone()),
            _ if allows_plain_text(credentials.is_some(), address) => Tls::None,
            _ => Tls::Required(parameters.clone()),
        };
        let builder = SmtpTransport::builder_dangerous(address.ip().to_string()).port(port).tls(tls);
        let builder = credentials.iter().fold(builder, |builder, credentials| builder.credentials(credentials.clone()));
        builder.timeout(Some(OUTBOUND_TIMEOUT)).build()
    };
    let find_address = |is_ipv6| addresses.iter().find(|address| address.is_ipv6() == is_ipv6);
    Ok([false, true].into_iter().filter_map(find_address).map(build_transport).collect())
}

#[cfg(test)]
mod tests {
    use super::allows_plain_text;

    #[test]
    fn plain_text_stays_on_this_computer_and_has_no_password() {
        let addresses = ["127.0.0.1:25", "[::1]:25", "192.0.2.1:25", "10.0.0.1:25", "[2001:db8::1]:25"];
        let list_results =
            |has_credentials| addresses.map(|address| allows_plain_text(has_credentials, &address.parse().unwrap()));
        assert_eq!([false, true].map(list_results), [[true, true, false, false, false], [false; 5]]);
    }
}

//! Connections to the servers that a firm's owner names. On a host, that owner is not the owner of the network.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::Duration;

use ureq::Agent;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

/// Bounds one HTTP request, or one step of SMTP.
pub const OUTBOUND_TIMEOUT: Duration = Duration::from_secs(15);

/// Decides which addresses a firm may connect to. Each connection uses the addresses that it has checked, so a name
/// that changes its address in between gains nothing.
#[derive(Clone, Debug)]
pub struct OutboundPolicy {
    /// The `host:port` under which peers reach the firm's host, if it has one.
    pub host_address: Option<String>,
}

impl OutboundPolicy {
    /// Returns an HTTP client that follows no redirect and uses no proxy.
    pub fn build_agent(&self) -> Agent {
        let config = Agent::config_builder().proxy(None).max_redirects(0).timeout_global(Some(OUTBOUND_TIMEOUT));
        let config = config.https_only(self.host_address.is_some()).tls_config(sinbrook_client::build_tls_config());
        Agent::with_parts(config.build(), DefaultConnector::default(), self.clone())
    }

    /// Fails unless the firm may connect to each of `addresses`. It blocks.
    pub fn check_addresses(&self, addresses: &[SocketAddr]) -> io::Result<()> {
        let Some(host_address) = &self.host_address else { return Ok(()) };
        // Behind NAT, the host's public address is on none of its interfaces.
        let advertised = Vec::from_iter(host_address.to_socket_addrs().into_iter().flatten().map(|own| own.ip()));
        let is_own = |ip: IpAddr| advertised.contains(&ip) || UdpSocket::bind((ip, 0)).is_ok();
        if addresses.iter().map(|address| address.ip().to_canonical()).all(|ip| is_public(ip) && !is_own(ip)) {
            return Ok(());
        }
        Err(io::Error::new(
            io::ErrorKind::PermissionDenied,
            "a hosted firm can reach only public servers, and not its host",
        ))
    }
}

impl Resolver for OutboundPolicy {
    fn resolve(
        &self,
        uri: &Uri,
        config: &ureq::config::Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let addresses = DefaultResolver::default().resolve(uri, config, timeout)?;
        self.check_addresses(&addresses)?;
        Ok(addresses)
    }
}

/// Returns whether `ip` is a global unicast address by IANA's registries. `IpAddr::is_global` is not stable.
fn is_public(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => {
            let is_reserved =
                matches!(ip.octets(), [0 | 224.., ..] | [100, 64..128, ..] | [192, 0, 0, _] | [198, 18 | 19, ..]);
            !(is_reserved || ip.is_private() || ip.is_loopback() || ip.is_link_local() || ip.is_documentation())
        }
        // Teredo and 6to4 embed an IPv4 address.
        IpAddr::V6(ip) => !matches!(ip.segments(), [..=0x1fff | 0x2002 | 0x3fff.., ..] | [0x2001, ..0x200 | 0xdb8, ..]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosted_firm_opens_no_connection_to_its_host() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let agent = OutboundPolicy { host_address: Some(address.to_string()) }.build_agent();
        let error = agent.get(format!("https://{address}/")).call().unwrap_err();
        assert!(error.to_string().contains("only public servers"), "{error}");
        listener.set_nonblocking(true).unwrap();
        assert_eq!(listener.accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);
    }

    #[test]
    fn tells_public_addresses_from_all_others() {
        let others = "0.0.0.0 10.1.2.3 100.64.0.1 127.0.0.2 169.254.1.1 172.31.0.1 192.0.0.8 192.168.1.1 198.19.0.1 \
                      224.0.0.1 255.255.255.255 :: ::1 ::ffff:a00:1 64:ff9b::a00:1 2001::1 2002:a00:1:: fc00::1 fe80::1";
        for (texts, expected) in [("100.128.0.1 172.32.0.1 198.20.0.1 2001:200::1 2a00::1", true), (others, false)] {
            texts.split(' ').for_each(|text| assert_eq!(is_public(text.parse().unwrap()), expected, "{text}"));
        }
    }
}

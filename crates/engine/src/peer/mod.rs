//! Dialing, accepting and relaying the connections to other nodes.
//!
//! A connection is TLS 1.3 with both ends' Ed25519 keys as raw public keys. Every message on it is a big-endian
//! 32-bit length and a postcard value. It starts with:
//!
//! 1. an `Introduction` from each end, if one of them has replaced its key;
//! 2. an `AdmissionRequest` from the end that dialed;
//! 3. the other end's acceptance or refusal;
//! 4. a `Selection` from the trustline's sequencer, which makes this connection the current one.
//!
//! Each later message is a `Packet`. An invitation is accepted on a connection of its own. A relay forwards the bytes
//! of either kind of connection, and is not an end of its TLS.

mod connector;
mod dialer;
mod endpoint;
mod handshake;
mod handshake_socket;
mod host_port;
mod instances;
mod introduction;
mod invitations;
mod keys;
mod locator;
pub mod messages;
mod quota;
mod race;
mod relay;
mod relay_calls;
mod runtime;
mod slow_hosts;
mod socket;
#[cfg(test)]
pub(crate) mod tests;
pub mod tls;

pub use dialer::run_dialer;
pub use endpoint::Endpoint;
pub use host_port::{HostConnector, accept_hosted_calls};
pub use locator::fetch_locator;
pub use relay_calls::Relay;
pub use runtime::PeerRuntime;
pub use socket::{bind_listener, configure_stream};

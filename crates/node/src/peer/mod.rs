//! Connections to other nodes.
//!
//! A connection is TLS 1.3 with both ends' Ed25519 keys as raw public keys. Every message on it is a big-endian
//! 32-bit length and a postcard value. It starts with:
//!
//! 1. an [`Admission`] from the end that dialed;
//! 2. the other end's acceptance or refusal;
//! 3. a [`Selection`] from the trustline's sequencer, which makes this connection the current one.
//!
//! All later messages are frames of the protocol core. An invitation is accepted on a connection of its own.

mod connection;
mod dialer;
mod handshake;
mod invitations;
mod socket;
#[cfg(test)]
mod tests;
mod tls;

pub(crate) use connection::Connection;
pub(crate) use dialer::{DialRequest, DialTarget, run_dialer};
use handshake::Admission;
pub(crate) use handshake::{Endpoint, Selection};
pub(crate) use socket::bind_listener;

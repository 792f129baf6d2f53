//! What the engine and the handshakes share: admitted connections, their packets, and the table of peers.

mod connection;
mod dial;
mod packet;
mod peer_list;
mod status;
mod table;

pub(crate) use connection::{Connection, LENGTH_BYTES, decode_length, encode_message};
pub(crate) use dial::{DialRequest, DialTarget};
pub(crate) use packet::{Call, Control, Packet, Selection};
pub use status::{ConnectionState, ConnectionStatus, DisconnectionCause};
pub use table::PeerTable;

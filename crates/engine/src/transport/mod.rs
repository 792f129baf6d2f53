//! What the engine and the handshakes share: admitted connections, their packets, and the table of peers.

mod connection;
mod dial;
mod packet;
mod records;
mod table;

pub(crate) use connection::{Connection, ConnectionPath, LENGTH_BYTES, decode_length, encode_message};
pub(crate) use dial::{CallQueue, DialRequest, DialTarget, MAX_WAITING_CALLS};
pub use packet::{Call, Control, ForwardError, Packet, Selection};
pub(crate) use records::find_record_size;
pub use sinbrook_reports::connection::{ConnectionState, ConnectionStatus, DisconnectionCause};
pub(crate) use table::MAX_SILENCE;
pub use table::PeerTable;

//! An admitted connection, which the engine reads and writes without blocking.

use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use serde::Serialize;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::sockets::SHORT_READ_REARMS_SOCKET;
use sinbrook_protocol::wire::{self, MAX_FRAME_BYTES};
use sinbrook_protocol::{PublicKey, Time};
use sinbrook_store::address::parse_relayed_address;

use super::{Packet, Selection};

/// The size of the length that precedes each message.
pub(crate) const LENGTH_BYTES: usize = 4;
/// A peer that leaves more output than this unread is disconnected. One turn can queue a whole window of the log, which
/// is eight batches of up to a frame each, and a lower limit would then end every connection in the same way.
const MAX_UNSENT_BYTES: usize = 8 * MAX_FRAME_BYTES;

/// The mean time between a peer's announcements, and how many it may send ahead of that. Each can cost a file write.
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ANNOUNCEMENT_BURST: u32 = 16;

/// How a connection was made.
#[derive(Clone, Debug)]
pub enum ConnectionPath {
    /// The peer dialed this node's port.
    Accepted,
    /// This node dialed.
    Dialed {
        /// The address, in either form.
        address: String,
        /// The address names the peer's host, which has passed the socket on.
        is_hosted: bool,
    },
    /// The peer dialed a relay of this node.
    Callback {
        /// The partner that relays.
        relay_key: PublicKey,
        /// Its `host:port`.
        relay_address: String,
    },
}

impl ConnectionPath {
    /// Returns the `host:port` of the relay that forwards the connection.
    pub fn get_relay_address(&self) -> Option<&str> {
        match self {
            Self::Accepted | Self::Dialed { is_hosted: true, .. } => None,
            Self::Dialed { address, .. } => parse_relayed_address(address).map(|(_, relay_address)| relay_address),
            Self::Callback { relay_address, .. } => Some(relay_address),
        }
    }
}

/// A TLS connection whose socket is polled edge-triggered.
pub struct Connection {
    socket: TcpStream,
    tls: rustls::Connection,
    /// How it was made.
    pub path: ConnectionPath,
    /// The end of its handshake.
    pub started_at: Instant,
    /// The number of heartbeat rounds since the last received byte.
    pub silent_round_count: u8,
    /// The wall clock at the last heartbeat round, or at its start.
    pub last_round_at: Time,
    /// The received bytes of which the core has not been told.
    pub unreported_byte_count: usize,
    /// Received bytes that do not form a whole packet yet.
    plaintext: Vec<u8>,
    /// `None` until this node, as sequencer, selects the connection.
    selection: Option<Selection>,
    is_closing: bool,
    /// When the announcements so far would have arrived at the permitted rate.
    announcements_end: Instant,
}

impl Connection {
    pub(crate) fn new(
        socket: TcpStream,
        mut tls: rustls::Connection,
        selection: Option<Selection>,
        path: ConnectionPath,
    ) -> Self {
        tls.set_buffer_limit(Some(MAX_UNSENT_BYTES));
        Self {
            socket,
            tls,
            path,
            started_at: Instant::now(),
            silent_round_count: 0,
            last_round_at: read_wall_clock(),
            unreported_byte_count: 0,
            plaintext: Vec::new(),
            selection,
            is_closing: false,
            announcements_end: Instant::now(),
        }
    }

    /// Returns the socket, for registration.
    pub fn get_socket(&mut self) -> &mut TcpStream {
        &mut self.socket
    }

    /// Returns whether this new connection replaces `current`.
    ///
    /// The follower obeys the order of the sequencer's selections. The sequencer always takes an inbound connection,
    /// because the follower dials only when it has none, so `current` may be half-open. It drops one that it dialed
    /// itself, because `current` then arrived during the dial, unless that frees a relay.
    pub fn supersedes(&self, current: &Self) -> bool {
        match self.selection.zip(current.selection) {
            Some((selection, current_selection)) => selection.supersedes(current_selection),
            None if !self.is_relayed() && current.is_relayed() => true,
            None => matches!(self.tls, rustls::Connection::Server(_)),
        }
    }

    /// Returns whether a relay forwards this connection.
    pub fn is_relayed(&self) -> bool {
        self.path.get_relay_address().is_some()
    }

    /// Returns whether the sequencer has selected this connection.
    pub fn is_selected(&self) -> bool {
        self.selection.is_some()
    }

    /// Tells the follower that this connection is the current one.
    pub fn send_selection(&mut self, selection: Selection) -> io::Result<()> {
        self.selection = Some(selection);
        self.queue_message(&selection, &mut Vec::new())
    }

    /// Counts an announcement that arrives at `now`, and fails if the peer exceeds their rate.
    pub fn count_announcement(&mut self, now: Instant) -> io::Result<()> {
        self.announcements_end = self.announcements_end.max(now) + MIN_ANNOUNCEMENT_INTERVAL;
        if self.announcements_end > now + MIN_ANNOUNCEMENT_INTERVAL * MAX_ANNOUNCEMENT_BURST {
            return Err(io::Error::other("the peer announced its addresses too often"));
        }
        Ok(())
    }

    /// Encrypts `message` for the next [`Connection::flush`]. `buffer` is scratch space.
    pub fn queue_message(&mut self, message: &impl Serialize, buffer: &mut Vec<u8>) -> io::Result<()> {
        encode_message(message, buffer);
        let result = self.tls.writer().write_all(buffer);
        result.map_err(|_| io::Error::other(format!("the peer left {MAX_UNSENT_BYTES} bytes unread")))
    }

    /// Returns whether [`Connection::flush`] has work.
    pub fn has_unsent_bytes(&self) -> bool {
        self.tls.wants_write()
    }

    /// Writes as much as the socket takes.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
        }
        Ok(())
    }

    /// Notes that the end of the stream follows the unread input, so that no further event will announce it.
    pub fn expect_end_of_stream(&mut self) {
        self.is_closing = true;
    }

    /// Reads once through `buffer` and decrypts the input. Returns whether the socket may have more.
    pub fn read_socket(&mut self, buffer: &mut [u8]) -> io::Result<bool> {
        let byte_count = match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        if byte_count > 0 {
            (self.silent_round_count, self.unreported_byte_count) = (0, self.unreported_byte_count + byte_count);
        }
        let mut ciphertext = &buffer[..byte_count];
        if ciphertext.is_empty() || !self.tls.wants_read() {
            self.decrypt_records()?;
        }
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.decrypt_records()?;
        }
        // A short read has emptied the socket, which saves the read that would return `WouldBlock`.
        Ok(byte_count == buffer.len() || (byte_count > 0 && (self.is_closing || !SHORT_READ_REARMS_SOCKET)))
    }

    fn decrypt_records(&mut self) -> io::Result<()> {
        let state = self.tls.process_new_packets().map_err(io::Error::other)?;
        let start = self.plaintext.len();
        self.plaintext.resize(start + state.plaintext_bytes_to_read(), 0);
        self.tls.reader().read_exact(&mut self.plaintext[start..])
    }

    /// Passes every whole packet that has been read to `handle_packet`.
    pub fn drain_packets(&mut self, mut handle_packet: impl FnMut(Packet)) -> io::Result<()> {
        let mut unparsed = self.plaintext.as_slice();
        while let Some((prefix, rest)) = unparsed.split_first_chunk()
            && let Some((body, rest)) = rest.split_at_checked(decode_length(*prefix, MAX_FRAME_BYTES)?)
        {
            handle_packet(wire::decode(body).map_err(io::Error::other)?);
            unparsed = rest;
        }
        if unparsed.len() < self.plaintext.len() {
            // A copy frees the capacity, so that an idle link holds no buffer.
            self.plaintext = unparsed.to_vec();
        }
        Ok(())
    }
}

/// Replaces the content of `buffer` with the length and the encoding of `message`.
pub(crate) fn encode_message(message: &impl Serialize, buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.extend([0; LENGTH_BYTES]);
    postcard::to_extend(message, buffer).expect("messages serialize without error");
    let length = (buffer.len() - LENGTH_BYTES) as u32;
    buffer[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
}

/// Returns the length of the message that follows `prefix`.
pub(crate) fn decode_length(prefix: [u8; LENGTH_BYTES], max_bytes: usize) -> io::Result<usize> {
    match u32::from_be_bytes(prefix) as usize {
        length if length > max_bytes => {
            Err(io::Error::other(format!("a message has {length} bytes; the maximum is {max_bytes}")))
        }
        length => Ok(length),
    }
}

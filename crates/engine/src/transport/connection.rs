//! An admitted connection, which the engine reads and writes without blocking.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use serde::Serialize;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::sockets::SHORT_READ_REARMS_SOCKET;
use sinbrook_protocol::wire::{self, MAX_FRAME_BYTES};
use sinbrook_protocol::{PublicKey, Time};
use sinbrook_store::address::parse_relayed_address;

use super::records::RecordLayer;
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
    records: RecordLayer,
    /// The peer has started the handshake.
    is_inbound: bool,
    /// The records that the socket has not taken yet.
    unsent: VecDeque<u8>,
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
        tls: rustls::Connection,
        partial_record: Vec<u8>,
        selection: Option<Selection>,
        path: ConnectionPath,
    ) -> io::Result<Self> {
        let is_inbound = matches!(tls, rustls::Connection::Server(_));
        let (records, plaintext) = RecordLayer::new(tls, partial_record)?;
        Ok(Self {
            socket,
            records,
            is_inbound,
            unsent: VecDeque::new(),
            path,
            started_at: Instant::now(),
            silent_round_count: 0,
            last_round_at: read_wall_clock(),
            unreported_byte_count: 0,
            plaintext,
            selection,
            is_closing: false,
            announcements_end: Instant::now(),
        })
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
            None => self.is_inbound,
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
        if self.unsent.len() + buffer.len() > MAX_UNSENT_BYTES {
            return Err(io::Error::other(format!("the peer left {MAX_UNSENT_BYTES} bytes unread")));
        }
        self.records.encrypt_bytes(buffer, &mut self.unsent)
    }

    /// Returns whether [`Connection::flush`] has work.
    pub fn has_unsent_bytes(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Writes as much as the socket takes.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.has_unsent_bytes() {
            match self.socket.write(self.unsent.as_slices().0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => drop(self.unsent.drain(..result?)),
            }
        }
        // An idle link holds no buffer.
        self.unsent = VecDeque::new();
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
        self.records.decrypt_bytes(&mut buffer[..byte_count], &mut self.plaintext)?;
        // A short read has emptied the socket, which saves the read that would return `WouldBlock`.
        Ok(byte_count == buffer.len() || (byte_count > 0 && (self.is_closing || !SHORT_READ_REARMS_SOCKET)))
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

//! The current connection of each trustline.

use std::cell::RefCell;
use std::io;

use mio::{Interest, Registry, Token};
use sinbrook_protocol::LinkId;

use super::workers::filter_map_in_parallel;
use crate::peer::{Connection, Packet, Selection};

/// The most that one turn reads from one link, so that a bulk transfer cannot starve the others.
const READ_BUFFER_BYTES: usize = 256 << 10;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = vec![0; READ_BUFFER_BYTES].into();
}

type Failures = Vec<(LinkId, io::Error)>;

/// What the dialer does for a link.
#[derive(Default)]
pub struct DialState {
    /// A task dials the link.
    pub is_dialing: bool,
    /// The direct addresses that were dialed to replace the current, relayed connection.
    pub tried_addresses: Vec<String>,
}

#[derive(Default)]
struct Slot {
    connection: Option<Box<Connection>>,
    dial_state: DialState,
    is_readable: bool,
    is_unflushed: bool,
}

/// Connections by [`LinkId`], with the lists of those that have work, so that a turn never scans all links.
pub struct Links {
    registry: Registry,
    slots: Vec<Slot>,
    readable: Vec<LinkId>,
    unflushed: Vec<LinkId>,
    /// The latest selection that this node made as sequencer.
    selection: Selection,
    /// Both lists are held back, as if the network were cut.
    is_isolated: bool,
}

impl Links {
    /// Returns an empty table that registers each socket with `registry`, under the index of its link.
    pub fn new(registry: Registry) -> Self {
        let selection = Selection::start_run();
        Self { registry, slots: Vec::new(), readable: Vec::new(), unflushed: Vec::new(), selection, is_isolated: false }
    }

    fn get_slot(&mut self, link: LinkId) -> &mut Slot {
        if self.slots.len() <= link.get_index() {
            self.slots.resize_with(link.get_index() + 1, Slot::default);
        }
        &mut self.slots[link.get_index()]
    }

    /// Returns the current connection of `link`.
    pub fn get_connection(&mut self, link: LinkId) -> Option<&mut Connection> {
        self.get_slot(link).connection.as_deref_mut()
    }

    /// Returns the dial state of `link`.
    pub fn get_dial_state(&mut self, link: LinkId) -> &mut DialState {
        &mut self.get_slot(link).dial_state
    }

    /// Stops or resumes all reads and writes.
    pub fn set_isolated(&mut self, is_isolated: bool) {
        self.is_isolated = is_isolated;
    }

    /// Makes `connection` the current one of `link` and returns true, unless the current one is more recent.
    pub fn attach_connection(&mut self, link: LinkId, mut connection: Box<Connection>) -> io::Result<bool> {
        if self.get_connection(link).is_some_and(|current| !connection.supersedes(current)) {
            return Ok(false);
        }
        if !connection.is_selected() {
            self.selection = self.selection.get_next();
            connection.send_selection(self.selection)?;
        }
        let interests = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(connection.get_socket(), Token(link.get_index()), interests)?;
        self.get_slot(link).connection = Some(connection);
        // The handshake may have read ahead.
        self.mark_readable(link);
        self.mark_unflushed(link);
        Ok(true)
    }

    /// Closes the connection of `link`, after one attempt to write its last frames.
    pub fn detach_connection(&mut self, link: LinkId) {
        if let Some(mut connection) = self.get_slot(link).connection.take().filter(|_| !self.is_isolated) {
            connection.flush().ok();
        }
        self.get_dial_state(link).tried_addresses.clear();
    }

    /// Notes what a socket has become ready for.
    pub fn handle_event(&mut self, event: &mio::event::Event) {
        let link = LinkId(event.token().0 as u32);
        let Some(connection) = self.get_connection(link) else { return };
        let is_closing = event.is_read_closed() || event.is_error();
        if is_closing {
            connection.expect_end_of_stream();
        }
        if event.is_writable() && connection.has_unsent_bytes() {
            self.mark_unflushed(link);
        }
        if event.is_readable() || is_closing {
            self.mark_readable(link);
        }
    }

    /// Buffers `packet` on the connection of `link`, if there is one.
    pub fn queue_packet(&mut self, link: LinkId, packet: &Packet, buffer: &mut Vec<u8>) -> io::Result<()> {
        self.mark_unflushed(link);
        self.get_connection(link).map_or(Ok(()), |connection| connection.queue_message(packet, buffer))
    }

    /// Lists `link` for [`Links::take_readable`].
    fn mark_readable(&mut self, link: LinkId) {
        if !std::mem::replace(&mut self.get_slot(link).is_readable, true) {
            self.readable.push(link);
        }
    }

    fn mark_unflushed(&mut self, link: LinkId) {
        if !std::mem::replace(&mut self.get_slot(link).is_unflushed, true) {
            self.unflushed.push(link);
        }
    }

    /// Returns whether a link has input that no event will announce.
    pub fn has_readable(&self) -> bool {
        !self.is_isolated && !self.readable.is_empty()
    }

    /// Returns up to `max_count` links that may have input, in the order in which they got it.
    pub fn take_readable(&mut self, max_count: usize) -> Vec<LinkId> {
        if self.is_isolated {
            return Vec::new();
        }
        let later_links = self.readable.split_off(max_count.min(self.readable.len()));
        self.readable.iter().for_each(|link| self.slots[link.get_index()].is_readable = false);
        std::mem::replace(&mut self.readable, later_links)
    }

    /// Reads each of `links` once. Returns the packets in order, and the links that failed after them.
    pub fn read_packets(&mut self, links: &[LinkId]) -> (Vec<(LinkId, Packet)>, Failures) {
        let inputs = self.filter_map_connections(links, |link, connection| {
            let mut packets = Vec::new();
            let has_more = READ_BUFFER.with_borrow_mut(|buffer| connection.read_socket(buffer)).and_then(|has_more| {
                connection.drain_packets(|packet| packets.push((link, packet))).map(|()| has_more)
            });
            Some((link, packets, has_more))
        });
        let (mut all_packets, mut failures) = (Vec::new(), Vec::new());
        for (link, packets, has_more) in inputs {
            all_packets.extend(packets);
            match has_more {
                Ok(true) => self.mark_readable(link),
                Ok(false) => {}
                Err(error) => failures.push((link, error)),
            }
        }
        (all_packets, failures)
    }

    /// Writes the buffered output of every link once, and returns the links that failed.
    pub fn flush(&mut self) -> Failures {
        if self.is_isolated {
            return Vec::new();
        }
        let links = std::mem::take(&mut self.unflushed);
        links.iter().for_each(|link| self.slots[link.get_index()].is_unflushed = false);
        self.filter_map_connections(&links, |link, connection| Some((link, connection.flush().err()?)))
    }

    /// Calls `function` for those of `links` that have a connection, in parallel if they are many.
    fn filter_map_connections<R: Send>(
        &mut self,
        links: &[LinkId],
        function: impl Fn(LinkId, &mut Connection) -> Option<R> + Send + Sync,
    ) -> Vec<R> {
        let mut connections: Vec<_> =
            links.iter().filter_map(|&link| Some((link, self.get_slot(link).connection.take()?))).collect();
        let results =
            filter_map_in_parallel(connections.iter_mut().collect(), |(link, connection)| function(*link, connection));
        for (link, connection) in connections {
            self.get_slot(link).connection = Some(connection);
        }
        results
    }
}

//! The current connection of each trustline.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;

use mio::{Interest, Registry, Token};
use sinbrook_protocol::{LinkId, Time};

use super::dial_state::DialState;
use super::workers::{filter_map_in_parallel, is_parallel};
use crate::transport::{Connection, ConnectionPath, Packet, Selection};

/// The most that one turn reads from one link, so that a bulk transfer cannot starve the others.
const READ_BUFFER_BYTES: usize = 256 << 10;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = vec![0; READ_BUFFER_BYTES].into();
}

type Failures = Vec<(LinkId, io::Error)>;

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
    readable: VecDeque<LinkId>,
    unflushed: VecDeque<LinkId>,
    /// The latest selection that this node made as sequencer.
    selection: Selection,
    /// Both lists are held back, as if the network were cut.
    is_isolated: bool,
}

impl Links {
    /// Returns an empty table that registers each socket with `registry`, under the index of its link.
    pub fn new(registry: Registry) -> Self {
        let selection = Selection::start_run();
        Self {
            registry,
            slots: Vec::new(),
            readable: VecDeque::new(),
            unflushed: VecDeque::new(),
            selection,
            is_isolated: false,
        }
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
    pub fn attach_connection(&mut self, now: Time, link: LinkId, mut connection: Box<Connection>) -> io::Result<bool> {
        if self.get_connection(link).is_some_and(|current| !connection.supersedes(current)) {
            return Ok(false);
        }
        if !connection.is_selected() {
            self.selection = self.selection.get_next();
            connection.send_selection(self.selection)?;
        }
        let interests = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(connection.get_socket(), Token(link.get_index()), interests)?;
        self.detach_connection(now, link, false);
        self.get_slot(link).connection = Some(connection);
        // The handshake may have read ahead.
        self.mark_readable(link);
        self.mark_unflushed(link);
        Ok(true)
    }

    /// Closes the connection of `link`, after one attempt to write its last frames.
    pub fn detach_connection(&mut self, now: Time, link: LinkId, is_timeout: bool) {
        let Some(mut connection) = self.get_slot(link).connection.take() else { return };
        if !self.is_isolated {
            connection.flush().ok();
        }
        let dialed_address =
            if let ConnectionPath::Dialed { address, .. } = connection.path { Some(address) } else { None };
        self.get_dial_state(link).record_end(now, dialed_address, connection.started_at.elapsed(), is_timeout);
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

    /// Lists `link` for [`Links::read_packets`].
    fn mark_readable(&mut self, link: LinkId) {
        if !std::mem::replace(&mut self.get_slot(link).is_readable, true) {
            self.readable.push_back(link);
        }
    }

    fn mark_unflushed(&mut self, link: LinkId) {
        if !std::mem::replace(&mut self.get_slot(link).is_unflushed, true) {
            self.unflushed.push_back(link);
        }
    }

    /// Returns the number of links that may have input which no further event will announce.
    pub fn get_readable_count(&self) -> usize {
        if self.is_isolated { 0 } else { self.readable.len() }
    }

    /// Moves the readable links for which `is_urgent` holds to the front, and returns their number.
    pub fn prioritize_readable(&mut self, is_urgent: impl Fn(LinkId) -> bool) -> usize {
        let (urgent, others): (Vec<_>, Vec<_>) = self.readable.drain(..).partition(|link| is_urgent(*link));
        self.readable.extend(urgent.iter().chain(&others));
        urgent.len().min(self.get_readable_count())
    }

    /// Reads the first `link_count` readable links once, and passes the size of each input to `handle_bytes`. Appends
    /// their packets in order to `packets`, and returns the links that failed after them.
    pub fn read_packets(
        &mut self,
        link_count: usize,
        packets: &mut Vec<(LinkId, Packet)>,
        mut handle_bytes: impl FnMut(LinkId, usize),
    ) -> Failures {
        let (mut unfinished_links, mut failures) = (Vec::new(), Vec::new());
        let read_socket =
            |connection: &mut Connection| READ_BUFFER.with_borrow_mut(|buffer| connection.read_socket(buffer));
        self.readable.range(..link_count).for_each(|link| self.slots[link.get_index()].is_readable = false);
        run_operation(&mut self.slots, self.readable.drain(..link_count), read_socket, |link, connection, result| {
            if connection.unreported_byte_count > 0 {
                handle_bytes(link, std::mem::take(&mut connection.unreported_byte_count));
            }
            let drain_packets =
                |has_more| connection.drain_packets(|packet| packets.push((link, packet))).map(|()| has_more);
            match result.and_then(drain_packets) {
                Ok(has_more) => unfinished_links.extend(has_more.then_some(link)),
                Err(error) => failures.push((link, error)),
            }
        });
        unfinished_links.into_iter().for_each(|link| self.mark_readable(link));
        failures
    }

    /// Writes the buffered output of every link once, and returns the links that failed.
    pub fn flush(&mut self) -> Failures {
        let mut failures = Vec::new();
        if !self.is_isolated {
            self.unflushed.iter().for_each(|link| self.slots[link.get_index()].is_unflushed = false);
            run_operation(&mut self.slots, self.unflushed.drain(..), Connection::flush, |link, _, result| {
                failures.extend(result.err().map(|error| (link, error)));
            });
        }
        failures
    }
}

/// Runs `operation` on those of `links` that have a connection, and passes the results in order to `handle_result`.
/// Many operations run in parallel. A few allocate nothing, because the allocator is cold after a wakeup.
fn run_operation<R: Send>(
    slots: &mut [Slot],
    links: impl ExactSizeIterator<Item = LinkId>,
    operation: impl Fn(&mut Connection) -> R + Send + Sync,
    mut handle_result: impl FnMut(LinkId, &mut Connection, R),
) {
    if !is_parallel(links.len()) {
        for link in links {
            if let Some(connection) = &mut slots[link.get_index()].connection {
                let result = operation(connection);
                handle_result(link, connection, result);
            }
        }
        return;
    }
    let connections = links.filter_map(|link| Some((link, slots[link.get_index()].connection.take()?))).collect();
    let results = filter_map_in_parallel(connections, |(link, mut connection)| {
        Some((link, operation(&mut connection), connection))
    });
    for (link, result, connection) in results {
        handle_result(link, slots[link.get_index()].connection.insert(connection), result);
    }
}

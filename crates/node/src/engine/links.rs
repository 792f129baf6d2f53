//! The current connection of each trustline.

use std::io;

use mio::{Interest, Registry, Token};
use sinbrook_protocol::LinkId;
use sinbrook_protocol::wire::Frame;

use super::workers::filter_map_in_parallel;
use crate::peer::{Connection, Selection};

#[derive(Default)]
struct Slot {
    connection: Option<Box<Connection>>,
    /// A task dials this link until it is connected.
    is_dialing: bool,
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

    /// Returns whether `link` has neither a connection nor a task that dials it.
    pub fn is_idle(&mut self, link: LinkId) -> bool {
        let slot = self.get_slot(link);
        slot.connection.is_none() && !slot.is_dialing
    }

    /// Records whether a task dials `link`.
    pub fn set_dialing(&mut self, link: LinkId, is_dialing: bool) {
        self.get_slot(link).is_dialing = is_dialing;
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

    /// Closes the connection of `link`.
    pub fn detach_connection(&mut self, link: LinkId) {
        self.get_slot(link).connection = None;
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

    /// Buffers `frame` on the connection of `link`, if there is one.
    pub fn queue_frame(&mut self, link: LinkId, frame: &Frame, buffer: &mut Vec<u8>) -> io::Result<()> {
        self.mark_unflushed(link);
        self.get_connection(link).map_or(Ok(()), |connection| connection.queue_message(frame, buffer))
    }

    /// Lists `link` for [`Links::take_readable`].
    pub fn mark_readable(&mut self, link: LinkId) {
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

    /// Returns the links that may have input, in the order in which they got it.
    pub fn take_readable(&mut self) -> Vec<LinkId> {
        if self.is_isolated {
            return Vec::new();
        }
        self.readable.iter().for_each(|link| self.slots[link.get_index()].is_readable = false);
        std::mem::take(&mut self.readable)
    }

    /// Writes the buffered output of every link once, and returns the links that failed.
    pub fn flush(&mut self) -> Vec<(LinkId, io::Error)> {
        if self.is_isolated {
            return Vec::new();
        }
        let take_connection = |link: LinkId| {
            let slot = &mut self.slots[link.get_index()];
            slot.is_unflushed = false;
            Some((link, slot.connection.take()?))
        };
        let mut connections: Vec<_> = self.unflushed.drain(..).filter_map(take_connection).collect();
        let failures = filter_map_in_parallel(connections.iter_mut().collect(), |(link, connection)| {
            Some((*link, connection.flush().err()?))
        });
        for (link, connection) in connections {
            self.slots[link.get_index()].connection = Some(connection);
        }
        failures
    }
}

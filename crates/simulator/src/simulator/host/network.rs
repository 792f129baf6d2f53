//! A host's connections. Like TCP, one delivers its frames in order until it breaks, and both ends dial again.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use sinbrook_protocol::ledger::{Head, Side, SignedHead};
use sinbrook_protocol::node::{DisconnectReason, DuplicateProof, InstanceCheck, InstanceId};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_protocol::{Amount, LinkId, PublicKey, Time, TrustlineId};

use super::Host;
use crate::simulator::START_TIME;
use crate::simulator::event::{ConnectionId, Event, Input, Payload};
use crate::simulator::fault::CrashKind;

/// The longest wait before the first dial after a connection has ended.
const FIRST_REDIAL_DELAY: Duration = Duration::from_millis(200);
/// The time from an unanswered dial to the next one.
const REDIAL_INTERVAL: Duration = Duration::from_secs(2);
/// The time after a restart in which TCP keepalives end the connections that a power loss left open.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// Sees, and may change, each frame of one firm. It also gets the true time and the peer's firm index.
pub type Interceptor = Box<dyn FnMut(Time, Direction, u32, &mut Frame) + Send>;

/// The way that a frame travels, as seen from the firm that has the [`Interceptor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// To the firm's node.
    Incoming,
    /// From the firm's node.
    Outgoing,
}

/// What a host measures at its sockets.
#[derive(Default)]
pub(in crate::simulator) struct Traffic {
    pub last_sent_at: Time,
    /// The most messages that were sent and received in one second.
    pub peak_message_rate: u64,
    second_end: Time,
    second_message_count: u64,
}

/// One end of a trustline, with what must outlast its node's crashes.
#[derive(Clone)]
pub(in crate::simulator) struct Neighbour {
    pub firm: u32,
    pub trustline: TrustlineId,
    pub side: Side,
    /// `None` while the node does not know the trustline.
    pub link: Option<LinkId>,
    /// The times in which no packet from this neighbour arrives.
    pub outages: Vec<Range<Time>>,
    /// The times in which this neighbour cannot be reached.
    pub absences: Vec<Range<Time>>,
    /// What each packet to this neighbour takes beyond the delay of all links.
    pub extra_delay: Duration,
    /// The longest head that this end has stored as durable at both ends.
    pub shown_head: Head,
    /// This firm's debt at `shown_head`.
    pub shown_debt: Amount,
    /// The values of `shown_head` at earlier crashes.
    pub earlier_heads: Vec<Head>,
    /// See [`Simulation::allow_lost_entries`](crate::simulator::Simulation::allow_lost_entries).
    pub may_lose_entries: bool,
    /// The value of `shown_head` at that loss.
    pub head_before_loss: Option<Head>,
    /// What this firm returns under [`Lie::RepeatsSegment`](crate::simulator::Lie).
    pub repeated_segments: Option<Vec<Vec<u8>>>,
    /// The first protocol violation by this neighbour that the node found.
    pub violation: Option<String>,
    pub key: PublicKey,
    /// The slot of this host at the neighbour.
    peer_slot: u32,
    /// The newest connection. Older ones are refused.
    connection: ConnectionId,
    is_connected: bool,
    /// The wall time from which a running node has had no connection, as in the real node's list of peers.
    disconnected_at: Option<Time>,
    /// The frames of this connection that the neighbour's node did not send, and so must not see acknowledged.
    injected_count: u64,
    /// Only the `Redial` event of this time is current.
    redial_time: Time,
    /// The arrival time of the last packet, which the next one may not pass.
    last_arrival: Time,
}

impl Neighbour {
    /// Returns the time of the next attempt in a series with `interval`. It skips an absence, to keep long faults cheap.
    pub fn get_retry_time(&self, now: Time, interval: Duration) -> Time {
        let absence = self.absences.iter().find(|absence| absence.contains(&now));
        now + interval * absence.map_or(0, |absence| (absence.end - now).div_duration_f64(interval) as u32).max(1)
    }

    /// Returns this end of the trustline for another host, without a connection.
    pub fn copy_disconnected(&self) -> Self {
        Self { is_connected: false, ..self.clone() }
    }
}

impl Host {
    /// Adds a trustline to the node, and returns its slot.
    pub fn add_neighbour(&mut self, now: Time, firm: u32, key: PublicKey, peer_slot: u32) -> u32 {
        let (slot, trustline) = (self.neighbours.len() as u32, TrustlineId::from_keys(self.key, key));
        let side = Side::from_keys(self.key, key);
        self.neighbours.push(Neighbour {
            firm,
            trustline,
            side,
            link: self.node.as_mut().map(|node| node.add_trustline(key, None)),
            outages: Vec::new(),
            absences: Vec::new(),
            extra_delay: Duration::ZERO,
            shown_head: Head::from_trustline(trustline),
            shown_debt: Amount::ZERO,
            earlier_heads: Vec::new(),
            may_lose_entries: false,
            head_before_loss: None,
            repeated_segments: None,
            violation: None,
            key,
            peer_slot,
            connection: ConnectionId::default(),
            is_connected: false,
            disconnected_at: None,
            injected_count: 0,
            redial_time: START_TIME,
            last_arrival: START_TIME,
        });
        self.slots_by_link.push(slot);
        if side == Side::Sequencer {
            self.schedule_redial(slot, now);
        }
        slot
    }

    /// Maps the links of a node that has just started, which knows `peer_keys`, and dials them.
    pub(super) fn restore_links(&mut self, peer_keys: &[PublicKey]) {
        let slots: HashMap<PublicKey, u32> = self.neighbours.iter().map(|neighbour| neighbour.key).zip(0..).collect();
        self.slots_by_link = peer_keys.iter().map(|key| slots[key]).collect();
        self.neighbours.iter_mut().for_each(|neighbour| neighbour.link = None);
        for (link, slot) in (0..).zip(self.slots_by_link.clone()) {
            let (neighbour, wall_time) = (&mut self.neighbours[slot as usize], self.now.shift(self.wall_clock_offset));
            neighbour.link = Some(LinkId(link));
            neighbour.disconnected_at.get_or_insert(wall_time);
            let delay = self.draw_duration(FIRST_REDIAL_DELAY);
            self.schedule_redial(slot, self.now + delay);
        }
    }

    /// Ends every connection of a process that has crashed.
    pub(super) fn drop_connections(&mut self, kind: CrashKind) {
        for slot in 0..self.neighbours.len() as u32 {
            let neighbour = &mut self.neighbours[slot as usize];
            neighbour.earlier_heads.push(neighbour.shown_head);
            let (connection, was_connected) = (neighbour.connection, std::mem::take(&mut neighbour.is_connected));
            if was_connected && kind == CrashKind::PowerLoss {
                let delay = self.options.link_delay + self.draw_duration(KEEPALIVE_INTERVAL);
                self.send_packet_at(slot, self.down_until.max(self.now) + delay, connection, Payload::Close);
            } else if was_connected {
                self.send_packet(slot, connection, Payload::Close);
            }
        }
    }

    pub(super) fn dial(&mut self, slot: u32) {
        let neighbour = &self.neighbours[slot as usize];
        let (Some(node), Some(link)) = (&self.node, neighbour.link) else { return };
        if !neighbour.is_connected && neighbour.redial_time <= self.now {
            let credential = node.get_trustline(link).record.peer_head.map(Box::new);
            let redial_time = neighbour.get_retry_time(self.now, REDIAL_INTERVAL + 2 * self.options.link_delay);
            self.send_packet(slot, ConnectionId(self.now, self.firm), Payload::Dial(node.get_instance(), credential));
            self.schedule_redial(slot, redial_time);
        }
    }

    pub(super) fn handle_disconnect(&mut self, link: LinkId, reason: DisconnectReason) {
        let slot = self.slots_by_link[link.get_index()];
        match reason {
            // An honest sequencer can have sent the entry before it heard of the block.
            DisconnectReason::BlockedKey(cause) if cause.contains("the sequencer's key is blocked") => {}
            // The proofs of the follower's clock are lost with both disks, so a wrong clock delays the catch-up.
            DisconnectReason::Violation(cause)
                if cause.contains("a day ahead") && self.neighbours[slot as usize].head_before_loss.is_some() => {}
            DisconnectReason::Violation(cause) | DisconnectReason::BlockedKey(cause) => {
                self.neighbours[slot as usize].violation.get_or_insert(cause);
            }
            _ => {}
        }
        self.close_connection(slot, false);
    }

    /// Ends the connection in `slot` at both ends. The node is told if `notifies_node`.
    pub(super) fn close_connection(&mut self, slot: u32, notifies_node: bool) {
        let Neighbour { connection, is_connected, .. } = self.neighbours[slot as usize];
        if is_connected {
            self.send_packet(slot, connection, Payload::Close);
            self.end_connection(slot, notifies_node);
        }
    }

    pub(super) fn send_frame(&mut self, slot: u32, mut frame: Frame) {
        let Neighbour { firm, connection, is_connected, injected_count, .. } = self.neighbours[slot as usize];
        // The peer can close first, in the same turn in which the node finds a violation.
        if !is_connected && matches!(frame.messages[..], [Message::Close { .. }]) {
            return;
        }
        assert!(is_connected, "firm {} sends a frame to firm {firm} without a connection", self.firm);
        frame.received_count = frame.received_count.saturating_sub(injected_count);
        self.falsify_record(slot, &mut frame);
        if let Some(interceptor) = &mut self.interceptor {
            interceptor(self.now, Direction::Outgoing, firm, &mut frame);
        }
        self.traffic.last_sent_at = self.now;
        self.turn_totals.message_count += frame.messages.len() as u64;
        self.charge_frame(&frame);
        self.send_packet(slot, connection, Payload::Frame(frame));
    }

    pub(super) fn send_credential(&mut self, slot: u32, credential: SignedHead) {
        self.send_packet(
            slot,
            self.neighbours[slot as usize].connection,
            Payload::SignedHeadProof(Box::new(credential)),
        );
    }

    pub(super) fn inject_messages(&mut self, slot: u32, messages: Vec<Message>) {
        let neighbour = &mut self.neighbours[slot as usize];
        if neighbour.is_connected {
            neighbour.injected_count += 1;
            let sent_at = self.now - self.options.link_delay;
            let frame = Frame { sent_at, messages, ..Frame::default() };
            self.receive_frame(slot, frame);
        }
    }

    pub(super) fn handle_packet(&mut self, mut event: Event) {
        let Input::Packet { slot, connection, ref payload } = event.input else { return };
        let neighbour = &self.neighbours[slot as usize];
        if let Some(outage) = neighbour.outages.iter().find(|outage| outage.contains(&event.time)) {
            if !matches!(payload, Payload::Dial(..)) {
                event.time = outage.end;
                self.events.push(event);
            }
            return;
        }
        let is_new = connection > neighbour.connection && self.node.is_some();
        let is_current = connection == neighbour.connection && neighbour.is_connected;
        let Input::Packet { payload, .. } = event.input else { return };
        match payload {
            Payload::Dial(instance, credential) if is_new => {
                self.accept_dial(slot, connection, instance, credential.as_deref())
            }
            Payload::Accept(instance)
                if is_new && connection.0 >= self.down_until && self.admit_instance(slot, connection, instance) =>
            {
                self.start_connection(slot, connection, instance)
            }
            Payload::Refuse(proof) => self.handle_refusal(&proof),
            Payload::Accept(_) => self.send_packet(slot, connection, Payload::Close),
            Payload::Frame(frame) if is_current => self.receive_frame(slot, frame),
            Payload::Frame(_) if self.node.is_some() => self.send_packet(slot, connection, Payload::Close),
            Payload::SignedHeadProof(credential) if is_current => {
                let end = self.node.as_mut().zip(self.neighbours[slot as usize].link);
                end.into_iter().for_each(|(node, link)| node.handle_credential(link, *credential));
            }
            Payload::Close if is_current => self.end_connection(slot, true),
            Payload::Dial(..) | Payload::Frame(_) | Payload::SignedHeadProof(_) | Payload::Close => {}
        }
    }

    fn accept_dial(
        &mut self,
        slot: u32,
        connection: ConnectionId,
        instance: InstanceId,
        credential: Option<&SignedHead>,
    ) {
        let neighbour = &mut self.neighbours[slot as usize];
        let Some(link) = self.node.as_mut().and_then(|node| node.admit_peer(neighbour.key, credential)) else { return };
        if neighbour.link.replace(link).is_none() {
            self.slots_by_link.push(slot);
        }
        if self.admit_instance(slot, connection, instance)
            && let Some(node) = &self.node
        {
            self.send_packet(slot, connection, Payload::Accept(node.get_instance()));
            self.start_connection(slot, connection, instance);
        }
    }

    /// Returns whether the node lets `instance` of the neighbour in `slot` connect. A refused one gets the proof.
    fn admit_instance(&mut self, slot: u32, connection: ConnectionId, instance: InstanceId) -> bool {
        let Neighbour { link, key, .. } = self.neighbours[slot as usize];
        let node = self.node.as_mut().filter(|node| node.get_key_status(key, key).may_connect());
        let (Some(link), Some(node)) = (link, node) else { return false };
        let check = node.check_instance(link, instance);
        if let InstanceCheck::Refused(proof) = check {
            self.send_packet(slot, connection, Payload::Refuse(Box::new(proof)));
        }
        check == InstanceCheck::Admitted
    }

    fn handle_refusal(&mut self, proof: &DuplicateProof) {
        if self.node.as_ref().is_some_and(|node| node.is_duplicate(proof)) {
            self.crash(CrashKind::Kill, self.duplicate_end);
        }
    }

    fn start_connection(&mut self, slot: u32, connection: ConnectionId, instance: InstanceId) {
        let neighbour = &mut self.neighbours[slot as usize];
        (neighbour.connection, neighbour.is_connected, neighbour.injected_count) = (connection, true, 0);
        neighbour.disconnected_at = None;
        if let (Some(link), Some((node, now))) = (neighbour.link, self.get_node()) {
            node.handle_connected(now, link, instance);
        }
    }

    fn end_connection(&mut self, slot: u32, notifies_node: bool) {
        let neighbour = &mut self.neighbours[slot as usize];
        (neighbour.is_connected, neighbour.disconnected_at) = (false, Some(self.now.shift(self.wall_clock_offset)));
        if let (true, Some(link), Some((node, now))) = (notifies_node, neighbour.link, self.get_node()) {
            node.handle_disconnected(now, link);
        }
        let delay = self.draw_duration(FIRST_REDIAL_DELAY);
        self.schedule_redial(slot, self.now + delay);
    }

    fn receive_frame(&mut self, slot: u32, mut frame: Frame) {
        let Neighbour { firm, link, .. } = self.neighbours[slot as usize];
        if let Some(interceptor) = &mut self.interceptor {
            interceptor(self.now, Direction::Incoming, firm, &mut frame);
        }
        self.is_boosted |= frame.has_document();
        self.charge_frame(&frame);
        if let (Some(link), Some((node, now))) = (link, self.get_node()) {
            node.handle_frame(now, link, frame);
        }
    }

    fn charge_frame(&mut self, frame: &Frame) {
        self.busy_until = self.busy_until + self.options.cpu_times.frame;
        let traffic = &mut self.traffic;
        if self.now >= traffic.second_end {
            (traffic.second_end, traffic.second_message_count) = (self.now + Duration::from_secs(1), 0);
        }
        traffic.second_message_count += frame.messages.len() as u64;
        traffic.peak_message_rate = traffic.peak_message_rate.max(traffic.second_message_count);
    }

    pub(super) fn schedule_redial(&mut self, slot: u32, time: Time) {
        self.neighbours[slot as usize].redial_time = time;
        self.schedule(time, Input::Redial(slot));
    }

    fn send_packet(&mut self, slot: u32, connection: ConnectionId, payload: Payload) {
        let delay = self.options.link_delay + self.draw_duration(self.options.link_jitter);
        let Neighbour { last_arrival, extra_delay, .. } = &mut self.neighbours[slot as usize];
        *last_arrival = (*last_arrival).max(self.busy_until + delay + *extra_delay);
        let arrival = *last_arrival;
        self.send_packet_at(slot, arrival, connection, payload);
    }

    fn send_packet_at(&mut self, slot: u32, arrival: Time, connection: ConnectionId, payload: Payload) {
        let Neighbour { firm, peer_slot, .. } = self.neighbours[slot as usize];
        let event = self.create_event(arrival, Input::Packet { slot: peer_slot, connection, payload });
        // A duplicate instance is reached only on the connections that it has dialled.
        self.packets.push((if connection.1 == self.firm { firm } else { connection.1 }, event));
    }
}

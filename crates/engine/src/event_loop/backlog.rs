//! The frames of clearing that a busy node has read but not handled yet, so that documents can pass them.
//!
//! A hub that handled all of its input in one turn would delay each step of an invoice by up to 200 ms. So a turn
//! handles one slice of this queue. A *cycle* is the turns that handle the links which were waiting at its start.

use std::collections::{HashMap, VecDeque};

use sinbrook_protocol::LinkId;
use sinbrook_protocol::wire::{MAX_FRAME_BYTES, Message};

use crate::transport::Packet;

/// The links of one slice, which take about 3 ms.
pub const SLICE_LINK_COUNT: usize = 64;
/// Bounds the memory of one link, as a sum of [`Message::get_size_bound`].
const MAX_LINK_SIZE_BOUND: usize = MAX_FRAME_BYTES / 64;

/// The waiting packets of each link.
#[derive(Default)]
pub struct Backlog {
    /// The links in the order of their oldest packet. Some have none any longer.
    order: VecDeque<LinkId>,
    packets: HashMap<LinkId, Vec<Packet>>,
    /// How many of `order` belong to the current cycle.
    cycle_link_count: usize,
}

/// Returns the memory that `packet` may take in the backlog, or `None` if it must not wait.
fn get_waiting_size(packet: &Packet) -> Option<usize> {
    let Packet::Frame(frame) = packet else { return None };
    let size = frame.messages.iter().map(Message::get_size_bound).sum::<usize>();
    (!frame.has_document()).then_some(size.max(Message::Ping.get_size_bound()))
}

impl Backlog {
    /// Returns whether no link waits.
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Returns whether a cycle has started and not ended.
    pub fn is_in_cycle(&self) -> bool {
        self.cycle_link_count > 0
    }

    /// Keeps `packet` if its link `may_wait`. Otherwise appends it to `due_packets`, after the link's waiting ones.
    pub fn add_packet(
        &mut self,
        link: LinkId,
        packet: Packet,
        may_wait: bool,
        due_packets: &mut Vec<(LinkId, Packet)>,
    ) {
        let packets = self.packets.get(&link).into_iter().flatten().chain([&packet]);
        let size = packets.map(get_waiting_size).sum::<Option<usize>>();
        if may_wait && size.is_some_and(|size| size <= MAX_LINK_SIZE_BOUND) {
            let packets = self.packets.entry(link).or_default();
            self.order.extend(packets.is_empty().then_some(link));
            packets.push(packet);
        } else {
            due_packets.extend(self.take_link(link).chain([(link, packet)]));
        }
    }

    /// Removes the packets of `link`, and returns them in order.
    pub fn take_link(&mut self, link: LinkId) -> impl Iterator<Item = (LinkId, Packet)> + use<> {
        self.packets.remove(&link).into_iter().flatten().map(move |packet| (link, packet))
    }

    /// Moves the packets of the next slice to `due_packets`, in a new cycle unless one is running.
    pub fn take_slice(&mut self, due_packets: &mut Vec<(LinkId, Packet)>) {
        if !self.is_in_cycle() {
            self.cycle_link_count = self.order.len();
        }
        for _ in 0..self.cycle_link_count.min(SLICE_LINK_COUNT) {
            let link = self.order.pop_front().expect("a cycle is a prefix of the order");
            due_packets.extend(self.take_link(link));
            self.cycle_link_count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_protocol::wire::Frame;

    use super::*;

    fn build_packet(index: u64) -> Packet {
        Packet::Frame(Frame { received_count: index, messages: vec![Message::Ping], ..Frame::default() })
    }

    #[test]
    fn due_packet_passes_other_links_but_not_its_own() {
        let (mut backlog, mut due_packets) = (Backlog::default(), Vec::new());
        let packets = [0, 1, 1, 1].map(LinkId).into_iter().zip((0..).map(build_packet)).collect::<Vec<_>>();
        for ((link, packet), may_wait) in packets.iter().cloned().zip([true, true, false, true]) {
            backlog.add_packet(link, packet, may_wait, &mut due_packets);
        }
        backlog.take_slice(&mut due_packets);
        assert_eq!(due_packets, [1, 2, 0, 3].map(|index| packets[index].clone()));
        assert!(backlog.is_empty());
    }

    #[test]
    fn cycle_ends_although_input_continues() {
        let (mut backlog, mut due_packets, mut links) = (Backlog::default(), Vec::new(), (0..).map(LinkId));
        let states = [2, 2, 0, 0].map(|slice_count| {
            for link in links.by_ref().take(slice_count * SLICE_LINK_COUNT) {
                backlog.add_packet(link, build_packet(0), true, &mut due_packets);
            }
            backlog.take_slice(&mut due_packets);
            backlog.is_in_cycle()
        });
        assert_eq!((states, due_packets.len()), ([true, false, true, false], 4 * SLICE_LINK_COUNT));
    }

    #[test]
    fn bounds_the_waiting_packets_of_a_link() {
        let (mut backlog, mut due_packets) = (Backlog::default(), Vec::new());
        (0..1000).for_each(|index| backlog.add_packet(LinkId(0), build_packet(index), true, &mut due_packets));
        assert!(due_packets.len() > 900, "{} packets are due", due_packets.len());
    }
}

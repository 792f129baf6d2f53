//! The driver's part of the recovery record, for a simulation with [`Options::holder_count`](super::Options).

use std::time::Duration;

use sinbrook_protocol::ledger::{KeyPolicy, Side, TrustlineState};
use sinbrook_protocol::recovery::{PEER_KEY_SECTION, RESTORE_KEY, RecoveryMessage, RecoveryOptions};
use sinbrook_protocol::storage::{Record, Write, format_setting_key};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_protocol::{LinkId, Node, Time, TrustlineId, wire};

use super::{Host, Input, Lie};
use crate::simulator::CONFIRMATION_DELAY;

impl Host {
    pub(super) fn has_holders(&self) -> bool {
        self.options.holder_count > 0
    }

    /// Marks the empty disk as a lost one, as a store does.
    pub(super) fn mark_lost_disk(&mut self) {
        let record = Record { key: RESTORE_KEY.into(), stamp: Time::default(), value: Some(Vec::new()) };
        self.disk.lock().apply_write(Write::Record(record.into()));
    }

    /// Starts the recovery of `node`, whose key policies are on its disk.
    pub(super) fn start_recovery(&mut self, node: &mut Node, now: Time) {
        node.start_recovery(
            now,
            RecoveryOptions { holder_count: self.options.holder_count, ..RecoveryOptions::default() },
        );
        self.load_key_policies();
    }

    pub(super) fn schedule_confirmation(&mut self) {
        if self.options.confirms_restores {
            self.schedule(
                self.now + if self.has_holders() { CONFIRMATION_DELAY } else { Duration::ZERO },
                Input::ConfirmRestore,
            );
        }
    }

    /// Stores `policy`. While the node is down, the owner edits its disk.
    pub(super) fn store_key_policy(&mut self, id: TrustlineId, policy: KeyPolicy) {
        let (key, value) =
            (format_setting_key(PEER_KEY_SECTION, &id.to_string()), (policy.approved_key, policy.blocked_key));
        let record = Record { key, stamp: self.now.shift(self.wall_clock_offset), value: Some(wire::encode(&value)) };
        self.disk.lock().apply_write(Write::Record(record.clone().into()));
        self.node.iter_mut().for_each(|node| node.write_record(record.clone()));
    }

    fn load_key_policies(&mut self) {
        let prefix = format_setting_key(PEER_KEY_SECTION, "");
        let parse_record = |record: &Record| {
            let (approved_key, blocked_key) = wire::decode(record.value.as_ref()?).ok()?;
            Some((record.key.strip_prefix(&prefix)?.parse().ok()?, KeyPolicy { approved_key, blocked_key }))
        };
        self.key_policies = self.disk.lock().get_records().values().filter_map(parse_record).collect();
    }

    pub(super) fn apply_recovered_settings(&mut self) {
        self.load_key_policies();
        let policies = self.key_policies.clone();
        if let Some((node, now)) = self.get_node() {
            policies.into_iter().for_each(|(id, policy)| node.set_key_policy(now, id, policy));
            node.handle_settings_applied();
        }
    }

    /// Applies the current lie to the answers in `frame`.
    pub(super) fn falsify_record(&mut self, slot: u32, frame: &mut Frame) {
        let Some(lie) = self.lie else { return };
        frame.messages.retain_mut(|message| {
            let Message::Recovery(message) = message else { return true };
            match (lie, message) {
                (Lie::DeniesRecord, RecoveryMessage::Inventory { locator, last_stamp, .. }) => {
                    (*locator, *last_stamp) = (None, None)
                }
                (Lie::WithholdsSegments, RecoveryMessage::Segments(_)) => return false,
                (Lie::AltersSegments, RecoveryMessage::Segments(list)) => {
                    list.iter_mut().skip(1).for_each(|bytes| bytes[30] ^= 1)
                }
                (Lie::RepeatsSegment, RecoveryMessage::Segments(list)) => {
                    let first_segments = &mut self.neighbours[slot as usize].repeated_segments;
                    list.truncate(1);
                    *list = first_segments
                        .get_or_insert_with(|| list.iter().map(|bytes| bytes.to_vec()).collect())
                        .iter()
                        .map(|bytes| bytes.clone().into())
                        .collect()
                }
                (Lie::OmitsSegments, RecoveryMessage::Segments(list)) => list.truncate(list.len() / 2),
                _ => {}
            }
            true
        })
    }

    /// Returns to the heads of the current disk on the trustlines that may lose entries, and voids their answers.
    pub(super) fn forget_lost_entries(&mut self) {
        for slot in 0..self.neighbours.len() {
            let neighbour = &mut self.neighbours[slot];
            if !std::mem::take(&mut neighbour.may_lose_entries) {
                continue;
            }
            let records = self.disk.lock().load_stored_state().trustlines;
            let record = records.into_iter().find(|record| record.peer_key == neighbour.key);
            let state = record.map_or_else(|| TrustlineState::new(neighbour.trustline), |record| record.state);
            let debt = state.get_debt(neighbour.side);
            if neighbour.side == Side::Follower {
                self.turn_totals.debt += debt.abs() - neighbour.shown_debt.abs();
            }
            neighbour.head_before_loss = Some(neighbour.shown_head);
            (neighbour.shown_head, neighbour.shown_debt, neighbour.earlier_heads) = (state.head, debt, Vec::new());
            self.void_answers(slot as u32);
        }
    }

    /// Dials the trustlines that the record has returned.
    pub(super) fn register_recovered_links(&mut self) {
        while let Some(node) = self.node.as_ref().filter(|node| node.get_link_count() > self.slots_by_link.len()) {
            let link = LinkId(self.slots_by_link.len() as u32);
            let peer_key = node.get_trustline(link).record.peer_key;
            let slot = self
                .neighbours
                .iter()
                .position(|neighbour| neighbour.key == peer_key)
                .expect("the record is authentic");
            self.neighbours[slot].link = Some(link);
            self.slots_by_link.push(slot as u32);
            self.schedule_redial(slot as u32, self.now);
        }
    }
}

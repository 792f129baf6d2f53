//! Tells the checker from when and until when each hold was queued. All clocks must be exact.

use std::sync::{Arc, Mutex};

use anyhow::bail;
use sinbrook_protocol::Time;
use sinbrook_protocol::ledger::{DocumentBody, Operation, Rejection};
use sinbrook_protocol::wire::{Frame, LedgerMessage, Message};
use sinbrook_simulator::checker::{LogEnd, QueuedHold, check_queued_holds};
use sinbrook_simulator::simulator::{Direction, Simulation, Submission};

use super::recorder::trace_frame;
use crate::support::SimulationExt;

/// A proposal of the follower `firm`.
struct Proposal {
    firm: u32,
    peer: u32,
    nonce: u64,
    operation: Operation,
    sent_at: Time,
    /// When the sequencer has sent the refusal that has arrived. A crash can keep that from the disk.
    refused_at: Option<Time>,
}

pub struct ProposalRecorder(Arc<Mutex<Vec<Proposal>>>);

impl ProposalRecorder {
    pub fn install(simulation: &mut Simulation) -> Self {
        let proposals = Arc::new(Mutex::new(Vec::<Proposal>::new()));
        for firm in 0..simulation.get_firm_count() {
            let proposals = Arc::clone(&proposals);
            let intercept = move |time: Time, direction, peer: u32, frame: &mut Frame| {
                let mut proposals = proposals.lock().unwrap();
                for message in &frame.messages {
                    match (direction, message) {
                        (Direction::Outgoing, Message::Ledger(LedgerMessage::Propose { nonce, operation, .. })) => {
                            let (nonce, operation) = (*nonce, operation.clone());
                            proposals.push(Proposal { firm, peer, nonce, operation, sent_at: time, refused_at: None });
                        }
                        (Direction::Incoming, Message::Ledger(LedgerMessage::Reject { nonce, rejection })) => {
                            let proposal = proposals
                                .iter_mut()
                                .rfind(|own| (own.firm, own.peer, own.nonce) == (firm, peer, *nonce));
                            proposal.unwrap().refused_at = (*rejection != Rejection::Blocked).then_some(frame.sent_at);
                        }
                        _ => {}
                    }
                }
                if direction == Direction::Incoming {
                    trace_frame(time, peer, firm, frame);
                }
            };
            simulation.set_interceptor(firm, Some(Box::new(intercept)));
        }
        Self(proposals)
    }

    /// Fails if a set-off has passed a hold that `firm` has queued for `peer`. Returns the number of those holds.
    pub fn check_holds(&self, simulation: &Simulation, firm: u32, peer: u32) -> anyhow::Result<usize> {
        let (view, disk) = (simulation.get_view(firm, peer), simulation.get_disk(firm));
        let proposals = self.0.lock().unwrap();
        let list_proposals = || proposals.iter().filter(|proposal| (proposal.firm, proposal.peer) == (firm, peer));
        let create_hold = |submission: &Submission| {
            let Submission { document, queued_at, .. } = submission;
            let (DocumentBody::Hold { .. }, &Some(queued_at)) = (&document.body, queued_at) else {
                return None;
            };
            let operation = Operation::Document(document.clone());
            let refusals = disk.get_refusals().iter().filter(|refusal| refusal.document == *document);
            let rejections = list_proposals().filter(|proposal| proposal.operation == operation);
            let refusal_times = rejections.filter_map(|proposal| proposal.refused_at);
            let earlier_proposals = list_proposals().filter(|proposal| proposal.sent_at <= queued_at);
            Some(QueuedHold {
                key: document.get_key(view.side),
                effective_at: queued_at,
                refused_at: refusal_times.chain(refusals.map(|refusal| refusal.refused_at)).min(),
                earlier_nonces: earlier_proposals.map(|proposal| proposal.nonce).collect(),
            })
        };
        let submissions = simulation.get_submissions(firm).iter().filter(|submission| submission.peer == peer);
        let holds = Vec::from_iter(submissions.filter_map(create_hold));
        let end = LogEnd { trustline: view.id, firm, peer, side: view.side, records: &[], shown_heads: &[] };
        let entries = disk.read_entries(simulation.get_link(firm, peer).unwrap(), 1).map(|stored| stored.entry);
        if let Some(violation) = check_queued_holds(end, &Vec::from_iter(entries), &holds).first() {
            bail!("queued hold: {violation}");
        }
        Ok(holds.len())
    }
}

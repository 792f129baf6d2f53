//! Hands a simulation's disks and client records to the checker.

use sinbrook_protocol::ledger::Head;
use sinbrook_protocol::node::DocumentState;

use super::host::{Host, Neighbour};
use super::{Disk, Reply, Simulation, Submission};
use crate::checker::{Answer, ClientRecord, LogEnd, LogSummary, Promise, Violation, summarize_log};

impl Simulation {
    /// Returns the summaries of both ends of every trustline, as the disks have them.
    pub fn summarize_logs(&mut self) -> Vec<LogSummary> {
        let summarize_firm = |host: &Host| (host.firm < self.firm_count).then(|| summarize_host(host));
        self.scheduler.map_hosts(summarize_firm).into_iter().flatten().flatten().collect()
    }
}

fn summarize_host(host: &Host) -> Vec<LogSummary> {
    let mut submissions: Vec<Vec<&Submission>> = vec![Vec::new(); host.neighbours.len()];
    host.submissions.iter().for_each(|submission| submissions[submission.slot as usize].push(submission));
    let ends = host.neighbours.iter().zip(submissions);
    ends.map(|(neighbour, submissions)| summarize_end(host, neighbour, &submissions)).collect()
}

fn summarize_end(host: &Host, neighbour: &Neighbour, submissions: &[&Submission]) -> LogSummary {
    let disk = host.disk.lock();
    let Neighbour { trustline, firm: peer, side, link, .. } = *neighbour;
    let create_record = |submission: &&Submission| {
        ClientRecord::from_document(&submission.document, get_answer(&disk, neighbour, submission))
    };
    let records: Vec<ClientRecord> = submissions.iter().map(create_record).collect();
    let shown_heads: Vec<Head> = neighbour.earlier_heads.iter().copied().chain([neighbour.shown_head]).collect();
    let end = LogEnd { trustline, firm: host.firm, peer, side, records: &records, shown_heads: &shown_heads };
    // A sequencer stores an acknowledgement lazily, so the running node knows more than its disk.
    let entry_count = match (&host.node, link) {
        (Some(node), Some(link)) => node.get_trustline(link).record.state.head.entry_count,
        _ => neighbour.shown_head.entry_count,
    };
    let entries = link.into_iter().flat_map(|link| disk.read_entries(link, 1)).take(entry_count as usize);
    let mut summary = summarize_log(end, entries.map(|stored| stored.entry));
    for submission in submissions {
        let problem = match submission.reply {
            Reply::Unsent | Reply::Pending => "was never answered",
            Reply::Answered(Err(_)) if submission.was_saved => "was refused after it had been saved",
            _ => continue,
        };
        let message = format!("document {:?} of firm {} {problem}", submission.document.number, host.firm);
        summary.violations.push(Violation::new(Promise::P1, message));
    }
    summary
}

/// Returns what the network at rest owes to a submission. A queued document must be saved or reported as refused.
fn get_answer(disk: &Disk, neighbour: &Neighbour, submission: &Submission) -> Answer {
    let mut refusals = disk.get_refusals().iter();
    match submission.reply {
        _ if submission.was_saved => Answer::Saved,
        Reply::Answered(Err(_)) => Answer::Refused,
        Reply::Answered(Ok(DocumentState::Queued)) => {
            match refusals.any(|refusal| Some(refusal.link) == neighbour.link && submission.is_for(&refusal.document)) {
                // The client may have sent it again after the refusal.
                true => Answer::Unknown,
                false => Answer::Saved,
            }
        }
        _ => Answer::Unknown,
    }
}

//! One host's record of the measured phase, from which `--resume` continues after a power loss.

use std::cell::{Ref, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::mpsc;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::wire::{decode, encode};
use sinbrook_protocol::{Amount, Time, TrustlineId};
use sinbrook_simulator::report::{InvoiceOutcome, InvoiceResult, QueueTimes};

use super::snapshot::ShownHeads;
use crate::network::JOURNAL_FILE_NAME;

/// What the phases before the measured one found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    /// When clearing is switched on.
    pub start: Time,
    /// The identifier of each local trustline, by index.
    pub trustline_ids: HashMap<usize, TrustlineId>,
    /// The outcome of each backlog invoice that is not known to be saved, by index.
    pub unsaved_outcomes: BTreeMap<usize, InvoiceOutcome>,
    /// The share of the trustlines of all hosts that was synced after the backlog.
    pub synced_percent: f64,
    /// The heads after the backlog.
    pub shown_heads: ShownHeads,
}

/// The totals of one host's nodes at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostSample {
    pub time: Time,
    /// The sum of the committed lifts at each end, so each edge counts twice in the whole network.
    pub lifted_amount: Amount,
    pub message_count: u64,
}

/// One addition to a journal.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    Setup(Setup),
    /// The final answer to a live invoice.
    Answer(InvoiceResult, Option<QueueTimes>),
    Sample(HostSample),
    /// The start and end of a period in which this host was down, paused or cut off from the coordinator.
    Outage([Time; 2]),
}

/// The sum of a journal's records.
#[derive(Debug, Default, PartialEq)]
pub struct Contents {
    pub setup: Setup,
    /// By invoice index.
    pub answers: BTreeMap<usize, InvoiceResult>,
    pub queue_times: Vec<QueueTimes>,
    pub samples: Vec<HostSample>,
    pub outages: Vec<[Time; 2]>,
}

impl Contents {
    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Setup(setup) => self.setup = setup,
            Record::Answer(result, queue_times) => {
                self.answers.insert(result.index, result);
                self.queue_times.extend(queue_times);
            }
            Record::Sample(sample) => self.samples.push(sample),
            Record::Outage(period) => self.outages.push(period),
        }
    }
}

/// The records in memory, and a thread that writes and syncs them as they come. A line is one record in hexadecimal.
pub struct Journal {
    contents: RefCell<Contents>,
    lines: mpsc::Sender<String>,
}

impl Journal {
    /// Opens or creates the journal in `directory`. An incomplete last line is dropped.
    ///
    /// Syncs compete with those of the nodes, so they happen only if `is_durable`.
    pub fn open(directory: &Path, is_durable: bool) -> anyhow::Result<Self> {
        let path = directory.join(JOURNAL_FILE_NAME);
        let file = File::options().create(true).append(true).open(&path);
        let mut file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let (mut contents, mut valid_length) = (Contents::default(), 0);
        for line in std::fs::read(&path)?.split_inclusive(|&byte| byte == b'\n') {
            let bytes = line.strip_suffix(b"\n").and_then(|digits| hex::decode(digits).ok());
            let Some(record) = bytes.and_then(|bytes| decode(&bytes).ok()) else { break };
            contents.apply_record(record);
            valid_length += line.len() as u64;
        }
        file.set_len(valid_length)?;
        File::open(directory)?.sync_all()?;
        let (lines, receiver) = mpsc::channel::<String>();
        std::thread::spawn(move || {
            receiver.iter().try_for_each(|line| {
                file.write_all(std::iter::once(line).chain(receiver.try_iter()).collect::<String>().as_bytes())?;
                if is_durable { file.sync_data() } else { Ok(()) }
            })
        });
        Ok(Self { contents: RefCell::new(contents), lines })
    }

    pub fn append(&self, record: Record) -> anyhow::Result<()> {
        let line = hex::encode(encode(&record)) + "\n";
        self.contents.borrow_mut().apply_record(record);
        self.lines.send(line).ok().with_context(|| format!("cannot write {JOURNAL_FILE_NAME}"))
    }

    pub fn get_contents(&self) -> Ref<'_, Contents> {
        self.contents.borrow()
    }

    pub fn has_answer(&self, invoice_index: usize) -> bool {
        self.get_contents().answers.contains_key(&invoice_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drops_a_torn_last_line() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(JOURNAL_FILE_NAME);
        let line = hex::encode(encode(&Record::Outage([Time(1), Time(2)]))) + "\n";
        std::fs::write(&path, format!("{line}{}", line.trim_end())).unwrap();
        assert_eq!(Journal::open(directory.path(), true).unwrap().get_contents().outages, [[Time(1), Time(2)]]);
        assert_eq!(std::fs::read_to_string(&path).unwrap(), line);
    }
}

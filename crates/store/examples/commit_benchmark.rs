//! Measures the cost of ledger commits: `commit_benchmark DIRECTORY PROCESSES TRUSTLINES ENTRIES_PER_COMMIT COMMITS`.
//!
//! Each process creates a ledger and commits batches to trustlines that it draws at random. With one entry per commit
//! a batch resembles a step of a lift. With more, it resembles a hub's invoices, each with its duplicate check.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use sinbrook_protocol::identity::{Authenticator, Secret};
use sinbrook_protocol::ledger::{
    Document, DocumentBody, Entry, EntryRules, Head, Operation, Origin, Outcome, Settle, Side, SignedHead,
    TrustlineState, Verdict,
};
use sinbrook_protocol::storage::{StorageReader, StoredEntry, TrustlineRecord, Write, WriteBatch};
use sinbrook_protocol::{Amount, Digest, LinkId, PublicKey, Signature, Time, TrustlineId};
use sinbrook_store::database::Store;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [program, directory, counts @ ..] = &arguments[..] else { return Err("DIRECTORY is missing".into()) };
    let numbers = counts.iter().map(|count| count.parse()).collect::<std::result::Result<Vec<u32>, _>>()?;
    let [process_count, link_count, entry_count, commit_count] = numbers[..] else {
        return Err("expected PROCESSES TRUSTLINES ENTRIES_PER_COMMIT COMMITS".into());
    };
    if process_count == 0 {
        return run_worker(Path::new(directory), link_count, entry_count, commit_count);
    }
    let creation_start = Instant::now();
    let mut workers = Vec::new();
    for index in 0..process_count {
        let mut command = Command::new(program);
        command.arg(format!("{directory}/{index}")).arg("0").args(&counts[1..]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        workers.push((BufReader::new(child.stdout.take().ok_or("no stdout")?).lines(), child));
    }
    workers.iter_mut().for_each(|(lines, _)| drop(lines.next()));
    let (creation_time, start) = (creation_start.elapsed(), Instant::now());
    workers.iter_mut().for_each(|(_, child)| drop(child.stdin.take()));
    let mut cpu_microseconds = 0.0;
    for (lines, child) in &mut workers {
        cpu_microseconds += lines.next().ok_or("a worker failed")??.parse::<f64>()?;
        child.wait()?;
    }
    let total_count = f64::from(process_count * commit_count * entry_count);
    let (rate, cpu_time) = (total_count / start.elapsed().as_secs_f64(), cpu_microseconds / total_count);
    println!("{rate:.0} entries/s, {cpu_time:.0} us of CPU per entry, ledgers created in {creation_time:.2?}");
    Ok(std::fs::remove_dir_all(directory)?)
}

/// Creates a ledger, waits for the end of stdin, commits, and prints its CPU time in microseconds.
fn run_worker(directory: &Path, link_count: u32, entry_count: u32, commit_count: u32) -> Result<()> {
    std::fs::create_dir_all(directory)?;
    let mut store = Store::open(directory)?;
    let archive = store.open_archive()?;
    let mut records = vec![create_record(); link_count as usize];
    let writes = (0..).zip(&records).map(|(link, record)| Write::Trustline(LinkId(link), Box::new(record.clone())));
    store.commit(WriteBatch { writes: writes.collect() })?;
    println!("ready");
    std::io::stdin().read_to_end(&mut Vec::new())?;
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let start_cpu_time = get_cpu_time()?;
    for commit_index in 0..commit_count {
        let mut writes = Vec::new();
        for index in commit_index * entry_count..(commit_index + 1) * entry_count {
            let hash = Digest::compute(&[&index.to_le_bytes()]);
            let link = LinkId(u32::from_le_bytes(hash.0[..4].try_into()?) % link_count);
            let operation = if entry_count == 1 {
                create_settle(Secret(hash.0), &mut writes)
            } else {
                create_invoice(index, link, &*archive)
            };
            let record = &mut records[link.get_index()];
            let entry =
                Entry { booked_at: Time(1 << 50), origin: Origin::Sequencer, rules: EntryRules::VERSION_4, operation };
            record.state.head = record.state.head.chain_entry(&entry);
            let Head { entry_count: sequence, hash } = record.state.head;
            let sequencer_signature = Some(Signature([1; 64]));
            let stored = StoredEntry { sequence, hash, entry, is_held: false, sequencer_signature };
            writes.extend([Write::Entry(link, Box::new(stored)), Write::Trustline(link, Box::new(record.clone()))]);
        }
        store.commit(WriteBatch { writes })?;
    }
    println!("{}", (get_cpu_time()? - start_cpu_time).as_micros());
    // Closing would add a checkpoint to the measurement.
    std::process::exit(0)
}

fn create_record() -> TrustlineRecord {
    let mut state = TrustlineState::new(TrustlineId([1; 16]));
    state.parties.0.iter_mut().for_each(|party| party.profile.name = "name and address of a typical length".repeat(2));
    let peer_head = Some(SignedHead { head: state.head, signature: Signature([1; 64]) });
    TrustlineRecord { peer_head, ..TrustlineRecord::new(PublicKey([1; 32]), state) }
}

/// Also deletes a lift record. Only the core can build one to insert.
fn create_settle(secret: Secret, writes: &mut Vec<Write>) -> Operation {
    let lift_id = secret.get_lift_id();
    writes.push(Write::Lift(lift_id, None));
    let (outcome, follower_verdict) = (Outcome::Committed(secret), Verdict::Commit(secret));
    Operation::Settle(Settle { lift_id, outcome, follower_verdict, consent: Authenticator([1; 16]) })
}

fn create_invoice(index: u32, link: LinkId, archive: &dyn StorageReader) -> Operation {
    let body = DocumentBody::Invoice { amount: Amount(123_456), issue_date: None, due_date: None };
    let document = Document { number: format!("INV-{index:08}"), body };
    assert!(archive.find_document(link, &document.get_key(Side::Sequencer)).is_none());
    Operation::Document(document)
}

//! Reads this host's ledgers, and checks each log against what its clients sent and got back.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;

use anyhow::Context;
use rayon::prelude::*;
use serde::Deserialize;
use serde::de::IgnoredAny;
use sinbrook_protocol::ledger::{DocumentKind, Head, Side};
use sinbrook_protocol::{Amount, LinkId, PublicKey, Time, TrustlineId};
use sinbrook_simulator::checker::{Answer, ClientRecord, LogEnd, LogSummary, LostFirms, summarize_log};
use sinbrook_simulator::report::InvoiceOutcome;
use sinbrook_store::database::Reader;

use super::journal::{Contents, Journal};
use super::snapshot::BalanceSnapshot;
use crate::network::{Network, Node, run_blocking};

/// Exceeds the number of entries that a sequencer sends without an acknowledgement.
const MAX_TAIL_LENGTH: u64 = 1 << 16;

/// One ledger, and what is expected of each log in it.
struct Ledger {
    firm: usize,
    public_key: PublicKey,
    data_directory: PathBuf,
    ends: HashMap<TrustlineId, Expectation>,
}

struct Expectation {
    peer: usize,
    is_peer_lost: bool,
    /// The peer may not have confirmed the entries that were booked after this time.
    settled_until: Time,
    records: Vec<ClientRecord>,
    shown_heads: Vec<Head>,
}

/// Returns the summary of each local end of a trustline, and of the other end if that is at a `lost` firm.
///
/// With disconnected trustlines, lifts may still settle after `clearing_end`, while the hosts read their logs.
pub async fn summarize_logs(
    network: &Network,
    journal: &Journal,
    lost: &LostFirms,
    clearing_end: Time,
) -> anyhow::Result<Vec<LogSummary>> {
    let (_, final_heads) = BalanceSnapshot::take(network).await?;
    network.for_each_node(async |node| flush_ledger(network, node).await).await?;
    let ledgers: Vec<_> = {
        let contents = journal.get_contents();
        let mut records = list_client_records(network, &contents);
        let ledgers = network.nodes.iter().map(|node| {
            let ends = node.trustlines.iter().zip(&node.peers).filter_map(|(&index, &peer)| {
                let id = *network.trustline_ids.get(&index)?;
                let heads = [&contents.setup.shown_heads, &final_heads].map(|heads| heads.get(&(node.firm, id)));
                let expectation = Expectation {
                    peer,
                    is_peer_lost: lost.firms.contains(&(peer as u32)),
                    settled_until: match lost.is_disconnected([node.firm as u32, peer as u32]) {
                        true => Time::default(),
                        false if lost.trustlines.is_empty() => Time::MAX,
                        false => clearing_end,
                    },
                    records: records.remove(&(node.firm, index)).unwrap_or_default().into_values().collect(),
                    shown_heads: heads.into_iter().flatten().copied().collect(),
                };
                Some((id, expectation))
            });
            let data_directory = node.data_directory.clone();
            Ledger { firm: node.firm, public_key: node.public_key, data_directory, ends: ends.collect() }
        });
        ledgers.collect()
    };
    let summarize =
        |ledger: Ledger| ledger.summarize_ends().with_context(|| ledger.data_directory.display().to_string());
    let summaries =
        run_blocking(move || ledgers.into_par_iter().map(summarize).collect::<Result<Vec<_>, _>>()).await??;
    Ok(summaries.into_iter().flatten().collect())
}

/// Returns the firm and the change of its net position for each split that a local node shows to its owner.
pub async fn list_shown_splits(network: &Network) -> anyhow::Result<Vec<(usize, Amount)>> {
    #[derive(Deserialize)]
    struct Split {
        net_change: Amount,
    }
    let list_splits = async |node: &Node| {
        let splits = node.list_items::<Split>("/v1/splits").await?;
        Ok(splits.iter().map(|split| (node.firm, split.net_change)).collect::<Vec<_>>())
    };
    Ok(network.for_each_node(list_splits).await?.concat())
}

/// Makes the ledger confirm everything that the node shows, which listing any entries does.
async fn flush_ledger(network: &Network, node: &Node) -> anyhow::Result<()> {
    let mut ends = node.trustlines.iter().zip(&node.peers).collect::<Vec<_>>();
    // After a restart, a trustline with a lost peer lists no entries.
    ends.sort_by_key(|&(_, &peer)| network.hosts.is_firm_lost(peer));
    if let Some(id) = ends.iter().find_map(|(index, _)| network.trustline_ids.get(index)) {
        // A failure shows in the check, as a head that the ledger lacks.
        _ = node.api.get::<IgnoredAny>(&format!("/v1/trustlines/{id}/entries?limit=1")).await;
    }
    Ok(())
}

/// The records of one end, by kind and number.
type EndRecords<'a> = BTreeMap<(DocumentKind, &'a str), ClientRecord>;

/// Returns the records by firm and trustline. Of several with one number, a saved one counts.
fn list_client_records<'a>(network: &'a Network, contents: &Contents) -> HashMap<(usize, usize), EndRecords<'a>> {
    let mut records = HashMap::<_, BTreeMap<_, ClientRecord>>::new();
    for (index, invoice) in network.workload.invoices.iter().enumerate() {
        let Some(node) = network.find_node(network.workload.get_creditor(invoice)) else { continue };
        let outcome = match invoice.time_ms {
            None => contents.setup.unsaved_outcomes.get(&index).copied().unwrap_or(InvoiceOutcome::Saved),
            Some(_) => contents.answers.get(&index).map_or(InvoiceOutcome::Unanswered, |result| result.outcome),
        };
        let answer = match outcome {
            InvoiceOutcome::Saved => Answer::Saved,
            InvoiceOutcome::Refused => Answer::Refused,
            InvoiceOutcome::Unanswered => Answer::Unknown,
        };
        let record = ClientRecord { kind: invoice.kind, number: invoice.id.clone(), amount: invoice.amount, answer };
        let end_records = records.entry((node.firm, invoice.trustline)).or_default();
        if end_records.get(&(invoice.kind, invoice.id.as_str())).is_none_or(|earlier| earlier.answer != Answer::Saved) {
            end_records.insert((invoice.kind, invoice.id.as_str()), record);
        }
    }
    records
}

impl Ledger {
    fn summarize_ends(&self) -> anyhow::Result<Vec<LogSummary>> {
        let reader = Reader::open(&self.data_directory)?;
        let mut links = HashMap::new();
        for (link, record) in (0..).map(LinkId).zip(reader.read_trustlines()?) {
            links.insert(TrustlineId::from_keys(self.public_key, record.peer_key), (link, record));
        }
        let mut summaries = Vec::new();
        for (&trustline, Expectation { peer, is_peer_lost, settled_until, records, shown_heads }) in &self.ends {
            // A trustline that the ledger lacks has an empty log, which the checker then finds fault with.
            let (side, entries) = match links.get(&trustline) {
                None => (Side::Sequencer, Vec::new()),
                Some((link, record)) => (
                    Side::from_keys(self.public_key, record.peer_key),
                    reader.read_confirmed_entries(*link, 1, record.state.head.entry_count as usize)?,
                ),
            };
            let end = LogEnd { trustline, firm: self.firm as u32, peer: *peer as u32, side, records, shown_heads };
            let summarize = |end| summarize_log(end, entries.iter().map(|stored| &stored.entry));
            let heads = entries.iter().map(|stored| stored.get_head());
            let earlier_heads = std::iter::once(Head::from_trustline(trustline)).chain(heads).zip(&entries);
            let earlier_heads =
                earlier_heads.skip(end.count_shared_entries(entries.iter().map(|stored| &stored.entry)));
            let earlier_heads = earlier_heads.filter(|(_, next)| next.entry.booked_at > *settled_until);
            let saved_entries = &entries[..end.count_saved_entries(entries.iter().map(|stored| &stored.entry))];
            let first_unconfirmed = entries.len() as u64 + 1;
            let tail_range =
                links.get(&trustline).map(|(link, _)| (*link, first_unconfirmed..=first_unconfirmed + MAX_TAIL_LENGTH));
            summaries.push(LogSummary {
                earlier_heads: earlier_heads.map(|(head, _)| head).collect(),
                saved_head: saved_entries.last().filter(|_| side == Side::Follower).map(|stored| stored.get_head()),
                tail_heads: reader.read_entry_ranges(tail_range)?.iter().map(|stored| stored.get_head()).collect(),
                ..summarize(end)
            });
            if *is_peer_lost {
                // The records of the lost end's clients are lost too, and this end shows every other violation.
                let lost_end = LogEnd { firm: end.peer, peer: end.firm, side: side.get_opposite(), ..end };
                summaries.push(LogSummary { violations: Vec::new(), ..summarize(lost_end) });
            }
        }
        Ok(summaries)
    }
}

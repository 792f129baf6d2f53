//! Reads this host's ledgers, and checks each log against what its clients sent and got back.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;

use anyhow::Context;
use rayon::prelude::*;
use serde::Deserialize;
use serde::de::IgnoredAny;
use sinbrook_node::store::Reader;
use sinbrook_protocol::trustline::{DocumentKind, Head, Side};
use sinbrook_protocol::{Amount, LinkId, PublicKey, TrustlineId};

use super::journal::{Contents, Journal};
use super::snapshot::Snapshot;
use crate::checker::{Answer, ClientRecord, LogEnd, LogSummary, summarize_log};
use crate::network::{Network, Node, run_blocking};
use crate::report::InvoiceOutcome;

/// One ledger, and what is expected of each log in it.
struct Ledger {
    firm: usize,
    public_key: PublicKey,
    data_directory: PathBuf,
    ends: HashMap<TrustlineId, Expectation>,
}

struct Expectation {
    peer: usize,
    records: Vec<ClientRecord>,
    shown_heads: Vec<Head>,
}

/// Returns the summary of each local end of a trustline.
pub async fn summarize_logs(network: &Network, journal: &Journal) -> anyhow::Result<Vec<LogSummary>> {
    let (_, final_heads) = Snapshot::take(network).await?;
    network.for_each_node(async |node| flush_ledger(network, node).await).await?;
    let ledgers: Vec<_> = {
        let contents = journal.get_contents();
        let mut records = list_client_records(network, &contents);
        let ledgers = network.nodes.iter().map(|node| {
            let ends = node.trustlines.iter().map(|&index| {
                let (id, trustline) = (network.trustline_ids[&index], &network.workload.trustlines[index]);
                let heads = [&contents.setup.shown_heads, &final_heads].map(|heads| heads.get(&(node.firm, id)));
                let expectation = Expectation {
                    peer: trustline.firms[1 - trustline.get_end(node.firm)],
                    records: records.remove(&(node.firm, index)).unwrap_or_default().into_values().collect(),
                    shown_heads: heads.into_iter().flatten().copied().collect(),
                };
                (id, expectation)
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
    if let Some(index) = node.trustlines.first() {
        // A failure shows in the check, as a head that the ledger lacks.
        _ = node
            .api
            .get::<IgnoredAny>(&format!("/v1/trustlines/{}/entries?limit=1", network.trustline_ids[index]))
            .await;
    }
    Ok(())
}

/// Returns the records by firm, trustline and invoice number. Of several with one number, a saved one counts.
fn list_client_records<'a>(
    network: &'a Network,
    contents: &Contents,
) -> HashMap<(usize, usize), BTreeMap<&'a str, ClientRecord>> {
    let mut records = HashMap::<_, BTreeMap<_, ClientRecord>>::new();
    for (index, invoice) in network.workload.invoices.iter().enumerate() {
        let Some(node) = network.find_node(network.workload.get_creditor(invoice)) else { continue };
        let answer = match (invoice.time_ms, contents.answers.get(&index).map(|result| result.outcome)) {
            (None, _) if contents.setup.refused_indexes.contains(&index) => Answer::Refused,
            (None, _) | (_, Some(InvoiceOutcome::Saved)) => Answer::Saved,
            (_, Some(InvoiceOutcome::Refused)) => Answer::Refused,
            _ => Answer::Unknown,
        };
        let record =
            ClientRecord { kind: DocumentKind::Invoice, number: invoice.id.clone(), amount: invoice.amount, answer };
        let end_records = records.entry((node.firm, invoice.trustline)).or_default();
        if end_records.get(invoice.id.as_str()).is_none_or(|earlier| earlier.answer != Answer::Saved) {
            end_records.insert(invoice.id.as_str(), record);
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
        let summaries = self.ends.iter().map(|(&trustline, Expectation { peer, records, shown_heads })| {
            // A trustline that the ledger lacks has an empty log, which the checker then finds fault with.
            let (side, entries) = match links.get(&trustline) {
                None => (Side::Sequencer, Vec::new()),
                Some((link, record)) => (
                    Side::from_keys(self.public_key, record.peer_key),
                    reader.read_confirmed_entries(*link, 1, record.state.head.entry_count as usize)?,
                ),
            };
            let end = LogEnd { trustline, firm: self.firm as u32, peer: *peer as u32, side, records, shown_heads };
            Ok(summarize_log(end, entries.iter().map(|stored| &stored.entry)))
        });
        summaries.collect()
    }
}

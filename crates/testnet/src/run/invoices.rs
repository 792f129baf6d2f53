//! The clients: they post the backlog in batches, and each live invoice at its time.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::{bail, ensure};
use axum::http::{Method, StatusCode};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt};
use sinbrook_node::api::invoices::InvoiceRequest;
use sinbrook_node::api::{BatchResult, MAX_BATCH_ITEMS, Receipt, SaveState};
use sinbrook_protocol::Time;

use super::journal::{Journal, Record};
use super::{get_now, sleep_until};
use crate::network::exchange::Exchange;

use crate::network::{Network, Node};
use crate::progress::Progress;
use crate::report::{InvoiceOutcome, InvoiceResult};
use crate::workload::{Invoice, Workload};

const BATCH_TIMEOUT: Duration = Duration::from_secs(300);

fn build_request(network: &Network, index: usize) -> InvoiceRequest {
    let Invoice { id, trustline, amount, .. } = &network.workload.invoices[index];
    let trustline_id = network.trustline_ids[trustline];
    InvoiceRequest { trustline_id, number: id.clone(), amount: *amount, issue_date: None, due_date: None }
}

/// Returns the round of each backlog invoice: how often the issuer changed before it on its trustline.
///
/// One node keeps the order within a batch. Two nodes keep the file order only if each waits for the other's round.
fn assign_rounds(workload: &Workload) -> Vec<usize> {
    let mut latest = vec![None; workload.trustlines.len()];
    let rounds = workload.get_backlog().iter().map(|invoice| {
        let (debtor_end, round) = latest[invoice.trustline].get_or_insert((invoice.debtor_end, 0));
        *round += usize::from(*debtor_end != invoice.debtor_end);
        *debtor_end = invoice.debtor_end;
        *round
    });
    rounds.collect()
}

/// Posts this host's backlog until each invoice is saved or refused. Returns the indexes of the refused ones.
pub async fn post_backlog(
    network: &Network,
    exchange: &Exchange,
    progress: &Progress,
) -> anyhow::Result<BTreeSet<usize>> {
    let workload = &network.workload;
    let rounds = assign_rounds(workload);
    let mut indexes_by_round = vec![HashMap::<_, Vec<_>>::new(); rounds.iter().max().map_or(0, |round| round + 1)];
    let mut local_count = 0;
    for (index, invoice) in workload.get_backlog().iter().enumerate() {
        if let Some(node) = network.find_node(workload.get_creditor(invoice)) {
            indexes_by_round[rounds[index]].entry(node.firm).or_default().push(index);
            local_count += 1;
        }
    }
    let (mut refused_indexes, posted_count) = (BTreeSet::new(), std::cell::Cell::new(0));
    for (round, indexes_by_firm) in indexes_by_round.iter().enumerate() {
        let post_share = async |node: &Node| {
            let mut refused_indexes = Vec::new();
            for indexes in indexes_by_firm.get(&node.firm).into_iter().flat_map(|all| all.chunks(MAX_BATCH_ITEMS)) {
                refused_indexes.extend(post_batch(network, node, indexes).await?);
                posted_count.update(|count| count + indexes.len());
                let count = posted_count.get();
                progress.update(
                    100.0 * count as f64 / f64::from(local_count),
                    format!("{count} of {local_count} invoices"),
                );
            }
            Ok(refused_indexes)
        };
        refused_indexes.extend(network.for_each_node(post_share).await?.into_iter().flatten());
        exchange.wait_at_barrier(&format!("backlog-{round}")).await?;
    }
    Ok(refused_indexes)
}

/// Posts invoices until each is saved or refused. Returns the indexes of the refused ones.
async fn post_batch(network: &Network, node: &Node, indexes: &[usize]) -> anyhow::Result<Vec<usize>> {
    let (mut open_indexes, mut refused_indexes) = (indexes.to_vec(), Vec::new());
    let attempt = async || {
        let items: Vec<_> = open_indexes.iter().map(|&index| build_request(network, index)).collect();
        let results = node.post_batch("/v1/invoices/batch", items).await?;
        for (index, result) in std::mem::take(&mut open_indexes).into_iter().zip(results) {
            match result {
                BatchResult::Accepted(Receipt { state: SaveState::Saved, .. }) => {}
                BatchResult::Refused { error } if error.code != "outbox_full" => refused_indexes.push(index),
                _ => open_indexes.push(index),
            }
        }
        ensure!(open_indexes.is_empty(), "{} backlog invoices are still queued", open_indexes.len());
        Ok(())
    };
    node.retry_request(BATCH_TIMEOUT, attempt).await?;
    Ok(refused_indexes)
}

/// Returns the index and the creditor's node of each live invoice that this host posts.
pub fn list_live_invoices(network: &Network) -> impl Iterator<Item = (usize, &Node)> {
    let workload = &network.workload;
    let invoices = workload.invoices.iter().enumerate().skip(workload.get_backlog().len());
    invoices.filter_map(|(index, invoice)| Some((index, network.find_node(workload.get_creditor(invoice))?)))
}

/// Returns when a live `invoice` is due.
pub fn get_send_time(invoice: &Invoice, start: Time) -> Time {
    start + Duration::from_millis(invoice.time_ms.unwrap_or(0))
}

/// Posts each live invoice that `journal` has no answer for at its time, whether or not earlier ones are answered.
pub async fn post_live_invoices(network: &Network, start: Time, journal: &Journal) -> anyhow::Result<()> {
    let mut requests = FuturesUnordered::new();
    for (index, node) in list_live_invoices(network).filter(|(index, _)| !journal.has_answer(*index)) {
        let send_time = get_send_time(&network.workload.invoices[index], start);
        while get_now() < send_time {
            tokio::select! {
                () = sleep_until(send_time) => {}
                Some(result) = requests.next() => result?,
            }
        }
        requests.push(async move {
            let request = build_request(network, index);
            let outcome = node.retry_request(Duration::MAX, async || post_invoice(node, &request).await).await?;
            journal.append(Record::Answer(InvoiceResult { index, outcome, latency: get_now() - send_time }))
        });
    }
    requests.try_collect().await
}

async fn post_invoice(node: &Node, request: &InvoiceRequest) -> anyhow::Result<InvoiceOutcome> {
    match node.api.send(Method::POST, "/v1/invoices", Some(request)).await?.0 {
        StatusCode::CREATED | StatusCode::OK => Ok(InvoiceOutcome::Saved),
        StatusCode::CONFLICT | StatusCode::UNPROCESSABLE_ENTITY => Ok(InvoiceOutcome::Refused),
        status => bail!("invoice {:?} has no final answer: {status}", request.number),
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_protocol::Amount;

    use super::*;
    use crate::workload::Trustline;

    #[test]
    fn a_round_ends_when_the_issuer_changes() {
        let invoices = [(0, 0), (0, 0), (1, 1), (0, 1), (1, 1), (0, 0)].map(|(trustline, debtor_end)| Invoice {
            time_ms: None,
            id: String::new(),
            trustline,
            debtor_end,
            amount: Amount(1),
        });
        let trustlines = vec![Trustline { firms: [0, 1], limits: [Amount::ZERO; 2] }; 2];
        let workload = Workload { trustlines, invoices: invoices.into(), ..Workload::default() };
        assert_eq!(assign_rounds(&workload), [0, 0, 0, 1, 0, 2]);
    }
}

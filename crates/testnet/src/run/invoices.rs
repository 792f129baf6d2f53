//! The clients: they post the backlog in batches, and each live invoice at its time.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::{bail, ensure};
use axum::http::{HeaderValue, Method, StatusCode};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt};
use serde_json::json;
use sinbrook_client::api::{BatchResult, InvoiceRequest, MAX_BATCH_ITEMS, QueueReason, Receipt, SaveState};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::Time;
use sinbrook_simulator::report::{InvoiceOutcome, InvoiceResult, QueueTimes};
use sinbrook_simulator::workload::Invoice;

use super::journal::{Journal, Record};
use super::sleep_until;
use crate::network::exchange::Exchange;
use crate::network::{Network, Node, Share};

const BATCH_TIMEOUT: Duration = Duration::from_secs(300);

fn build_request(network: &Network, index: usize) -> InvoiceRequest {
    let Invoice { id, trustline, amount, .. } = &network.workload.invoices[index];
    let trustline_id = network.trustline_ids[trustline];
    InvoiceRequest { trustline_id, number: id.clone(), amount: *amount, issue_date: None, due_date: None }
}

fn is_debtor_lost(network: &Network, index: usize) -> bool {
    network.hosts.is_firm_lost(network.workload.get_debtor(&network.workload.invoices[index]))
}

/// Posts this host's backlog in rounds. Returns the outcome of each invoice that is not known to be saved.
pub async fn post_backlog(
    network: &Network,
    share: &Share,
    exchange: &Exchange,
) -> anyhow::Result<BTreeMap<usize, InvoiceOutcome>> {
    let workload = &network.workload;
    let mut indexes_by_round = vec![HashMap::<_, Vec<_>>::new(); share.round_count as usize];
    let mut local_count = 0;
    for (index, invoice) in workload.get_backlog().iter().enumerate() {
        if let Some(node) = network.find_node(workload.get_creditor(invoice)) {
            indexes_by_round[share.backlog_rounds[index] as usize].entry(node.firm).or_default().push(index);
            local_count += 1;
        }
    }
    let (mut unsaved_outcomes, posted_count) = (BTreeMap::new(), std::cell::Cell::new(0));
    for (round, indexes_by_firm) in indexes_by_round.iter().enumerate() {
        let post_share = async |node: &Node| {
            let mut unsaved_outcomes = Vec::new();
            for indexes in indexes_by_firm.get(&node.firm).into_iter().flat_map(|all| all.chunks(MAX_BATCH_ITEMS)) {
                unsaved_outcomes.extend(post_batch(network, node, indexes).await?);
                posted_count.update(|count| count + indexes.len());
                let count = posted_count.get();
                exchange.progress.update(
                    100.0 * count as f64 / f64::from(local_count),
                    format!("{count} of {local_count} invoices"),
                );
            }
            Ok(unsaved_outcomes)
        };
        unsaved_outcomes.extend(network.for_each_node(post_share).await?.into_iter().flatten());
        exchange.wait_at_barrier(&format!("backlog-{round}")).await?;
    }
    Ok(unsaved_outcomes)
}

/// Posts invoices until each is saved or refused, or its debtor is lost or disconnected. Returns those that are not
/// saved. A queued one is saved when its trustline connects.
async fn post_batch(network: &Network, node: &Node, indexes: &[usize]) -> anyhow::Result<Vec<(usize, InvoiceOutcome)>> {
    let (mut open_indexes, mut unsaved_outcomes) = (indexes.to_vec(), Vec::new());
    let attempt = async || {
        let abandoned_indexes = open_indexes.extract_if(.., |index| is_debtor_lost(network, *index));
        unsaved_outcomes.extend(abandoned_indexes.map(|index| (index, InvoiceOutcome::Unanswered)));
        if open_indexes.is_empty() {
            return Ok(());
        }
        let items: Vec<_> = open_indexes.iter().map(|&index| build_request(network, index)).collect();
        let results = node.post_batch("/v1/invoices/batch", items).await?;
        for (index, result) in std::mem::take(&mut open_indexes).into_iter().zip(results) {
            match result {
                BatchResult::Accepted(Receipt { state: SaveState::Saved, .. }) => {}
                BatchResult::Accepted(Receipt { reason: Some(QueueReason::PeerOffline), .. }) => {
                    unsaved_outcomes.push((index, InvoiceOutcome::Unanswered))
                }
                BatchResult::Refused { error } if error.code != "outbox_full" => {
                    unsaved_outcomes.push((index, InvoiceOutcome::Refused))
                }
                _ => open_indexes.push(index),
            }
        }
        ensure!(open_indexes.is_empty(), "{} backlog invoices are still queued", open_indexes.len());
        Ok(())
    };
    node.retry_request(BATCH_TIMEOUT, attempt).await?;
    Ok(unsaved_outcomes)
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
        while read_wall_clock() < send_time {
            tokio::select! {
                () = sleep_until(send_time) => {}
                Some(result) = requests.next() => result?,
            }
        }
        requests.push(async move {
            let attempt = async || Ok((read_wall_clock(), post_invoice(network, node, index).await?));
            let (sent_at, (outcome, header)) = node.retry_request(Duration::MAX, attempt).await?;
            let latency = read_wall_clock() - send_time;
            let queue_times =
                header.and_then(|header| QueueTimes::parse(header.to_str().ok()?, sent_at - send_time, latency));
            journal.append(Record::Answer(InvoiceResult { index, outcome, latency }, queue_times))
        });
    }
    requests.try_collect().await
}

/// Returns the final answer, with its `Server-Timing` header.
async fn post_invoice(
    network: &Network,
    node: &Node,
    index: usize,
) -> anyhow::Result<(InvoiceOutcome, Option<HeaderValue>)> {
    if is_debtor_lost(network, index) {
        return Ok((InvoiceOutcome::Unanswered, None));
    }
    let request = build_request(network, index);
    let mut response = if network.workload.invoices[index].is_payment() {
        let InvoiceRequest { trustline_id, number, amount, .. } = &request;
        let payment = json!({"kind": "payment", "trustline_id": trustline_id, "number": number, "amount": amount});
        node.api.send(Method::POST, "/v1/documents", Some(&payment)).await?
    } else {
        node.api.send(Method::POST, "/v1/invoices", Some(&request)).await?
    };
    let outcome = match response.status() {
        StatusCode::CREATED | StatusCode::OK => InvoiceOutcome::Saved,
        StatusCode::CONFLICT | StatusCode::UNPROCESSABLE_ENTITY => InvoiceOutcome::Refused,
        status => bail!("invoice {:?} has no final answer: {status}", request.number),
    };
    Ok((outcome, response.headers_mut().remove("server-timing")))
}

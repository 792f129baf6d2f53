//! Measures the hub's first reads after all its provisional amounts have become final.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::{Value, json};
use sinbrook_protocol::node::RequestId;
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_simulator::simulator::build_invoice;

use crate::Hub;
use crate::peer::{HUB_LINK, PeerHandle};

const FINALIZING_THREAD_COUNT: usize = 50;

/// `ID` stands for the last trustline.
const REQUESTS: &[&str] = &[
    "/v1/invoices",
    "/v1/invoices?status=unpaid",
    "/v1/invoices?trustline_id=ID",
    "/v1/cleared",
    "/v1/holds",
    "/v1/documents",
    "/v1/notices",
    "/v1/attention",
    "/v1/statements/counterparty?trustline_id=ID&format=csv",
    "/v1/ageing",
];

/// Issues `invoice_count` invoices on each trustline, whose sum is about the median debt. The trustlines alternate, so the
/// invoices of a page are of as many trustlines.
pub fn post_open_invoices(
    hub: &Hub,
    customers: &[TrustlineId],
    suppliers: &[PeerHandle],
    invoice_count: usize,
) -> Result<Amount> {
    let (amount, (sender, receiver)) = (Amount(1_500_000 / invoice_count.max(1) as i64), mpsc::channel());
    for number in (0..invoice_count).map(|index| format!("INV-{index:06}")) {
        for handle in suppliers {
            let (invoice, sender) = (build_invoice(&number, amount), sender.clone());
            handle.send_command(move |peer, now| {
                peer.node.submit_document(now, RequestId(0), HUB_LINK, invoice);
                sender.send(()).ok();
            });
        }
        let build_item = |id| json!({"trustline_id": id, "number": number, "amount": amount});
        hub.post_batches("/v1/invoices/batch", customers.iter().map(build_item).collect())?;
        receiver.iter().take(suppliers.len()).for_each(drop);
    }
    Ok(Amount(amount.0 * (invoice_count * suppliers.len()) as i64))
}

/// Finalizes `trustlines`, waits for 3 s, and sends the requests one after the other.
pub fn measure_cut_off(hub: &Hub, trustlines: &[TrustlineId]) -> Result<()> {
    let measure_request = |path: &str| {
        let (start, url) = (Instant::now(), path.replace("ID", &trustlines[trustlines.len() - 1].to_string()));
        std::io::copy(&mut hub.client.get_stream(&url, &[])?, &mut std::io::sink())?;
        println!("{path}: {:.0?}", start.elapsed());
        anyhow::Ok(())
    };
    // This brings all books up to date.
    measure_request("/v1/ageing")?;
    let start = Instant::now();
    let finalize = |id: &TrustlineId| hub.client.post::<Value>(&format!("/v1/trustlines/{id}/finalize"), &()).ok();
    thread::scope(|scope| {
        for chunk in trustlines.chunks(trustlines.len().div_ceil(FINALIZING_THREAD_COUNT)) {
            scope.spawn(|| chunk.iter().for_each(|id| drop(finalize(id))));
        }
    });
    println!("the set-offs are final after {:.1?}", start.elapsed());
    thread::sleep(Duration::from_secs(3));
    REQUESTS.iter().try_for_each(|path| measure_request(path))
}

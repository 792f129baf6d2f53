//! What the clients got back, and how soon.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Distribution;
use crate::workload::Workload;

/// An invoice that is not saved this long after its send time counts as a timeout.
const INVOICE_TIMEOUT: Duration = Duration::from_secs(10);

/// The last answer to an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InvoiceOutcome {
    /// Both ends have it.
    Saved,
    /// The node refused it.
    Refused,
    /// It was still queued, or the node did not answer, when the run ended.
    Unanswered,
}

/// What became of one live invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvoiceResult {
    /// The index in [`Workload::invoices`].
    pub index: usize,
    /// The last answer.
    pub outcome: InvoiceOutcome,
    /// The time from the scheduled send time to that answer, including retries.
    pub latency: Duration,
}

/// What the clients got back.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InvoiceReport {
    /// Backlog invoices that were refused.
    pub backlog_refused_count: usize,
    /// Live invoices that were saved.
    pub saved_count: usize,
    /// Live invoices that were refused.
    pub refused_count: usize,
    /// Live invoices that got no final answer within 10 s. The latencies include them.
    pub timeout_count: usize,
    /// The latency of the live invoices.
    pub latency_ms: Latencies,
}

/// Invoice latencies by the kind of trustline.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    /// All trustlines.
    pub all: Distribution,
    /// Trustlines with a hub at either end.
    pub hubs: Distribution,
    /// Trustlines without a hub.
    pub ordinary: Distribution,
    /// Trustlines with no faulted firm at either end.
    pub unfaulted: Distribution,
}

impl InvoiceReport {
    /// Summarizes the `results` of the live invoices. `faulted_firms` are firm indexes.
    pub fn new(workload: &Workload, results: &[InvoiceResult], faulted_firms: &BTreeSet<usize>) -> Self {
        let hubs = workload.find_hubs();
        let measure_latencies = |is_included: &dyn Fn([usize; 2]) -> bool| {
            let get_firms =
                |result: &InvoiceResult| workload.trustlines[workload.invoices[result.index].trustline].firms;
            let included = results.iter().filter(|result| is_included(get_firms(result)));
            included.map(|result| result.latency.as_micros() as f64 / 1000.0).collect()
        };
        let count_outcomes = |outcome| results.iter().filter(|result| result.outcome == outcome).count();
        let is_timeout =
            |result: &&InvoiceResult| result.outcome == InvoiceOutcome::Unanswered || result.latency > INVOICE_TIMEOUT;
        Self {
            backlog_refused_count: 0,
            saved_count: count_outcomes(InvoiceOutcome::Saved),
            refused_count: count_outcomes(InvoiceOutcome::Refused),
            timeout_count: results.iter().filter(is_timeout).count(),
            latency_ms: Latencies {
                all: measure_latencies(&|_| true),
                hubs: measure_latencies(&|firms| firms.iter().any(|firm| hubs.contains(firm))),
                ordinary: measure_latencies(&|firms| !firms.iter().any(|firm| hubs.contains(firm))),
                unfaulted: measure_latencies(&|firms| !firms.iter().any(|firm| faulted_firms.contains(firm))),
            },
        }
    }
}

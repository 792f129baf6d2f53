//! The part of a workload that one host keeps in memory.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;

use sinbrook_protocol::Amount;
use sinbrook_simulator::report::WorkloadSummary;
use sinbrook_simulator::workload::{Invoice, Workload, WorkloadReader};

use super::{Hosts, NetworkOptions};

/// One host's share of a workload, and the totals of the whole.
pub struct Share {
    pub hosts: Arc<Hosts>,
    /// Every firm, trustline and fault, but only the invoices that this host posts.
    pub workload: Arc<Workload>,
    /// The size of the whole workload.
    pub summary: WorkloadSummary,
    /// The round of each invoice in the backlog of `workload`. See [`Rounds`].
    pub backlog_rounds: Vec<u32>,
    /// The number of rounds in the whole backlog.
    pub round_count: u32,
    /// The balances after the whole backlog, if no invoice is refused.
    pub backlog_balances: Vec<Amount>,
    /// The latest send time of any invoice.
    pub last_send_ms: u64,
    /// A hash of the whole workload and the number of hosts.
    pub fingerprint: u64,
}

impl Share {
    /// Reads the workload in `directory` in one pass, and distributes its firms over the hosts of `options`.
    pub fn read(directory: &Path, options: &NetworkOptions) -> anyhow::Result<Self> {
        let reader = WorkloadReader::open(directory, options.relay_count)?;
        let graph = reader.get_graph();
        let (hosts, mut summary) = (Arc::new(Hosts::load(options, graph)?), WorkloadSummary::new(graph));
        let mut hasher = DefaultHasher::new();
        (graph, hosts.get_count()).hash(&mut hasher);
        let (mut rounds, mut backlog_rounds) = (Rounds::new(graph.trustlines.len()), Vec::new());
        let (mut backlog_balances, mut last_send_ms) = (vec![Amount::ZERO; graph.trustlines.len()], 0);
        let workload = reader.read_invoices(|graph, invoice| {
            let is_local = hosts.find_host(graph.get_creditor(invoice)) == hosts.index;
            invoice.hash(&mut hasher);
            if let Some(time_ms) = invoice.time_ms {
                summary.live_invoice_count += usize::from(!invoice.is_payment());
                last_send_ms = time_ms.max(last_send_ms);
            } else {
                summary.backlog_invoice_count += 1;
                backlog_balances[invoice.trustline] += invoice.get_balance_change();
                backlog_rounds.extend(is_local.then_some(rounds.assign_round(invoice)));
            }
            is_local
        })?;
        let (workload, round_count, fingerprint) = (Arc::new(workload), rounds.count, hasher.finish());
        Ok(Self { hosts, workload, summary, backlog_rounds, round_count, backlog_balances, last_send_ms, fingerprint })
    }
}

/// Gives each backlog invoice its *round*: how often the issuer changed before it on its trustline.
///
/// One node keeps the order within a batch. Two nodes keep the file order only if each waits for the other's round.
struct Rounds {
    /// The debtor's end and the round of the last invoice of each trustline.
    latest: Vec<Option<(u8, u32)>>,
    count: u32,
}

impl Rounds {
    fn new(trustline_count: usize) -> Self {
        Self { latest: vec![None; trustline_count], count: 0 }
    }

    fn assign_round(&mut self, invoice: &Invoice) -> u32 {
        let end = invoice.debtor_end as u8;
        let (latest_end, round) = self.latest[invoice.trustline].get_or_insert((end, 0));
        *round += u32::from(std::mem::replace(latest_end, end) != end);
        self.count = self.count.max(*round + 1);
        *round
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};

    use super::*;

    #[test]
    fn a_round_ends_when_the_issuer_changes() {
        let mut rounds = Rounds::new(2);
        let assigned = [(0, 0), (0, 0), (1, 1), (0, 1), (1, 1), (0, 0)]
            .map(|(trustline, debtor_end)| rounds.assign_round(&Invoice::new(None, trustline, debtor_end, Amount(1))));
        assert_eq!((assigned, rounds.count), ([0, 0, 0, 1, 0, 2], 3));
    }

    #[test]
    fn each_host_keeps_its_own_invoices_and_the_totals_of_all() {
        let directory = tempfile::tempdir().unwrap();
        let workload =
            generate_workload(&GenerateOptions { live_rate: Some(1.0), ..GenerateOptions::new(Shape::Uniform, 60, 1) })
                .unwrap();
        workload.write(directory.path()).unwrap();
        std::fs::write(directory.path().join("hosts"), "localhost\n".repeat(3)).unwrap();
        let shares = [0, 1, 2].map(|index| {
            let (hosts_file, defaults) =
                (Some(directory.path().join("hosts")), NetworkOptions::new(directory.path(), 2000));
            Share::read(directory.path(), &NetworkOptions { hosts_file, host_index: Some(index), ..defaults }).unwrap()
        });
        for share in &shares {
            assert_eq!((&share.summary, share.fingerprint), (&WorkloadSummary::new(&workload), shares[0].fingerprint));
            assert_eq!(share.backlog_balances, workload.compute_balances(workload.get_backlog()));
            assert!(share.workload.invoices.len() < workload.invoices.len() / 2);
        }
        let invoices = shares.iter().flat_map(|share| &share.workload.invoices);
        assert_eq!(workload.compute_balances(invoices), workload.compute_balances(&workload.invoices));
    }
}

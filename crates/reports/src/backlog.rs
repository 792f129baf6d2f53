//! The confirmed entries that the books lack, and which of them a page depends on.
//!
//! A cut-off or an import leaves the books behind on every trustline. A query of [`Projection::run_query`] sees such
//! books, and names the trustlines that could change its answer. It is repeated once those are booked.
//!
//! [`Projection::run_query`]: crate::Projection::run_query

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rusqlite::Connection;
use sinbrook_protocol::ledger::{DocumentBody, DocumentKind, Entry, Operation, Side, TrustlineState};
use sinbrook_protocol::{Amount, LinkId, Time};

use crate::snapshot::read_state;
use crate::{Cursor, LedgerReader, ReportError, Snapshot, Trustline};

/// The most entries that are read for one summary. Earlier ones count as able to change anything.
const MAX_READ_COUNT: u64 = 64;

/// Upper bounds of what the unbooked entries of one trustline change.
#[derive(Default)]
pub(crate) struct Backlog {
    /// No invoice that they add or date anew is booked later.
    pub last_invoice_at: Option<Time>,
    /// They may add credits, holds or adjustments, or open a paid invoice.
    pub has_other_documents: bool,
    /// They may change the table `cleared`. Making a provisional amount final does not.
    pub changes_cleared_amounts: bool,
    /// All of them, if they only make provisional amounts final. A page applies these in memory, which writes no index.
    pub finalizations: Option<Vec<Entry>>,
}

impl Backlog {
    /// Summarizes the entries of `trustline` that the books of `connection` lack.
    pub fn read(
        connection: &Connection,
        ledger: &dyn LedgerReader,
        trustline: &Trustline,
    ) -> Result<Self, ReportError> {
        let (old, new) = (&read_state(connection, trustline)?, &trustline.record.state);
        let booked_count = old.head.entry_count;
        if booked_count >= new.head.entry_count && old.head != new.head {
            return Err(ReportError::Diverged);
        }
        let skipped_count = booked_count.max(new.head.entry_count.saturating_sub(MAX_READ_COUNT));
        let sum_cleared = |state: &TrustlineState| {
            Side::ALL
                .map(|side| state.get_account(side).set_off_amount + state.get_provisional_amount(side.get_opposite()))
        };
        // A bilateral set-off of two credits changes neither sum.
        let changes_cleared_amounts = sum_cleared(old) != sum_cleared(new) || has_credit(old);
        let (mut backlog, mut last_time) = (Self { changes_cleared_amounts, ..Self::default() }, old.booked_at);
        let mut entries = Vec::new();
        let mut is_unknown = skipped_count > booked_count;
        trustline.visit_entries(ledger, skipped_count + 1..=new.head.entry_count, |stored| {
            let (time, mut has_invoice) = (stored.entry.booked_at, false);
            if stored.sequence == booked_count + 1 && old.head.chain_entry(&stored.entry).hash != stored.hash {
                return Err(ReportError::Diverged);
            }
            // An entry that lowers the time dates earlier ones anew.
            is_unknown |= time < std::mem::replace(&mut last_time, time);
            match &stored.entry.operation {
                Operation::Document(document) if document.get_kind() == DocumentKind::Invoice => has_invoice = true,
                Operation::Document(document) => backlog.has_other_documents |= document.body != DocumentBody::Finalize,
                Operation::SetOff { through_sequence } => {
                    backlog.changes_cleared_amounts |= *through_sequence > booked_count;
                }
                Operation::Upgrade { .. } => backlog.has_other_documents = true,
                _ => backlog.changes_cleared_amounts = true,
            }
            entries.extend((backlog.last_invoice_at.is_none() && !has_invoice).then(|| stored.entry.clone()));
            backlog.last_invoice_at = backlog.last_invoice_at.max((has_invoice || is_unknown).then_some(time));
            backlog.has_other_documents |= std::mem::take(&mut is_unknown);
            Ok(())
        })?;
        backlog.changes_cleared_amounts |= backlog.has_other_documents;
        let is_final = !backlog.changes_cleared_amounts && backlog.last_invoice_at.is_none() && !has_credit(new);
        Ok(Self { finalizations: is_final.then_some(entries), ..backlog })
    }

    /// Returns the highest key of a credit, hold or adjustment that the entries of `trustline` may add.
    pub fn find_document_bound(&self, trustline: &Trustline) -> Option<Cursor> {
        self.has_other_documents.then_some(Cursor(trustline.record.state.booked_at.0, i64::MAX))
    }
}

/// Returns whether an account of `state` has an unapplied credit.
pub(crate) fn has_credit(state: &TrustlineState) -> bool {
    Side::ALL.into_iter().any(|creditor| state.get_account(creditor).credit > Amount::ZERO)
}

impl Snapshot {
    /// Fails with [`ReportError::Unbooked`] if one of `links` has a backlog.
    pub(crate) fn require_links(&self, links: impl IntoIterator<Item = LinkId>) -> Result<(), ReportError> {
        let mut seen_links = BTreeSet::new();
        let is_unbooked = |link: &LinkId| self.backlogs.contains_key(link) && seen_links.insert(*link);
        let links = Vec::from_iter(links.into_iter().filter(is_unbooked));
        if links.is_empty() { Ok(()) } else { Err(ReportError::Unbooked(links)) }
    }

    /// Does the same for the links on which a page in descending order depends. `rows` has the keys of the page and of the
    /// row after it, each with its link unless the caller knows its current values. `find_bound` returns the highest key of a row that a backlog may add to the list.
    pub(crate) fn require_page(
        &self,
        rows: impl Iterator<Item = (Cursor, Option<LinkId>)>,
        limit: usize,
        find_bound: impl Fn(&Trustline, &Backlog) -> Option<Cursor>,
    ) -> Result<(), ReportError> {
        let rows = Vec::from_iter(rows);
        let last_key = rows.get(limit).map(|(key, _)| *key);
        let bounds = (self.backlogs.iter())
            .map(|(link, backlog)| (find_bound(&self.trustlines[link.get_index()], backlog), *link));
        let mut bounds = Vec::from_iter(bounds.filter(|(bound, _)| bound.is_some() && *bound >= last_key));
        // The rows of the first links may leave no room for those of the others.
        bounds.sort_by_key(|(bound, _)| Reverse(*bound));
        self.require_links(bounds.iter().map(|(_, link)| *link).chain(rows.iter().filter_map(|(_, link)| *link)))
    }
}

//! The items about single documents.

use sinbrook_protocol::Time;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, Rejection, UncoveredAnnouncement};
use sinbrook_protocol::storage::Refusal;

use super::{AttentionItem, AttentionKind, Collector, ForcedWithdrawal, compute_order};
use crate::{Cursor, LedgerReader, ReportError, Trustline};

/// The number of refusals that are read from the ledger at a time.
const REFUSAL_BATCH_SIZE: usize = 256;

impl Collector<'_> {
    /// Adds the refusals, newest first, whose document has not been saved since, until the page is full.
    pub(super) fn add_refusals(
        &mut self,
        ledger: &dyn LedgerReader,
        trustlines: &[Trustline],
        oldest_time: Time,
        limit: usize,
    ) -> Result<(), ReportError> {
        let kind = AttentionKind::RefusedDocument;
        let mut before_id = match self.cursor {
            _ if self.filter.kind.is_some_and(|other| other != kind) => return Ok(()),
            Some(Cursor(rank, _)) if rank > kind as i64 => return Ok(()),
            Some(Cursor(rank, order)) if rank == kind as i64 => Some(order.saturating_neg()),
            _ => None,
        };
        while self.rows.len() <= limit {
            let refusals = ledger.read_refusals(before_id, REFUSAL_BATCH_SIZE)?;
            for (id, refusal) in refusals.iter().filter(|(_, refusal)| refusal.refused_at >= oldest_time) {
                let Some(trustline) = trustlines.get(refusal.link.get_index()) else { continue };
                // After a conflict the log has other content under the same key, from the start.
                let is_saved = trustline.has_document(ledger, &refusal.document.get_key(trustline.side))?;
                if !is_saved || refusal.rejection == Rejection::Conflict {
                    self.add_item(-id, describe_refusal(trustline, refusal));
                }
            }
            match refusals.last() {
                Some((id, refusal)) if refusal.refused_at >= oldest_time => before_id = Some(*id),
                _ => break,
            }
        }
        Ok(())
    }

    pub(super) fn add_withdrawal(
        &mut self,
        ledger: &dyn LedgerReader,
        trustline: &Trustline,
        &ForcedWithdrawal { kind, ref number, amount, .. }: &ForcedWithdrawal,
        oldest_time: Time,
    ) -> Result<(), ReportError> {
        let key = DocumentKey { issuer: trustline.side, kind, number: number.clone() };
        let Some(record) = trustline.find_document(ledger, &key)? else { return Ok(()) };
        let saved_amount = record.document.get_amount();
        if record.booked_at >= oldest_time && (amount.is_none() || amount == saved_amount) {
            let message = format!(
                "The {} {number} for {}, which you withdrew, is saved. Unless you have issued it again, that firm had \
                 received it already, and only a further document reverses it.",
                get_kind_name(kind),
                trustline.get_peer_label()
            );
            let item = AttentionItem::new(AttentionKind::WithdrawnDocumentSaved, trustline, saved_amount, message);
            let order = -compute_order(record.booked_at, number.as_bytes());
            self.add_item(order, AttentionItem { number: Some(key.number), ..item.with_since(record.booked_at) });
        }
        Ok(())
    }

    pub(super) fn add_uncovered_announcements(
        &mut self,
        ledger: &dyn LedgerReader,
        trustline: &Trustline,
        oldest_time: Time,
    ) -> Result<(), ReportError> {
        let first_order = i64::from(trustline.link.0) << 32;
        let announcements = trustline.record.uncovered_announcements.iter().zip(first_order..);
        for (UncoveredAnnouncement { key, amount, found_at }, order) in announcements {
            let (number, name) = (key.number.clone(), trustline.get_peer_label());
            let payment_key =
                DocumentKey { issuer: key.issuer.get_opposite(), kind: DocumentKind::Payment, ..key.clone() };
            if *found_at >= oldest_time && trustline.find_document(ledger, &payment_key)?.is_none() {
                let message = format!(
                    "{amount} of the payment {number} {} {name} was announced for invoices that are paid or set off, so \
                     the upgrade ends that part of the announcement. If the money was sent, the payee must record it \
                     as an unannounced payment.",
                    if key.issuer == trustline.side { "to" } else { "from" }
                );
                let item = AttentionItem::new(AttentionKind::UncoveredAnnouncement, trustline, Some(*amount), message);
                self.add_item(order, AttentionItem { number: Some(number), ..item.with_since(*found_at) });
            }
        }
        Ok(())
    }
}

fn get_kind_name(kind: DocumentKind) -> &'static str {
    match kind {
        DocumentKind::Invoice => "invoice",
        DocumentKind::CreditNote => "credit note",
        DocumentKind::Payment => "payment",
        DocumentKind::Hold => "hold",
        _ => "document",
    }
}

fn describe_refusal(trustline: &Trustline, refusal: &Refusal) -> AttentionItem {
    let kind = get_kind_name(refusal.document.get_kind());
    let (number, name, cause) = (&refusal.document.number, trustline.get_peer_label(), &refusal.rejection);
    let message = format!("The queued {kind} {number} for {name} was not saved: {cause}.");
    let item = AttentionItem::new(AttentionKind::RefusedDocument, trustline, refusal.document.get_amount(), message);
    AttentionItem { number: Some(number.clone()), ..item.with_since(refusal.refused_at) }
}

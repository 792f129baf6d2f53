//! A submitted document, and its results.

use serde::{Deserialize, Serialize};

use crate::{Document, DocumentBody, DocumentKind, HoldReason, Rejection};

/// A document, with what its issuer leaves to the log that it joins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// The document. The fields that `options` name are provisional until it is sent.
    pub document: Document,
    /// What is decided when it is sent.
    pub options: SubmitOptions,
}

/// What a replica decides when it sends a document, after all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmitOptions {
    /// A hold covers all that it can of its invoices.
    pub has_default_amount: bool,
    /// A dispute covers the peer's invoices, unless only the issuer's own match.
    pub has_default_direction: bool,
    /// If the document makes its issuer owe more than its `accepted_limit`, an entry that raises that limit precedes it.
    pub raises_limit: bool,
}

impl From<Document> for Submission {
    fn from(document: Document) -> Self {
        Self { document, options: SubmitOptions::default() }
    }
}

impl Submission {
    /// Returns whether this asks for the `earlier` document with the same identity. A repeat gets the defaults and the
    /// kind of entry that the original got, whatever has happened since.
    pub fn is_repeat_of(&self, earlier: &Document) -> bool {
        let (document, options) = (&self.document, self.options);
        if let Some(is_repeat) = document.is_same_import(earlier) {
            return is_repeat;
        }
        let has_amount = options.has_default_amount || document.get_amount() == earlier.get_amount();
        let has_invoices = document.list_invoice_identities() == earlier.list_invoice_identities();
        match (&document.body, &earlier.body) {
            (DocumentBody::Hold { reason, .. }, DocumentBody::Hold { reason: earlier_reason, .. }) => {
                let is_any_dispute = options.has_default_direction && *earlier_reason != HoldReason::Payment;
                has_amount && has_invoices && (reason == earlier_reason || is_any_dispute)
            }
            _ if document.get_kind() == DocumentKind::Payment => {
                has_amount
                    && (has_invoices || document.get_named_invoices().is_empty())
                    && document.get_announcement().is_none_or(|number| Some(number) == earlier.get_announcement())
                    && document.get_date().is_none_or(|date| Some(date) == earlier.get_date())
            }
            (DocumentBody::CreditNote { .. }, DocumentBody::CreditNote { .. }) => {
                has_amount && has_invoices && document.get_date() == earlier.get_date()
            }
            // An opening has the number of its invitation, and the profile that the node had at the time.
            _ => document.get_kind() == DocumentKind::Open || document.body == earlier.body,
        }
    }
}

/// The driver's identifier for a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// The result of an accepted document.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DocumentState {
    /// Both ends have written it durably.
    Saved,
    /// The same document was saved by an earlier request.
    AlreadySaved,
    /// It waits in the durable outbox.
    Queued,
}

/// Why a document is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The trustline refuses it. The cause is never `Duplicate` or `Blocked`.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Too many documents of this trustline, or of all together, are not saved yet.
    #[error("the outbox is full ({0} documents of this trustline are queued)")]
    OutboxFull(usize),
    /// The result depends on entries that an old disk may lack.
    #[error("a queued document has this number with other content, and the trustline has not caught up with the peer")]
    CatchingUp,
    /// The defaults depend on invoices that an old disk may lack.
    #[error(
        "an invoice is unknown, and the trustline has not compared its log with the peer's since this node started"
    )]
    Stale,
}

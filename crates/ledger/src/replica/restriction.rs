//! What a pending document keeps other entries from doing.

use crate::{Document, DocumentBody, DocumentKind, Setting, Side};

/// What a pending document restricts. The outbox indexes it, so that no check scans the invoices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Restriction {
    Hold,
    TermsChange,
    /// An invoice, a credit note or a payment that has been blocked.
    BlockedBooking,
    /// An [attestation](super::statements) that has been blocked.
    BlockedAttestation,
}

impl Restriction {
    pub const ALL: [Self; 4] = [Self::Hold, Self::TermsChange, Self::BlockedBooking, Self::BlockedAttestation];

    pub fn applies_to(self, document: &Document, is_blocked: bool) -> bool {
        match self {
            Self::Hold => {
                document.get_restricted_debtor(Side::Sequencer).is_some()
                    || matches!(document.body, DocumentBody::Finalize | DocumentBody::ConfirmDate { .. })
                    || document.get_settings().iter().any(restricts_set_offs)
            }
            Self::TermsChange => {
                document.body == DocumentBody::Close
                    || document.get_settings().iter().any(|setting| !setting.is_open_or_profile())
            }
            Self::BlockedBooking => is_blocked && is_booking(document),
            Self::BlockedAttestation => is_blocked && is_attestation(document),
        }
    }
}

fn restricts_set_offs(setting: &Setting) -> bool {
    use Setting::{AfterDueDate, Corrections, DelayHours, PaymentRun, SetOffEnabled};
    matches!(
        setting,
        SetOffEnabled(false) | AfterDueDate(true) | DelayHours(1..) | Corrections(false) | PaymentRun(false)
    )
}

pub(super) fn is_attestation(document: &Document) -> bool {
    matches!(
        document.body,
        DocumentBody::Statement(_) | DocumentBody::Source { .. } | DocumentBody::PostedThrough { .. }
    )
}

/// Returns whether `document` changes the balance, and so may be blocked by reservations.
pub(super) fn is_booking(document: &Document) -> bool {
    matches!(document.get_kind(), DocumentKind::Invoice | DocumentKind::CreditNote | DocumentKind::Payment)
}

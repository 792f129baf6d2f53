//! Why an operation of the service fails.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::Rejection;
use sinbrook_protocol::node::{SubmitError, TrustlineView};
use sinbrook_reconciliation::payments::PaymentError;
use sinbrook_store::config::ConfigError;
use sinbrook_store::database::StoreError;
use utoipa::ToSchema;

/// The class of a [`ServiceError`]. `docs/api.md` describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants are the codes of docs/api.md")]
pub enum ErrorCode {
    CatchingUp,
    Conflict,
    HoldEnded,
    Internal,
    Invalid,
    NeedsConfirmation,
    NotFound,
    NotOpen,
    OutboxFull,
    OverLimit,
    OverOwnLimit,
    Overloaded,
    PossibleDuplicate,
    UnknownTrustline,
}

impl ErrorCode {
    /// Returns the stable identifier that clients see.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::CatchingUp => "catching_up",
            Self::Conflict => "conflict",
            Self::HoldEnded => "hold_ended",
            Self::Internal => "internal",
            Self::Invalid => "invalid",
            Self::NeedsConfirmation => "needs_confirmation",
            Self::NotFound => "not_found",
            Self::NotOpen => "not_open",
            Self::OutboxFull => "outbox_full",
            Self::OverLimit => "over_limit",
            Self::OverOwnLimit => "over_own_limit",
            Self::Overloaded => "overloaded",
            Self::PossibleDuplicate => "possible_duplicate",
            Self::UnknownTrustline => "unknown_trustline",
        }
    }
}

/// A failed operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ServiceError {
    /// Its class.
    pub code: ErrorCode,
    /// The cause, for people.
    pub message: String,
}

impl ServiceError {
    /// Returns an error of any class.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }

    /// A field is missing or out of range.
    pub fn invalid(message: impl ToString) -> Self {
        Self::new(ErrorCode::Invalid, message)
    }

    /// The node failed. The cause also goes to its log.
    pub fn internal(message: impl ToString) -> Self {
        let error = Self::new(ErrorCode::Internal, message);
        tracing::error!("a request failed: {error}");
        error
    }
}

impl From<SubmitError> for ServiceError {
    fn from(error: SubmitError) -> Self {
        let code = match &error {
            SubmitError::Rejected(Rejection::Conflict) => ErrorCode::Conflict,
            SubmitError::Rejected(Rejection::OverLimit { .. }) => ErrorCode::OverLimit,
            SubmitError::Rejected(Rejection::NotOpen) => ErrorCode::NotOpen,
            SubmitError::Rejected(_) => ErrorCode::Invalid,
            SubmitError::OutboxFull(_) => ErrorCode::OutboxFull,
            SubmitError::CatchingUp | SubmitError::Stale => ErrorCode::CatchingUp,
        };
        Self::new(code, error)
    }
}

impl From<PaymentError> for ServiceError {
    fn from(error: PaymentError) -> Self {
        let code = match error {
            PaymentError::Invalid(_) => ErrorCode::Invalid,
            PaymentError::NeedsConfirmation(_) => ErrorCode::NeedsConfirmation,
            PaymentError::PossibleDuplicate(..) => ErrorCode::PossibleDuplicate,
            PaymentError::UnknownTransfer(_) => ErrorCode::NotFound,
            PaymentError::Resolved(_) => ErrorCode::Conflict,
            PaymentError::CatchingUp => ErrorCode::CatchingUp,
            PaymentError::Report(_) => return Self::internal(error),
        };
        Self::new(code, error)
    }
}

impl From<StoreError> for ServiceError {
    fn from(error: StoreError) -> Self {
        Self::internal(error)
    }
}

impl From<ConfigError> for ServiceError {
    fn from(error: ConfigError) -> Self {
        match error {
            ConfigError::Unavailable(_) => Self::new(ErrorCode::Overloaded, error),
            error => Self::internal(error),
        }
    }
}

/// The firms that have closed their side of a trustline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants name the firms")]
pub enum ClosedBy {
    ThisFirm,
    OtherFirm,
    BothFirms,
}

impl ClosedBy {
    /// Returns `None` if neither firm has closed the trustline of `view`.
    pub fn from_view(view: &TrustlineView<'_>) -> Option<Self> {
        let peer = &view.record.state.parties[view.side.get_opposite()];
        match (view.is_side_closed(), peer.has_opened() && !peer.is_open) {
            (true, true) => Some(Self::BothFirms),
            (true, false) => Some(Self::ThisFirm),
            (false, is_peer_closed) => is_peer_closed.then_some(Self::OtherFirm),
        }
    }
}

/// Returns the error for a refusal on `trustline`. One that is over a limit says who must raise which. With
/// `has_raised_limit`, the request has raised this firm's `accepted_limit` by an entry that may be unconfirmed.
pub fn explain_refusal(trustline: &TrustlineView<'_>, error: SubmitError, has_raised_limit: bool) -> ServiceError {
    if let (SubmitError::Rejected(Rejection::NotOpen), Some(closed_by)) = (&error, ClosedBy::from_view(trustline)) {
        let mut error = ServiceError::from(error);
        error.message += match closed_by {
            ClosedBy::ThisFirm => ": this firm has closed it",
            ClosedBy::OtherFirm => ": the other firm has closed it",
            ClosedBy::BothFirms => ": both firms have closed it",
        };
        return error;
    }
    let SubmitError::Rejected(Rejection::OverLimit { debtor, exposure, .. }) = error else { return error.into() };
    let mut error = ServiceError::from(error);
    let parties = &trustline.record.state.parties;
    let get_name = |side| if side == trustline.side { "this firm" } else { trustline.get_peer_name() };
    let creditor = debtor.get_opposite();
    let limits = [
        (debtor, "accepted_limit", parties[debtor].terms.accepted_limit),
        (creditor, "granted_limit", parties[creditor].terms.granted_limit),
    ];
    let is_raised = |side| has_raised_limit && side == debtor && side == trustline.side;
    let low_limits: Vec<_> =
        limits.into_iter().filter(|&(side, _, limit)| limit < exposure && !is_raised(side)).collect();
    for (side, field, limit) in &low_limits {
        error.message += &format!("; {} must raise its {field} from {limit} to {exposure}", get_name(*side));
    }
    if debtor == trustline.side && matches!(low_limits[..], [(side, ..)] if side == debtor) {
        error.code = ErrorCode::OverOwnLimit;
    }
    error
}

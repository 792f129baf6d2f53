//! Why an operation of the service fails.

use std::collections::BTreeMap;

use heck::ToSnakeCase;
use sinbrook_client::api::{ClosedBy, ErrorDetail};
use sinbrook_engine::invitation::InvitationError;
use sinbrook_formats::import::ImportError;
use sinbrook_protocol::ledger::Rejection;
use sinbrook_protocol::node::{SubmitError, TrustlineView};
use sinbrook_reconciliation::payments::PaymentError;
use sinbrook_reports::ReportError;
use sinbrook_store::config::ConfigError;
use sinbrook_store::database::StoreError;

/// The class of a [`ServiceError`]. `docs/api.md` describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants are the codes of docs/api.md")]
pub enum ErrorCode {
    AlreadySent,
    BadRequest,
    CatchingUp,
    Conflict,
    CursorExpired,
    Forbidden,
    HoldEnded,
    Internal,
    Invalid,
    InvitationRefused,
    NeedsAttestation,
    NeedsConfirmation,
    NotFinal,
    NotFound,
    NotOpen,
    OutboxFull,
    OverLimit,
    OverOwnLimit,
    Overloaded,
    PossibleDuplicate,
    ReadOnly,
    TooLarge,
    TooManyAttempts,
    Unauthorized,
    UnconfirmedLayout,
    UnconfirmedSide,
    UnexportedSetOffs,
    UnknownTrustline,
    Unreachable,
}

impl ErrorCode {
    /// Returns the stable identifier that clients see.
    pub fn get_name(self) -> String {
        format!("{self:?}").to_snake_case()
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
    /// The values that the message names, for programs.
    pub parameters: BTreeMap<String, String>,
}

impl ServiceError {
    /// Returns an error of any class.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), parameters: BTreeMap::new() }
    }

    /// Adds the parameter `name`.
    pub fn with_parameter(mut self, name: &str, value: impl ToString) -> Self {
        self.parameters.insert(name.into(), value.to_string());
        self
    }

    /// The request names nothing.
    pub fn not_found(message: impl ToString) -> Self {
        Self::new(ErrorCode::NotFound, message)
    }

    /// The request cannot be parsed.
    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(ErrorCode::BadRequest, message)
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

impl From<ServiceError> for ErrorDetail {
    fn from(ServiceError { code, message, parameters }: ServiceError) -> Self {
        Self { code: code.get_name(), message, parameters }
    }
}

impl From<ImportError> for ServiceError {
    fn from(error: ImportError) -> Self {
        let code = match error {
            ImportError::TooLarge => ErrorCode::TooLarge,
            ImportError::UnconfirmedLayout(_) => ErrorCode::UnconfirmedLayout,
            ImportError::UnconfirmedSide(_) => ErrorCode::UnconfirmedSide,
            ImportError::MissingAttestation(..) => ErrorCode::NeedsAttestation,
            ImportError::Concerns(..) => ErrorCode::NeedsConfirmation,
            ImportError::Ledger(_) => return Self::internal(error),
            _ => ErrorCode::Invalid,
        };
        Self::new(code, error)
    }
}

impl From<ReportError> for ServiceError {
    fn from(error: ReportError) -> Self {
        let code = match error {
            ReportError::Invalid(_) | ReportError::Overflow => ErrorCode::BadRequest,
            ReportError::NotFinal(_) | ReportError::LateEntries { .. } => ErrorCode::NotFinal,
            ReportError::UnexportedSetOffs { .. } => ErrorCode::UnexportedSetOffs,
            ReportError::UnknownTrustline(_) | ReportError::UnknownDocument(_) => ErrorCode::NotFound,
            ReportError::CursorExpired => ErrorCode::CursorExpired,
            ReportError::NotSigned(_) | ReportError::Stale { .. } | ReportError::Recovering => ErrorCode::CatchingUp,
            _ => return Self::internal(error),
        };
        Self::new(code, error)
    }
}

impl From<InvitationError> for ServiceError {
    fn from(error: InvitationError) -> Self {
        match error {
            InvitationError::Refused(_) => Self::new(ErrorCode::InvitationRefused, error),
            InvitationError::Unreachable(_) => Self::new(ErrorCode::Unreachable, error),
            InvitationError::Opening(cause) => cause.into(),
            InvitationError::LocalSettings(cause) => cause.into(),
        }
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

/// Returns `None` if neither firm has closed the trustline of `view`.
pub(crate) fn find_closing_firms(view: &TrustlineView<'_>) -> Option<ClosedBy> {
    let peer = &view.record.state.parties[view.side.get_opposite()];
    match (view.is_side_closed(), peer.has_opened() && !peer.is_open) {
        (true, true) => Some(ClosedBy::BothFirms),
        (true, false) => Some(ClosedBy::ThisFirm),
        (false, is_peer_closed) => is_peer_closed.then_some(ClosedBy::OtherFirm),
    }
}

/// Returns the error for a refusal on `trustline`. One that is over a limit says who must raise which. With
/// `has_raised_limit`, the request has raised this firm's `accepted_limit` by an entry that may be unconfirmed.
pub(crate) fn explain_refusal(
    trustline: &TrustlineView<'_>,
    error: SubmitError,
    has_raised_limit: bool,
) -> ServiceError {
    if let (SubmitError::Rejected(Rejection::NotOpen), Some(closed_by)) = (&error, find_closing_firms(trustline)) {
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

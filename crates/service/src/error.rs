//! Why an operation of the service fails.

use std::collections::BTreeMap;

use heck::ToSnakeCase;
use sinbrook_client::api::{ClosedBy, ErrorDetail};
use sinbrook_engine::invitation::InvitationError;
use sinbrook_formats::import::{ImportError, RowError};
use sinbrook_protocol::ledger::{Document, DocumentKind, Rejection};
use sinbrook_protocol::node::{SubmitError, TrustlineView};
use sinbrook_protocol::{LinkId, Node};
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
    Implausible,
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

impl From<ServiceError> for RowError {
    fn from(ServiceError { code, message, parameters }: ServiceError) -> Self {
        Self { code: code.get_name(), message, parameters }
    }
}

impl From<ImportError> for ServiceError {
    fn from(error: ImportError) -> Self {
        let with_code = |code| Self::new(code, &error);
        match &error {
            ImportError::TooLarge => with_code(ErrorCode::TooLarge),
            ImportError::UnconfirmedLayout(columns) => {
                with_code(ErrorCode::UnconfirmedLayout).with_parameter("columns", columns)
            }
            ImportError::UnconfirmedSide(cause) => with_code(ErrorCode::UnconfirmedSide).with_parameter("cause", cause),
            ImportError::MissingAttestation(day, export) => with_code(ErrorCode::NeedsAttestation)
                .with_parameter("posted_through", day)
                .with_parameter("set_offs_through", export),
            ImportError::Concerns(concern, _) => {
                with_code(ErrorCode::NeedsConfirmation).with_parameter("concern", concern)
            }
            ImportError::Ledger(_) => Self::internal(error),
            _ => with_code(ErrorCode::Invalid),
        }
    }
}

impl From<ReportError> for ServiceError {
    fn from(error: ReportError) -> Self {
        let with_option = |code, option| Self::new(code, &error).with_parameter("option", option);
        match &error {
            ReportError::NotFinal(date) => {
                with_option(ErrorCode::NotFinal, "allow_provisional").with_parameter("date", date)
            }
            ReportError::LateEntries { peer_name, cause } => with_option(ErrorCode::NotFinal, "allow_provisional")
                .with_parameter("peer_name", peer_name)
                .with_parameter("cause", cause),
            ReportError::UnexportedSetOffs { peer_name, date } => with_option(ErrorCode::UnexportedSetOffs, "earlier")
                .with_parameter("peer_name", peer_name)
                .with_parameter("date", date),
            ReportError::Stale { peer_name, .. } => {
                with_option(ErrorCode::CatchingUp, "allow_stale").with_parameter("peer_name", peer_name)
            }
            ReportError::Recovering => with_option(ErrorCode::CatchingUp, "allow_stale"),
            ReportError::NotSigned(_) => with_option(ErrorCode::CatchingUp, "evidence"),
            ReportError::Invalid(_) | ReportError::Overflow => Self::bad_request(error),
            ReportError::UnknownTrustline(_) | ReportError::UnknownDocument(_) => Self::not_found(error),
            ReportError::CursorExpired => Self::new(ErrorCode::CursorExpired, error),
            _ => Self::internal(error),
        }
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
            PaymentError::OverOwnLimit { limit, debt, .. } => {
                let error = Self::new(ErrorCode::OverOwnLimit, error.to_string());
                return error
                    .with_parameter("debt", debt)
                    .with_parameter("limit", limit)
                    .with_parameter("own_field", "accepted_limit");
            }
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

/// Returns the error for the refusal of `document` on `link`. One that is over a limit says who must raise which. With
/// `has_raised_limit`, the request has raised this firm's `accepted_limit` by an entry that may be unconfirmed.
pub(crate) fn explain_refusal(
    node: &Node,
    link: LinkId,
    document: &Document,
    cause: SubmitError,
    has_raised_limit: bool,
) -> ServiceError {
    let (trustline, mut error) = (node.get_trustline(link), ServiceError::from(cause.clone()));
    match cause {
        SubmitError::Rejected(Rejection::NotOpen) => {
            error.message += match find_closing_firms(&trustline) {
                Some(ClosedBy::ThisFirm) => ": this firm has closed it",
                Some(ClosedBy::OtherFirm) => ": the other firm has closed it",
                Some(ClosedBy::BothFirms) => ": both firms have closed it",
                None => "",
            };
        }
        SubmitError::Rejected(Rejection::Conflict) => {
            let saved = node.find_own_document(link, document).map(|record| record.document);
            let other = saved.as_ref().or_else(|| Some(node.find_pending_match(link, document)?.document));
            let number = &other.unwrap_or(document).number;
            let amount = other.and_then(Document::get_amount).filter(|_| document.get_kind() != DocumentKind::Hold);
            error.message +=
                &format!(": {number:?}{}", amount.map(|amount| format!(" of {amount}")).unwrap_or_default());
            error = error.with_parameter("number", number);
        }
        SubmitError::Rejected(Rejection::OverLimit { debtor, limit, exposure }) => {
            let (parties, creditor) = (&trustline.record.state.parties, debtor.get_opposite());
            error = error
                .with_parameter("debt", exposure)
                .with_parameter("limit", limit)
                .with_parameter("peer_name", trustline.get_peer_name());
            for (side, field, limit) in [
                (debtor, "accepted_limit", parties[debtor].terms.accepted_limit),
                (creditor, "granted_limit", parties[creditor].terms.granted_limit),
            ] {
                let is_own = side == trustline.side;
                if limit < exposure && !(has_raised_limit && is_own && side == debtor) {
                    let (name, parameter) =
                        if is_own { ("this firm", "own_field") } else { (trustline.get_peer_name(), "peer_field") };
                    error.message += &format!("; {name} must raise its {field} from {limit} to {exposure}");
                    error = error.with_parameter(parameter, field);
                }
            }
            if debtor == trustline.side
                && error.parameters.contains_key("own_field")
                && !error.parameters.contains_key("peer_field")
            {
                error.code = ErrorCode::OverOwnLimit;
            }
        }
        _ => {}
    }
    error
}

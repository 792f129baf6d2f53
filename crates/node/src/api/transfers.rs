//! The routes of bank statements and open transfers, and the step from a typed payment to its document.

mod closed_invoices;
mod imported;
mod review;

use std::collections::{BTreeMap, BTreeSet};

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::Response;
pub(super) use imported::check_credit_notes;
use review::PlanReporter;
pub(super) use review::{TransferWatch, request_review, review_after_request, watch_announcements, watch_import_holds};
pub(crate) use review::{follow_transfers, require_first_reviews};
use serde::{Deserialize, Serialize};
use sinbrook_books::import::bank::{is_presumed_invoices_note, parse_statement};
use sinbrook_books::import::{Firm, FormatOptions, MAX_FILE_BYTES, Plan, RowOutcome, Submission};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::Document;
use sinbrook_protocol::node::DocumentState;
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use tokio::sync::OwnedMutexGuard;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::imports::{PreviewQuery, Report, build_plan, confirm_layouts, parse_body, run_import};
use super::{ApiError, AppState, ErrorBody, Json, Page, PageQuery, Path, Query, Receipt, SaveState, Search};
use crate::transfers::{
    BankReport, PaymentError, PaymentRequest, Planner, Resolution, Transfer, TransferStore, TransferStoreError,
    TypedPayment, import_statement, plan_payments, resolve_transfer,
};

/// A bank transfer that needs a decision.
#[derive(Serialize, ToSchema)]
struct OpenTransfer {
    id: String,
    #[schema(value_type = String)]
    trustline_id: TrustlineId,
    peer_name: String,
    #[schema(value_type = String, format = Date)]
    value_date: jiff::civil::Date,
    /// What the payer sent, before charges, less what is recorded of it. It is negative for a debit.
    #[schema(value_type = String)]
    amount: Amount,
    /// The currency of `amount`, if that is not this firm's.
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<String>,
    /// The other party's name in the statement.
    counterparty: String,
    /// That party is the peer.
    is_from_peer: bool,
    /// The text that came with it.
    reference: String,
    /// A number for its payment.
    number: String,
    /// The invoices that it may pay, which a credit holds up to its amount.
    invoices: Vec<String>,
    /// Those of them that its text names. The others are a guess, which its payment should not name.
    named_invoices: Vec<String>,
    /// The resolutions that apply to it. A credit can also be recorded, by a payment that has its id as `transfer`.
    resolutions: Vec<Resolution>,
    /// Why it is not booked.
    message: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct TransferFilter {
    /// Only this trustline.
    #[param(value_type = Option<String>)]
    trustline_id: Option<TrustlineId>,
    /// A part of the id, the other party's name, the text or an invoice number.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    search: Search,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AccountQuery {
    /// The IBAN or number of the bank account, if the file does not name it.
    account: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ResolutionRequest {
    resolution: Resolution,
}

/// Documents that the transfers need, and the lock that keeps other plans out until the engine has them.
pub(super) struct PlannedDocuments {
    documents: Vec<(LinkId, Document)>,
    _guard: OwnedMutexGuard<()>,
}

impl PlannedDocuments {
    pub fn is_empty(&self) -> bool {
        self.documents.is_empty()
    }

    /// Removes and returns those that must precede the typed payments.
    pub fn take_leading_documents(&mut self) -> Vec<(LinkId, Document)> {
        self.documents.extract_if(.., |(_, document)| is_presumed_invoices_note(document)).collect()
    }

    /// Releases the lock, so it must be called in the engine's turn that submits the documents.
    pub fn into_submissions(self) -> impl Iterator<Item = Result<(LinkId, Document), ApiError>> {
        self.documents.into_iter().map(Ok)
    }
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    let router = OpenApiRouter::new().routes(routes!(post_bank_statement)).layer(DefaultBodyLimit::max(MAX_FILE_BYTES));
    router.routes(routes!(list_transfers)).routes(routes!(post_resolution))
}

/// Import a bank statement in camt.052, camt.053, camt.054 or CSV format
///
/// It confirms each credit whose payer has a trustline and whose text names an announcement or invoices, with its value
/// date, and lists the doubtful ones in `/v1/transfers`. A repeat is harmless, and statements may overlap.
#[utoipa::path(post, path = "/v1/bank-statements", tag = "documents", params(PreviewQuery, FormatOptions, AccountQuery),
    request_body(content = String, content_type = "application/octet-stream"), responses(
    (status = 200, body = BankReport),
    (status = 422, description = "The file is malformed or ambiguous, or has an `unconfirmed_layout`", body = ErrorBody)))]
async fn post_bank_statement(
    State(state): State<AppState>,
    Query(preview): Query<PreviewQuery>,
    Query(format): Query<FormatOptions>,
    Query(AccountQuery { account }): Query<AccountQuery>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, ApiError> {
    let mut statement = parse_body(&state, body, format, |bytes, format| Ok(parse_statement(bytes, format)?)).await?;
    statement.set_default_account(&account.unwrap_or_default());
    confirm_layouts(&state, &preview, vec![&statement.column_layout]).await?;
    let plan_import = wrap_plan(&state, preview.dry_run, |planner| import_statement(planner, statement));
    run_import(&state, preview, plan_import).await
}

/// List the bank transfers that need a decision, newest first
#[utoipa::path(get, path = "/v1/transfers", tag = "documents", params(TransferFilter, PageQuery),
    responses((status = 200, body = Page<OpenTransfer>)))]
async fn list_transfers(
    State(state): State<AppState>,
    Query(filter): Query<TransferFilter>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<OpenTransfer>>, ApiError> {
    let (offset, limit) = (page.parse_cursor()?.unwrap_or(0), page.get_limit()?);
    let mut transfers =
        read_store(&state, move |store| store.list_open(filter.trustline_id, &filter.search, offset, limit + 1))
            .await?;
    let next_cursor = (transfers.len() > limit).then(|| (offset as usize + limit).to_string());
    transfers.truncate(limit);
    let describe_all = |node: &Node| transfers.into_iter().map(|transfer| describe_transfer(node, transfer)).collect();
    Ok(Json(Page { items: state.engine.look_up(describe_all).await, next_cursor }))
}

fn describe_transfer(node: &Node, transfer: Transfer) -> OpenTransfer {
    let transaction = transfer.get_transaction().clone();
    let resolutions = [
        transfer.duplicate_of.as_ref().map(|_| Resolution::Duplicate),
        ((transfer.reversal.is_some() && !transfer.may_be_recorded()) || transfer.is_unpaired_refund())
            .then_some(Resolution::Returned),
        Some(Resolution::Dismiss),
    ];
    let peer_name =
        node.find_link(transfer.trustline_id).map(|link| node.get_trustline(link).get_peer_name().to_owned());
    OpenTransfer {
        trustline_id: transfer.trustline_id,
        peer_name: peer_name.unwrap_or_default(),
        value_date: transaction.value_date,
        amount: if transfer.is_foreign { transaction.amount } else { transfer.get_open_amount() },
        currency: transaction.currency.filter(|_| transfer.is_foreign),
        counterparty: transaction.counterparty,
        is_from_peer: transfer.is_from_peer,
        reference: transaction.reference,
        number: transfer.format_number(),
        invoices: transfer.list_invoices().cloned().collect(),
        named_invoices: transfer.invoices,
        resolutions: resolutions.into_iter().flatten().collect(),
        id: transfer.id,
        message: transfer.message,
    }
}

/// Resolve an open transfer without a payment
#[utoipa::path(post, path = "/v1/transfers/{id}/resolution", tag = "documents", params(("id" = String, Path)),
    request_body = ResolutionRequest, responses(
    (status = "2XX", description = "It is `queued` while a release or an invoice waits for the peer", body = Receipt),
    (status = 409, description = "The transfer is resolved already", body = ErrorBody)))]
async fn post_resolution(
    State(state): State<AppState>,
    Path(id): Path<String>,
    Json(request): Json<ResolutionRequest>,
) -> Result<Receipt, ApiError> {
    let (result, planned) =
        run_plan(&state, None, false, move |planner| Ok(resolve_transfer(planner, &id, request.resolution))).await?;
    let receipts = state.submit_documents(|_| planned.into_submissions().collect()).await;
    let message = match result? {
        Amount::ZERO => "The transfer is resolved.".into(),
        open_amount => format!("{open_amount} of the transfer exceeds that money, and stays open."),
    };
    let mut receipts = receipts.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter();
    Ok(receipts
        .find(|receipt| receipt.state == SaveState::Queued)
        .unwrap_or(Receipt { message: Some(message), ..DocumentState::Saved.into() }))
}

/// Returns the document of each of `requests`, and the holds and releases that must follow them.
pub(super) async fn plan_typed_payments(
    state: &AppState,
    requests: Vec<PaymentRequest>,
    is_preview: bool,
) -> Result<(Vec<Result<TypedPayment, ApiError>>, PlannedDocuments), ApiError> {
    let ids: Vec<_> = requests.iter().map(|request| request.trustline_id).collect();
    let find_links = |node: &Node| ids.into_iter().filter_map(|id| node.find_link(id)).collect();
    // A named transfer may be that of another trustline.
    let names_transfer = requests.iter().any(|request| request.transfer.is_some());
    let links = if names_transfer { None } else { Some(state.engine.look_up(find_links).await) };
    run_plan(state, links, is_preview, move |planner| {
        Ok(plan_payments(planner, &requests)?.into_iter().map(|result| Ok(result?)).collect())
    })
    .await
}

/// Returns the number of open transfers of each trustline that has any.
pub(super) async fn count_open_transfers(state: &AppState) -> BTreeMap<TrustlineId, u32> {
    // An error is logged, and must not hide the other attention items.
    read_store(state, TransferStore::count_open).await.into_iter().flatten().collect()
}

/// Returns what is held for open credits that the store lacks, for each trustline that has any.
pub(super) async fn list_lost_amounts(state: &AppState) -> BTreeMap<TrustlineId, Amount> {
    read_store(state, TransferStore::list_lost_amounts).await.into_iter().flatten().collect()
}

async fn read_store<T: Default + Send + 'static>(
    state: &AppState,
    query: impl FnOnce(&TransferStore) -> Result<T, TransferStoreError> + Send + 'static,
) -> Result<T, ApiError> {
    if !TransferStore::has_file(&state.data_directory) {
        return Ok(T::default());
    }
    let data_directory = state.data_directory.clone();
    state.limits.run_blocking(move || query(&TransferStore::open(&data_directory)?)).await?.map_err(ApiError::internal)
}

/// Returns a function that runs `plan` in one transaction of the store, and commits that unless it `is_preview`.
fn wrap_plan<T, F: FnOnce(&mut Planner) -> Result<T, ReportError>>(
    state: &AppState,
    is_preview: bool,
    plan: F,
) -> impl FnOnce(&Firm) -> Result<Plan<T>, ReportError> + use<T, F> {
    let (data_directory, reporter) = (state.data_directory.clone(), PlanReporter::new(state));
    let was_recovered = state.links.recovery_end.is_some();
    move |firm| {
        let store = TransferStore::open(&data_directory)?;
        let mut planner = Planner::new(firm, &store, was_recovered);
        let report = plan(&mut planner)?;
        let Planner { submissions, trustlines, affected_trustlines, unassigned_credits, .. } = planner;
        if !is_preview {
            store.commit()?;
            unassigned_credits.into_iter().for_each(|credits| reporter.report_unassigned_credits(credits));
            reporter.report_plan(trustlines, affected_trustlines);
        }
        Ok(Plan { report, submissions })
    }
}

async fn run_plan<T: Send + 'static>(
    state: &AppState,
    links: Option<BTreeSet<LinkId>>,
    is_preview: bool,
    plan: impl FnOnce(&mut Planner) -> Result<T, ReportError> + Send + 'static,
) -> Result<(T, PlannedDocuments), ApiError> {
    let (Plan { report, submissions }, guard) = build_plan(state, links, wrap_plan(state, is_preview, plan)).await?;
    let documents = submissions.into_iter().filter_map(|Submission { link, document }| Some((link, document.ok()?)));
    Ok((report, PlannedDocuments { documents: documents.collect(), _guard: guard }))
}

impl Report for BankReport {
    fn iter_outcomes(&mut self) -> impl Iterator<Item = &mut RowOutcome> {
        self.items.iter_mut().map(|item| &mut item.outcome)
    }
}

impl From<PaymentError> for ApiError {
    fn from(error: PaymentError) -> Self {
        match error {
            PaymentError::Invalid(_) => Self::invalid(error),
            PaymentError::PossibleDuplicate(_) => Self::new(StatusCode::CONFLICT, "possible_duplicate", error),
            PaymentError::NeedsConfirmation(_) => Self::new(StatusCode::CONFLICT, "needs_confirmation", error),
            PaymentError::UnknownTransfer(_) => Self::not_found(error),
            PaymentError::Resolved(_) | PaymentError::Conflict => Self::new(StatusCode::CONFLICT, "conflict", error),
            PaymentError::CatchingUp => Self::catching_up(error),
            PaymentError::Report(error) => error.into(),
            PaymentError::Store(error) => Self::internal(error),
        }
    }
}

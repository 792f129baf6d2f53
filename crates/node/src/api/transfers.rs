//! The routes of bank statements and open transfers, and the step from a typed payment to its document.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use sinbrook_books::import::bank::parse_statement;
use sinbrook_books::import::{Firm, FormatOptions, MAX_FILE_BYTES, Plan, RowOutcome, Submission};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::{Document, DocumentKind};
use sinbrook_protocol::node::DocumentState;
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use tokio::sync::OwnedMutexGuard;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::imports::{PreviewQuery, Report, build_plan, confirm_layouts, parse_body, run_import};
use super::{ApiError, AppState, ErrorBody, Json, Page, PageQuery, Path, Query, Receipt, SaveState, Search};
use crate::transfers::{
    BankReport, PaymentError, PaymentRequest, Planner, Resolution, Transfer, TransferState, TransferStore,
    TransferStoreError, TypedPayment, import_statement, plan_payments, resolve_transfer, review_trustline,
};

/// The shortest time between two comparisons of the unfinished transfers with the ledger.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// A bank transfer that needs a decision.
#[derive(Serialize, ToSchema)]
struct OpenTransfer {
    id: String,
    #[schema(value_type = String)]
    trustline_id: TrustlineId,
    peer_name: String,
    #[schema(value_type = String, format = Date)]
    value_date: jiff::civil::Date,
    /// What the payer sent, before charges. It is negative for a debit.
    #[schema(value_type = String)]
    amount: Amount,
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
        transfer.reversal.as_ref().map(|_| Resolution::Returned),
        Some(Resolution::Dismiss),
    ];
    let peer_name =
        node.find_link(transfer.trustline_id).map(|link| node.get_trustline(link).get_peer_name().to_owned());
    OpenTransfer {
        trustline_id: transfer.trustline_id,
        peer_name: peer_name.unwrap_or_default(),
        value_date: transaction.value_date,
        amount: transfer.amount,
        counterparty: transaction.counterparty,
        is_from_peer: transfer.is_from_peer,
        reference: transaction.reference,
        number: transfer.format_number(),
        invoices: transfer.list_invoices().cloned().collect(),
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
    result?;
    let receipts = state.submit_documents(|_| planned.into_submissions().collect()).await;
    let mut receipts = receipts.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter();
    Ok(receipts
        .find(|receipt| receipt.state == SaveState::Queued)
        .unwrap_or(Receipt { message: Some("The transfer is resolved.".into()), ..DocumentState::Saved.into() }))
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

/// Returns the number of transfers in `transfer_state` of each trustline that has any.
pub(super) async fn count_transfers(state: &AppState, transfer_state: TransferState) -> BTreeMap<TrustlineId, u32> {
    // An error is logged, and must not hide the other attention items.
    read_store(state, move |store| store.count_unfinished(transfer_state)).await.into_iter().flatten().collect()
}

/// Opens an issued transfer again if a crash, a refusal or a withdrawal has lost its document, and holds again what a
/// credit note has ended of an open transfer's hold. It sleeps while neither can happen.
pub(crate) async fn follow_transfers(state: AppState) {
    let (mut document_commits, mut held_amounts) = (state.engine.watch_document_commits(), BTreeSet::new());
    loop {
        let (issued, open) =
            (count_transfers(&state, TransferState::Issued).await, count_transfers(&state, TransferState::Open).await);
        let (has_issued, has_open) = (!issued.is_empty(), !open.is_empty());
        let inspect_links = |node: &Node| {
            let find_link = |id| node.find_link(id).filter(|link| node.get_trustline(*link).has_caught_up);
            let has_no_queued_payment = |link: &LinkId| {
                node.get_pending_documents(*link).all(|document| document.get_kind() != DocumentKind::Payment)
            };
            let read_held_amount = |link| {
                let view = node.get_trustline(link);
                (link, view.record.state.get_held_amount(view.side.get_opposite()))
            };
            let links: BTreeSet<_> = issued.into_keys().filter_map(find_link).filter(has_no_queued_payment).collect();
            (links, open.into_keys().filter_map(find_link).map(read_held_amount).collect::<BTreeSet<_>>())
        };
        let (mut links, current_amounts) = state.engine.look_up(inspect_links).await;
        links.extend(current_amounts.difference(&held_amounts).map(|(link, _)| *link));
        held_amounts = current_amounts;
        let (has_links, scope) = (!links.is_empty(), Some(links.clone()));
        let review_all = |planner: &mut Planner| links.into_iter().try_for_each(|link| review_trustline(planner, link));
        if has_links && let Ok(((), planned)) = run_plan(&state, scope, false, review_all).await {
            state.submit_documents(|_| planned.into_submissions().collect()).await;
        }
        tokio::select! {
            () = std::future::ready(()), if has_issued => {}
            _ = document_commits.changed(), if has_open => {}
            () = state.transfer_commits.notified() => {}
        }
        tokio::time::sleep(REVIEW_INTERVAL).await;
    }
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
    let (data_directory, commits) = (state.data_directory.clone(), state.transfer_commits.clone());
    move |firm| {
        let store = TransferStore::open(&data_directory)?;
        let mut planner = Planner { firm, store: &store, submissions: Vec::new() };
        let (report, submissions) = (plan(&mut planner)?, planner.submissions);
        if !is_preview {
            store.commit()?;
            commits.notify_one();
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

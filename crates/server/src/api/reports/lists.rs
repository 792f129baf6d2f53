//! The routes that return a page.

use axum::extract::State;
use serde::Serialize;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::{Node, Signer, TrustlineId};
use sinbrook_reports::adjustments::{self, ListedAdjustment};
use sinbrook_reports::attention::{self, AttentionFilter, AttentionItem, NodeStatus};
use sinbrook_reports::cleared::{self, ClearedPage, ClearedQuery};
use sinbrook_reports::history::{self, HistoryEvent};
use sinbrook_reports::lists::{
    self, CreditFilter, Filter, HoldFilter, InvoiceFilter, ListedCredit, ListedHold, ListedInvoice,
};
use sinbrook_reports::notices::{self, ListedNotice, NoticeFilter};
use sinbrook_reports::{Cursor, LedgerReader, LinkStatus, Period, ReportError, Snapshot, Trustline};
use sinbrook_service::recovery::may_lack_trustlines;
use sinbrook_store::database::Reader;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::read_link_statuses;
use crate::api::{ApiError, AppState, Json, Page, PageQuery, Path, Query};

/// A page that says whether it may be incomplete.
#[derive(Serialize, ToSchema)]
pub(super) struct CheckedPage<T> {
    #[serde(flatten)]
    pub page: T,
    /// The number of covered trustlines that have not compared their log with the peer's since this node started.
    /// After a restore from an old backup they may lack entries.
    stale_trustline_count: usize,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_invoices))
        .routes(routes!(list_credits))
        .routes(routes!(list_adjustments))
        .routes(routes!(list_history))
        .routes(routes!(list_notices))
        .routes(routes!(list_holds))
        .routes(routes!(list_cleared))
        .routes(routes!(list_attention))
}

/// Runs `list` with the cursor and the limit of `page`. The page covers `trustline_id`, or all trustlines.
pub(super) async fn read_page<T: Send + 'static>(
    state: AppState,
    page: PageQuery,
    trustline_id: Option<TrustlineId>,
    list: impl Fn(&Snapshot, &dyn LedgerReader, Option<Cursor>, usize) -> Result<T, ReportError> + Send + 'static,
) -> Result<Json<CheckedPage<T>>, ApiError> {
    let (cursor, limit) = (page.parse_cursor()?, page.get_limit()?);
    let local_settings = state.local_settings.get();
    let count_stale_trustlines = move |node: &Node| {
        let views = node.iter_links().map(|link| node.get_trustline(link));
        let covered = views.filter(|view| !view.has_caught_up && trustline_id.is_none_or(|id| id == view.id));
        covered
            .filter(|view| !local_settings.write_offs.contains_key(&view.id))
            .map(|view| {
                LinkStatus::from_view(view, node.find_link(view.id).is_some_and(|link| node.is_log_current(link)))
            })
            .filter(|status| status.is_stale)
            .count()
            .max((trustline_id.is_none() && node.iter_links().next().is_none() && may_lack_trustlines(node)).into())
    };
    let (books, stale_trustline_count) =
        (state.books.clone(), state.engine.read_uncommitted(count_stale_trustlines).await);
    let query = move |ledger: &Reader| {
        let page = books.run_query(ledger, |snapshot| list(snapshot, ledger, cursor, limit))?;
        Ok(Json(CheckedPage { page, stale_trustline_count }))
    };
    state.read_ledger(query).await
}

/// List saved invoices with their remainders, newest first
#[utoipa::path(get, path = "/v1/invoices", tag = "books", params(Filter, InvoiceFilter, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedInvoice>>)))]
async fn list_invoices(
    State(state): State<AppState>,
    Query(filter): Query<Filter>,
    Query(invoice_filter): Query<InvoiceFilter>,
    Query(page): Query<PageQuery>,
) -> Result<Json<CheckedPage<Page<ListedInvoice>>>, ApiError> {
    read_page(state, page, filter.trustline_id, move |snapshot, _, cursor, limit| {
        lists::list_invoices(snapshot, &filter, &invoice_filter, cursor, limit)
    })
    .await
}

/// List saved credit notes and payments, newest first
#[utoipa::path(get, path = "/v1/documents", tag = "books", params(Filter, CreditFilter, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedCredit>>)))]
async fn list_credits(
    State(state): State<AppState>,
    Query(filter): Query<Filter>,
    Query(credit_filter): Query<CreditFilter>,
    Query(page): Query<PageQuery>,
) -> Result<Json<CheckedPage<Page<ListedCredit>>>, ApiError> {
    read_page(state, page, filter.trustline_id, move |snapshot, _, cursor, limit| {
        lists::list_credits(snapshot, &filter, &credit_filter, cursor, limit)
    })
    .await
}

/// List what statements of open amounts have changed of invoices and credits, newest first
#[utoipa::path(get, path = "/v1/adjustments", tag = "books", params(Filter, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedAdjustment>>)))]
async fn list_adjustments(
    State(state): State<AppState>,
    Query(filter): Query<Filter>,
    Query(page): Query<PageQuery>,
) -> Result<Json<CheckedPage<Page<ListedAdjustment>>>, ApiError> {
    read_page(state, page, filter.trustline_id, move |snapshot, _, cursor, limit| {
        adjustments::list_adjustments(snapshot, &filter, cursor, limit)
    })
    .await
}

/// List what happened to an invoice, credit note or payment, oldest first
#[utoipa::path(get, path = "/v1/trustlines/{id}/documents/{sequence}/history", tag = "books",
    params(("id" = String, Path), ("sequence" = u64, Path, description = "The document's `sequence`"), PageQuery),
    responses((status = 200, body = CheckedPage<Page<HistoryEvent>>)))]
async fn list_history(
    State(state): State<AppState>,
    Path((id, sequence)): Path<(TrustlineId, u64)>,
    Query(page): Query<PageQuery>,
) -> Result<Json<CheckedPage<Page<HistoryEvent>>>, ApiError> {
    read_page(state, page, Some(id), move |snapshot, _, cursor, limit| {
        history::list_history(snapshot, id, sequence, cursor, limit)
    })
    .await
}

/// List the set-off notices, newest first
///
/// There is one for each trustline and UTC day with set-offs. `/v1/statements/notices` has their invoices.
#[utoipa::path(get, path = "/v1/notices", tag = "books", params(NoticeFilter, Period, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedNotice>>)))]
async fn list_notices(
    State(state): State<AppState>,
    Query(filter): Query<NoticeFilter>,
    Query(period): Query<Period>,
    Query(page): Query<PageQuery>,
) -> Result<Json<CheckedPage<Page<ListedNotice>>>, ApiError> {
    period.validate()?;
    read_page(state, page, filter.trustline_id, move |snapshot, _, cursor, limit| {
        notices::list_notices(snapshot, &filter, period, read_wall_clock(), cursor, limit)
    })
    .await
}

/// List open disputes and announced payments, newest first
#[utoipa::path(get, path = "/v1/holds", tag = "books", params(Filter, HoldFilter, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedHold>>)))]
async fn list_holds(
    State(state): State<AppState>,
    Query(filter): Query<Filter>,
    Query(hold_filter): Query<HoldFilter>,
    Query(page): Query<PageQuery>,
) -> Result<Json<CheckedPage<Page<ListedHold>>>, ApiError> {
    read_page(state, page, filter.trustline_id, move |snapshot, _, cursor, limit| {
        lists::list_holds(snapshot, &filter, &hold_filter, cursor, limit)
    })
    .await
}

/// List the debt that set-offs cleared over time
#[utoipa::path(get, path = "/v1/cleared", tag = "books", params(ClearedQuery, Period, PageQuery),
    responses((status = 200, body = CheckedPage<ClearedPage>)))]
async fn list_cleared(
    State(state): State<AppState>,
    Query(query): Query<ClearedQuery>,
    Query(period): Query<Period>,
    Query(page): Query<PageQuery>,
) -> Result<Json<CheckedPage<ClearedPage>>, ApiError> {
    period.validate()?;
    let currency = state.config.currency.clone();
    read_page(state, page, None, move |snapshot, _, cursor, limit| {
        cleared::list_cleared(snapshot, &currency, query.interval, period, cursor, limit)
    })
    .await
}

/// List what needs attention, most urgent first
#[utoipa::path(get, path = "/v1/attention", tag = "books", params(AttentionFilter, PageQuery),
    responses((status = 200, body = Page<AttentionItem>)))]
async fn list_attention(
    State(state): State<AppState>,
    Query(filter): Query<AttentionFilter>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<AttentionItem>>, ApiError> {
    read_attention(&state, filter, page.parse_cursor()?, page.get_limit()?).await.map(Json)
}

/// Returns up to `limit` attention items that pass `filter` and follow `cursor`.
pub async fn read_attention(
    state: &AppState,
    filter: AttentionFilter,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<AttentionItem>, ApiError> {
    let (own_key, statuses) = (state.identity.get_public_key(), read_link_statuses(state).await);
    let is_restored = state.engine.read_uncommitted(sinbrook_protocol::Node::is_restored).await;
    let (local_settings, duplicate_detected_at) =
        (state.local_settings.get(), *state.endpoint.duplicate_detected_at.borrow());
    let query = move |ledger: &Reader| {
        let node = NodeStatus {
            now: read_wall_clock(),
            is_restored,
            duplicate_detected_at,
            withdrawals: &local_settings.forced_withdrawals,
        };
        let mut trustlines = Trustline::from_records(own_key, ledger.read_trustlines()?);
        Trustline::set_account_codes(&mut trustlines, &local_settings.account_codes);
        Ok(attention::list_attention(ledger, &trustlines, &statuses, node, &filter, cursor, limit)?)
    };
    state.read_ledger(query).await
}

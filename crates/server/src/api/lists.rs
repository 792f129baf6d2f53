//! The routes that return a page of the books.

use axum::extract::State;
use sinbrook_client::api::ErrorBody;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::TrustlineId;
use sinbrook_reports::QueryScope::{All, OnDemand};
use sinbrook_reports::adjustments::{self, ListedAdjustment};
use sinbrook_reports::ageing::{self, AgeingPage};
use sinbrook_reports::attention::{AttentionFilter, AttentionItem};
use sinbrook_reports::cleared::{self, ClearedPage, ClearedQuery};
use sinbrook_reports::exports::ExportSummary;
use sinbrook_reports::history::{self, HistoryEvent};
use sinbrook_reports::lists::{
    self, CreditFilter, Filter, HoldFilter, InvoiceFilter, ListedCredit, ListedHold, ListedInvoice,
};
use sinbrook_reports::notices::{self, ListedNotice, NoticeFilter};
use sinbrook_reports::{Page, Period};
use sinbrook_service::{CheckedPage, FeedPage, PageQuery, ServiceError, SortKey};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{AppState, Json, JsonResult, Path, Query, ServiceState};

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_invoices))
        .routes(routes!(list_ageing))
        .routes(routes!(list_credits))
        .routes(routes!(list_adjustments))
        .routes(routes!(list_history))
        .routes(routes!(list_notices))
        .routes(routes!(list_holds))
        .routes(routes!(list_cleared))
        .routes(routes!(list_attention))
        .routes(routes!(list_changes))
        .routes(routes!(list_set_off_exports))
}

/// List saved invoices with their remainders, newest first
#[utoipa::path(get, path = "/v1/invoices", tag = "books", params(Filter, InvoiceFilter, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedInvoice>>)))]
async fn list_invoices(
    State(service): ServiceState,
    Query(filter): Query<Filter>,
    Query(invoice_filter): Query<InvoiceFilter>,
    Query(page): Query<PageQuery>,
) -> JsonResult<CheckedPage<Page<ListedInvoice>>> {
    let items = service.read_report_page(page, (filter.trustline_id, OnDemand), move |snapshot, _, cursor, limit| {
        lists::list_invoices(snapshot, &filter, &invoice_filter, cursor, limit)
    });
    Ok(Json(items.await?))
}

/// List each firm's open invoices by age, net of set-offs
///
/// `search` selects firms. The totals cover all pages.
#[utoipa::path(get, path = "/v1/ageing", tag = "books", params(Filter, PageQuery),
    responses((status = 200, body = CheckedPage<AgeingPage>)))]
async fn list_ageing(
    State(service): ServiceState,
    Query(filter): Query<Filter>,
    Query(page): Query<PageQuery>,
) -> JsonResult<CheckedPage<AgeingPage>> {
    let currency = service.get_config().currency.clone();
    let items = service.read_report_page(page, (filter.trustline_id, All), move |snapshot, _, cursor, limit| {
        ageing::list_ageing(snapshot, &filter, (&currency, read_wall_clock().get_date()), cursor, limit)
    });
    Ok(Json(items.await?))
}

/// List saved credit notes and payments, newest first
#[utoipa::path(get, path = "/v1/documents", tag = "books", params(Filter, CreditFilter, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedCredit>>)))]
async fn list_credits(
    State(service): ServiceState,
    Query(filter): Query<Filter>,
    Query(credit_filter): Query<CreditFilter>,
    Query(page): Query<PageQuery>,
) -> JsonResult<CheckedPage<Page<ListedCredit>>> {
    let items = service.read_report_page(page, (filter.trustline_id, OnDemand), move |snapshot, _, cursor, limit| {
        lists::list_credits(snapshot, &filter, &credit_filter, cursor, limit)
    });
    Ok(Json(items.await?))
}

/// List what statements of open amounts have changed of invoices and credits, newest first
#[utoipa::path(get, path = "/v1/adjustments", tag = "books", params(Filter, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedAdjustment>>)))]
async fn list_adjustments(
    State(service): ServiceState,
    Query(filter): Query<Filter>,
    Query(page): Query<PageQuery>,
) -> JsonResult<CheckedPage<Page<ListedAdjustment>>> {
    let items = service.read_report_page(page, (filter.trustline_id, OnDemand), move |snapshot, _, cursor, limit| {
        adjustments::list_adjustments(snapshot, &filter, cursor, limit)
    });
    Ok(Json(items.await?))
}

/// List what happened to an invoice, credit note or payment, oldest first
#[utoipa::path(get, path = "/v1/trustlines/{id}/documents/{sequence}/history", tag = "books",
    params(("id" = String, Path), ("sequence" = u64, Path, description = "The document's `sequence`"), PageQuery),
    responses((status = 200, body = CheckedPage<Page<HistoryEvent>>)))]
async fn list_history(
    State(service): ServiceState,
    Path((id, sequence)): Path<(TrustlineId, u64)>,
    Query(page): Query<PageQuery>,
) -> JsonResult<CheckedPage<Page<HistoryEvent>>> {
    let items = service.read_report_page(page, (Some(id), All), move |snapshot, _, cursor, limit| {
        history::list_history(snapshot, id, sequence, cursor, limit)
    });
    Ok(Json(items.await?))
}

/// List the set-off notices, newest first
///
/// There is one for each trustline and UTC day with set-offs. `/v1/statements/notices` has their invoices.
#[utoipa::path(get, path = "/v1/notices", tag = "books", params(NoticeFilter, Period, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedNotice>>)))]
async fn list_notices(
    State(service): ServiceState,
    Query(filter): Query<NoticeFilter>,
    Query(period): Query<Period>,
    Query(page): Query<PageQuery>,
) -> JsonResult<CheckedPage<Page<ListedNotice>>> {
    period.validate().map_err(ServiceError::from)?;
    let items = service.read_report_page(page, (filter.trustline_id, OnDemand), move |snapshot, _, cursor, limit| {
        notices::list_notices(snapshot, &filter, period, read_wall_clock(), cursor, limit)
    });
    Ok(Json(items.await?))
}

/// List open disputes and announced payments, newest first
#[utoipa::path(get, path = "/v1/holds", tag = "books", params(Filter, HoldFilter, PageQuery),
    responses((status = 200, body = CheckedPage<Page<ListedHold>>)))]
async fn list_holds(
    State(service): ServiceState,
    Query(filter): Query<Filter>,
    Query(hold_filter): Query<HoldFilter>,
    Query(page): Query<PageQuery>,
) -> JsonResult<CheckedPage<Page<ListedHold>>> {
    let items = service.read_report_page(page, (filter.trustline_id, OnDemand), move |snapshot, _, cursor, limit| {
        lists::list_holds(snapshot, &filter, &hold_filter, cursor, limit)
    });
    Ok(Json(items.await?))
}

/// List the debt that set-offs cleared over time
#[utoipa::path(get, path = "/v1/cleared", tag = "books", params(ClearedQuery, Period, PageQuery),
    responses((status = 200, body = CheckedPage<ClearedPage>)))]
async fn list_cleared(
    State(service): ServiceState,
    Query(query): Query<ClearedQuery>,
    Query(period): Query<Period>,
    Query(page): Query<PageQuery>,
) -> JsonResult<CheckedPage<ClearedPage>> {
    period.validate().map_err(ServiceError::from)?;
    let currency = service.get_config().currency.clone();
    let items = service.read_report_page(page, (None, OnDemand), move |snapshot, _, cursor, limit| {
        cleared::list_cleared(snapshot, &currency, query.interval, period, cursor, limit)
    });
    Ok(Json(items.await?))
}

/// List what needs attention, most urgent first
#[utoipa::path(get, path = "/v1/attention", tag = "books", params(AttentionFilter, PageQuery),
    responses((status = 200, body = Page<AttentionItem>)))]
async fn list_attention(
    State(service): ServiceState,
    Query(filter): Query<AttentionFilter>,
    Query(page): Query<PageQuery>,
) -> JsonResult<Page<AttentionItem>> {
    Ok(Json(service.list_attention(filter, page.parse_cursor()?, page.get_limit()?).await?))
}

/// Read the change feed
///
/// It has every entry that both ends have saved, once, and in log order within each trustline. `limit` applies to the
/// entries and to the late refusals separately. The cursor is never null, and survives restarts. After `cursor_expired`,
/// read from the start, and skip each `trustline_id` and `sequence` that you have seen.
#[utoipa::path(get, path = "/v1/changes", tag = "books", params(PageQuery), responses(
    (status = 200, body = FeedPage),
    (status = 410, description = "`cursor_expired`: a rebuild changed the entries before the cursor", body = ErrorBody)))]
async fn list_changes(State(service): ServiceState, Query(page): Query<PageQuery>) -> JsonResult<FeedPage> {
    Ok(Json(service.list_changes(page).await?))
}

/// List the recorded accounting exports, newest first
#[utoipa::path(get, path = "/v1/set-off-exports", tag = "books", params(PageQuery),
    responses((status = 200, body = Page<ExportSummary>)))]
async fn list_set_off_exports(
    State(service): ServiceState,
    Query(page): Query<PageQuery>,
) -> JsonResult<Page<ExportSummary>> {
    let get_key = |summary: &ExportSummary| {
        SortKey(-i64::from(summary.number), (!summary.exported_at.as_microsecond()).to_be_bytes().into())
    };
    Ok(Json(page.select_page(service.read_set_off_exports().await?.list_summaries(), get_key, |summary| summary)?))
}

//! The routes of payment runs and of bank details.

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use sinbrook_client::api::{Batch, BatchResult, ErrorBody};
use sinbrook_protocol::TrustlineId;
use sinbrook_protocol::ledger::BankDetails;
use sinbrook_reports::Page;
use sinbrook_reports::payment_file::PaymentFormat;
use sinbrook_service::PageQuery;
use sinbrook_service::bank_details::{BankApprovalRequest, OwnBankDetails, SupplierAccount, SupplierFilter};
use sinbrook_service::payment_runs::{PaymentRun, RunCancellation, RunPreview, RunRequest, RunResult, RunSummary};
use sinbrook_store::local_settings::Role;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Access;
use super::batch::{UnparsedBatch, build_results, parse_items};
use super::downloads::build_file_headers;
use super::{ApiError, AppState, Json, JsonResult, Path, Query, ServiceState};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct DueQuery {
    /// The last due date. An invoice without one is due on its issue date.
    due_by: jiff::civil::Date,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ApprovalQuery {
    /// The `revision` that the owner has seen. If the supplier has stated an account since, the answer is 409.
    revision: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct FileQuery {
    /// The default is `xml`, which is ISO 20022 pain.001.001.09.
    #[serde(default)]
    #[param(inline)]
    format: PaymentFormat,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_due_bills))
        .routes(routes!(list_payment_runs, create_payment_run))
        .routes(routes!(get_payment_run))
        .routes(routes!(get_payment_file))
        .routes(routes!(cancel_payment_run))
        .routes(routes!(get_bank_details, put_bank_details))
        .routes(routes!(list_supplier_accounts))
        .routes(routes!(approve_supplier_account))
        .routes(routes!(approve_supplier_accounts))
}

/// Preview a payment run: the due bills by supplier, net of set-offs
#[utoipa::path(get, path = "/v1/due-bills", tag = "payments", params(DueQuery),
    responses((status = 200, body = RunPreview)))]
async fn list_due_bills(
    State(service): ServiceState,
    access: Access,
    Query(query): Query<DueQuery>,
) -> JsonResult<RunPreview> {
    Ok(Json(service.preview_payment_run(query.due_by, access.caller.role > Role::ReadOnly).await?))
}

/// Make a payment run
///
/// It makes the provisional amounts on the due bills final, announces the payments, and stores those that are saved as a
/// file. A bill that an earlier run pays is left out, so after an error, list the runs and repeat the request.
#[utoipa::path(post, path = "/v1/payment-runs", tag = "payments", request_body = RunRequest, responses(
    (status = 200, body = RunResult),
    (status = 409, description = "The run with this `request_id` is incomplete", body = ErrorBody),
    (status = 503, description = "The node was restored, and that is not confirmed", body = ErrorBody)))]
async fn create_payment_run(State(service): ServiceState, Json(request): Json<RunRequest>) -> JsonResult<RunResult> {
    Ok(Json(service.create_payment_run(request).await?))
}

/// List the payment runs, newest first
#[utoipa::path(get, path = "/v1/payment-runs", tag = "payments", params(PageQuery),
    responses((status = 200, body = Page<RunSummary>)))]
async fn list_payment_runs(
    State(service): ServiceState,
    Query(page): Query<PageQuery>,
) -> JsonResult<Page<RunSummary>> {
    Ok(Json(service.list_payment_runs(page).await?))
}

/// Get a payment run with the state of each payment
#[utoipa::path(get, path = "/v1/payment-runs/{id}", tag = "payments", params(("id" = String, Path)),
    responses((status = 200, body = PaymentRun)))]
async fn get_payment_run(State(service): ServiceState, Path(id): Path<String>) -> JsonResult<PaymentRun> {
    Ok(Json(service.get_payment_run(&id).await?))
}

/// Get the file of a payment run for the bank
///
/// It is the same each time. Send it only once.
#[utoipa::path(get, path = "/v1/payment-runs/{id}/file", tag = "payments", params(("id" = String, Path), FileQuery),
    responses(
    (status = 200, content((String = "text/xml"), (String = "text/csv"))),
    (status = 409, description = "The run is incomplete, has a cancelled payment, or is outdated before its first download", body = ErrorBody)))]
async fn get_payment_file(
    State(service): ServiceState,
    access: Access,
    Path(id): Path<String>,
    Query(query): Query<FileQuery>,
) -> Result<Response, ApiError> {
    let (name, content) = service.write_payment_file(&id, query.format, access.caller.role > Role::ReadOnly).await?;
    Ok((build_file_headers(&name), content).into_response())
}

/// Cancel a payment run, or some of its payments, that the bank has not executed
#[utoipa::path(post, path = "/v1/payment-runs/{id}/cancel", tag = "payments", params(("id" = String, Path)),
    request_body = RunCancellation, responses(
    (status = 200, body = PaymentRun),
    (status = 409, description = "A supplier has received one of the payments", body = ErrorBody)))]
async fn cancel_payment_run(
    State(service): ServiceState,
    Path(id): Path<String>,
    Json(request): Json<RunCancellation>,
) -> JsonResult<PaymentRun> {
    Ok(Json(service.cancel_payment_run(&id, request).await?))
}

/// Get this firm's bank account
#[utoipa::path(get, path = "/v1/bank-details", tag = "payments", responses((status = 200, body = OwnBankDetails)))]
async fn get_bank_details(State(service): ServiceState) -> Json<OwnBankDetails> {
    Json(service.get_bank_details())
}

/// Set this firm's bank account
///
/// Payment runs pay from it. Each customer gets it over its trustline, and must approve it.
#[utoipa::path(put, path = "/v1/bank-details", tag = "payments", request_body = BankDetails,
    responses((status = 200, body = OwnBankDetails)))]
async fn put_bank_details(
    State(service): ServiceState,
    Json(details): Json<BankDetails>,
) -> JsonResult<OwnBankDetails> {
    Ok(Json(service.set_bank_details(details).await?))
}

/// List the suppliers' bank accounts, those that await approval first
#[utoipa::path(get, path = "/v1/supplier-accounts", tag = "payments", params(SupplierFilter, PageQuery),
    responses((status = 200, body = Page<SupplierAccount>)))]
async fn list_supplier_accounts(
    State(service): ServiceState,
    Query(filter): Query<SupplierFilter>,
    Query(page): Query<PageQuery>,
) -> JsonResult<Page<SupplierAccount>> {
    Ok(Json(service.list_supplier_accounts(filter, page).await?))
}

/// Approve a supplier's bank account
///
/// Runs pay to exactly the details of the body, until the supplier states new ones. They need not be the stated ones.
#[utoipa::path(put, path = "/v1/trustlines/{id}/bank-details", tag = "payments", params(("id" = String, Path), ApprovalQuery),
    request_body = BankDetails, responses((status = 200, body = SupplierAccount)))]
async fn approve_supplier_account(
    State(service): ServiceState,
    Path(trustline_id): Path<TrustlineId>,
    Query(ApprovalQuery { revision }): Query<ApprovalQuery>,
    Json(bank_details): Json<BankDetails>,
) -> JsonResult<SupplierAccount> {
    let request = BankApprovalRequest { trustline_id, bank_details, revision };
    Ok(Json(service.approve_bank_details(vec![Ok(request)]).await?.remove(0)?))
}

/// Approve the bank accounts of several suppliers
#[utoipa::path(post, path = "/v1/supplier-accounts/batch", tag = "payments", request_body = Batch<BankApprovalRequest>,
    responses((status = 200, body = Batch<BatchResult<SupplierAccount>>)))]
async fn approve_supplier_accounts(
    State(service): ServiceState,
    Json(batch): Json<UnparsedBatch>,
) -> JsonResult<Batch<BatchResult<SupplierAccount>>> {
    Ok(build_results(service.approve_bank_details(parse_items(batch)?).await?))
}

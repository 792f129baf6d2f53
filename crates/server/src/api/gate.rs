//! Which requests a node that may be behind admits. A restored one refuses each change that is not listed here.

use axum::http::Method;
use sinbrook_service::logins::Caller;
use sinbrook_service::{Freshness, Service, ServiceError};

/// The changes that derive nothing from the node's settings or logs: typed documents, withdrawals, and values that are set
/// outright. A payment run and a connector pass the gate in the service.
const EXEMPT_ROUTES: [(Method, &str); 3] = [
    (
        Method::POST,
        "/v1/backup /v1/confirm-date /v1/connector/run /v1/connector/xero-authorization /v1/documents \
         /v1/documents/batch /v1/exclusions /v1/invitations /v1/invitations/accept /v1/invitations/preview /v1/invoices \
         /v1/invoices/batch /v1/key/replace /v1/logins /v1/logins/{name}/reset /v1/payment-runs \
         /v1/payment-runs/{id}/cancel /v1/recovery/phrase /v1/recovery/store /v1/supplier-accounts/batch \
         /v1/trustlines/batch /v1/trustlines/{id}/close /v1/trustlines/{id}/reopen",
    ),
    (
        Method::PUT,
        "/v1/bank-details /v1/clearing /v1/connector /v1/logins/{name}/role /v1/notifications /v1/password /v1/profile \
         /v1/trustlines/{id}/account-code /v1/trustlines/{id}/address /v1/trustlines/{id}/bank-details \
         /v1/trustlines/{id}/block /v1/trustlines/{id}/limits /v1/trustlines/{id}/set-off \
         /v1/trustlines/{id}/signing-key /v1/trustlines/{id}/write-off",
    ),
    (
        Method::DELETE,
        "/v1/connector /v1/invitations/{id} /v1/logins/{name} /v1/notifications/{kind} /v1/refusals/{id} /v1/session \
         /v1/trustlines/{id}/block /v1/trustlines/{id}/outbox/{item_id} /v1/trustlines/{id}/write-off",
    ),
];

/// The changes with which a revoked login on an old copy would keep its access after a holder has returned the revocation.
const SECRET_PATHS: &str =
    "/v1/backup /v1/key/replace /v1/logins /v1/logins/{name}/reset /v1/logins/{name}/role /v1/recovery/phrase";

/// Fails if the node may be too far behind for `method` on the route with the template `path`.
pub(super) async fn check_route(
    service: &Service,
    caller: &Caller,
    method: &Method,
    path: &str,
) -> Result<(), ServiceError> {
    if method.is_safe() {
        return Ok(());
    }
    service.wait_for_first_handshake().await;
    let has_path = |paths: &str| paths.split(' ').any(|other| other == path);
    let required = if has_path(SECRET_PATHS) && caller.may_be_revoked() {
        Freshness::Current
    } else if EXEMPT_ROUTES.iter().any(|(other, paths)| other == method && has_path(paths)) {
        return Ok(());
    } else {
        Freshness::Unverified
    };
    service.require_freshness(required, &format!("{method} {path}")).await
}

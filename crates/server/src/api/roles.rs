//! The role that each route needs. No token may call a route that is not listed here.

use axum::http::Method;
use sinbrook_store::local_settings::Role;

/// The lowest role and a method, with their paths.
const ROUTES: [(Role, Method, &str); 11] = [
    (
        Role::ReadOnly,
        Method::GET,
        "/metrics /v1/access /v1/addresses /v1/adjustments /v1/attention /v1/changes /v1/cleared \
         /v1/cleared/signed-total /v1/clearing /v1/documents /v1/holds /v1/imports/layouts /v1/invitations \
         /v1/invoices /v1/journal /v1/key /v1/notices /v1/notices/export /v1/outbox /v1/profile /v1/recovery \
         /v1/refusals /v1/reservations /v1/set-off-exports /v1/source /v1/splits /v1/statements/counterparty \
         /v1/statements/notices /v1/statements/set-offs /v1/status /v1/transfers /v1/trustlines /v1/trustlines/{id} \
         /v1/trustlines/{id}/documents/{sequence}/history /v1/trustlines/{id}/entries /v1/ageing \
         /v1/bank-details /v1/due-bills /v1/payment-runs /v1/payment-runs/{id} /v1/supplier-accounts",
    ),
    (Role::Clerk, Method::GET, "/v1/payment-runs/{id}/file"),
    (Role::ReadOnly, Method::PUT, "/v1/password"),
    (Role::ReadOnly, Method::DELETE, "/v1/session"),
    (
        Role::Clerk,
        Method::POST,
        "/v1/bank-statements /v1/bank-statements/batch /v1/documents /v1/documents/batch /v1/exclusions /v1/imports \
         /v1/imports/batch /v1/invoices /v1/invoices/batch /v1/recovery/store /v1/transfers/{id}/resolution \
         /v1/trustlines/{id}/finalize /v1/payment-runs /v1/payment-runs/{id}/cancel",
    ),
    (Role::Clerk, Method::PUT, "/v1/posted-through /v1/trustlines/{id}/account-code"),
    (Role::Clerk, Method::DELETE, "/v1/refusals/{id} /v1/trustlines/{id}/outbox/{item_id}"),
    (Role::Owner, Method::GET, "/v1/audit /v1/connector /v1/logins /v1/notifications /v1/trustlines/{id}/authors"),
    (
        Role::Owner,
        Method::POST,
        "/v1/accounts/import /v1/backup /v1/confirm-date /v1/invitations /v1/invitations/accept /v1/invitations/preview \
         /v1/key/replace /v1/logins /v1/logins/{name}/reset /v1/recovery/phrase /v1/trustlines/batch \
         /v1/trustlines/{id}/close /v1/trustlines/{id}/consent /v1/trustlines/{id}/reopen /v1/supplier-accounts/batch \
         /v1/connector/run /v1/connector/xero-authorization",
    ),
    (
        Role::Owner,
        Method::PUT,
        "/v1/clearing /v1/logins/{name}/role /v1/profile /v1/source /v1/trustlines/{id}/address \
         /v1/trustlines/{id}/block /v1/trustlines/{id}/limits /v1/trustlines/{id}/set-off \
         /v1/trustlines/{id}/signing-key /v1/trustlines/{id}/write-off /v1/bank-details \
         /v1/connector /v1/notifications /v1/trustlines/{id}/bank-details",
    ),
    (
        Role::Owner,
        Method::DELETE,
        "/v1/connector /v1/invitations/{id} /v1/logins/{name} /v1/notifications/{kind} \
         /v1/trustlines/{id}/block /v1/trustlines/{id}/write-off",
    ),
];

/// The query parameters that only an owner may switch on.
pub(super) const OWNER_PARAMETERS: [&str; 2] = ["include_text", "raise_limit"];

/// Returns the lowest role that may call `method` on the route with the template `path`.
pub(super) fn find_required_role(method: &Method, path: &str) -> Option<Role> {
    let method = if method == Method::HEAD { &Method::GET } else { method };
    let has_route =
        |(_, other, paths): &(Role, Method, &str)| other == method && paths.split(' ').any(|other| other == path);
    ROUTES.into_iter().find(has_route).map(|(role, ..)| role)
}

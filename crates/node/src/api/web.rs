//! Serves the web page, whose files are part of the binary. They need no token, because they hold no data.

use axum::http::header;
use axum::routing::get;
use utoipa_axum::router::OpenApiRouter;

use super::AppState;

/// Allows only the page's own files and API, no framing, and no string that is parsed as markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! embed_assets {
    ($($name:literal,)*) => {
        [$((concat!("/assets/", $name), include_str!(concat!("../../web/static/", $name))),)*]
    };
}

const INDEX: (&str, &str) = ("/", include_str!("../../web/static/index.html"));
const ASSETS: &[(&str, &str)] = &embed_assets![
    "actions/documents.js",
    "actions/invitations.js",
    "actions/trustlines.js",
    "api.js",
    "base.css",
    "charts.css",
    "components.css",
    "components/cleared-chart.js",
    "components/form.js",
    "components/list.js",
    "components/live-region.js",
    "components/trustline-diagram.js",
    "dom.js",
    "format.js",
    "icon.svg",
    "main.js",
    "views/holds.js",
    "views/home.js",
    "views/import.js",
    "views/invoices.js",
    "views/reports.js",
    "views/trustline.js",
    "views/trustlines.js",
];

/// Returns the link that opens the page and signs in. Browsers do not send the fragment, so no log has the token.
pub fn format_page_link(api_url: &str, token: &str) -> String {
    format!("{api_url}/#token={token}")
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    ASSETS.iter().chain([&INDEX]).fold(OpenApiRouter::new(), |router, &(path, content)| {
        let content_type = match path.rsplit('.').next() {
            Some("css") => "text/css; charset=utf-8",
            Some("js") => "text/javascript; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/html; charset=utf-8",
        };
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(move || std::future::ready((headers, content))))
    })
}

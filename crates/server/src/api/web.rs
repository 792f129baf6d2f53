//! Serves the web page, whose files are part of the binary. They need no token, because they hold no data.

use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use include_dir::{Dir, include_dir};
use utoipa_axum::router::OpenApiRouter;

use super::{ApiError, AppState, Path};

/// Allows only the page's own files and API, no framing, and no string that is parsed as markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

static ASSETS: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/web/static");

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .route("/", get(async || serve_asset("index.html")))
        .route("/assets/{*path}", get(async |Path(path): Path<String>| serve_asset(&path)))
}

fn serve_asset(path: &str) -> Result<Response, ApiError> {
    let file = ASSETS.get_file(path).ok_or_else(|| ApiError::not_found(format!("there is no asset {path:?}")))?;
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
    Ok((headers, file.contents()).into_response())
}

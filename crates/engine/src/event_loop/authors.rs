//! Records which login has issued each document, in the document's own transaction. Peers never get these records.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::ledger::{Document, DocumentKind};
use sinbrook_protocol::storage::Record;
use sinbrook_protocol::{LinkId, Node, wire};

tokio::task_local! {
    /// The name of the login whose request the task serves.
    pub static AUTHOR: Option<Arc<str>>;
}

/// The value of a record, whose stamp is the time of the submission. The node may have refused the document.
#[derive(Serialize, Deserialize)]
pub struct AuthorRecord {
    /// The name of the login.
    pub author: String,
    /// The kind of the document.
    pub kind: DocumentKind,
    /// Its number.
    pub number: String,
}

pub(super) fn get_author() -> Option<Arc<str>> {
    AUTHOR.try_with(Clone::clone).ok().flatten()
}

/// Returns `future` with the author of the current task, which a spawned task does not inherit.
pub fn keep_author<F: Future>(future: F) -> impl Future<Output = F::Output> {
    AUTHOR.scope(get_author(), future)
}

/// Returns the start of the keys of the documents of `link` whose number is a spelling of `number`.
pub fn format_author_prefix(link: LinkId, number: &str) -> String {
    format!("local/authors/{}/{}/", link.0, DocumentKind::Invoice.get_identity(number))
}

/// Records `author`, unless `document` is a repeat. While a lost log has not returned, any document may be one.
pub(super) fn record_author(node: &mut Node, author: &str, link: LinkId, document: &Document) {
    if node.has_lost_disk(link)
        || node.find_pending_match(link, document).is_some()
        || node.find_own_document(link, document).is_some()
    {
        return;
    }
    let (kind, number) = (document.get_kind(), document.number.clone());
    let key = format!("{}{}/{}", format_author_prefix(link, &number), kind as u8, kind.get_identity(&number));
    let value = wire::encode(&AuthorRecord { author: author.into(), kind, number });
    node.write_deferred_record(Record { key, stamp: read_wall_clock(), value: Some(value) });
}

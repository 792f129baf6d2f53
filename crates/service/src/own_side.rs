//! Builds the documents that change this firm's side of a trustline, and tells peers of a new profile in `config.toml`.

use std::time::Duration;

use sinbrook_engine::event_loop::EngineHandle;
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKey, DocumentKind, Party, Profile, Setting};
use sinbrook_protocol::node::SubmitError;
use sinbrook_protocol::{LinkId, Node, Time};
use sinbrook_reconciliation::import::NOTED_NUMBER;

const RETRY_DELAY: Duration = Duration::from_secs(1);
const CHANGE_KINDS: [DocumentKind; 3] = [DocumentKind::Open, DocumentKind::Limit, DocumentKind::Close];

/// Returns the document that makes the change `body` to this firm's side of `link`, or `None` if that is saved already.
pub fn build_change(node: &Node, link: LinkId, body: DocumentBody) -> Option<(LinkId, Document)> {
    let document = build_new_change(body)?;
    let trustline = node.get_trustline(link);
    let party = &trustline.record.state.parties[trustline.side];
    let has_noted_stop = || {
        let key = DocumentKey { issuer: trustline.side, kind: DocumentKind::Limit, number: NOTED_NUMBER.into() };
        node.find_document(link, &key).is_some()
    };
    let is_saved = match document.body {
        DocumentBody::Close => !party.is_open,
        // An import ends the stop that it has made for a note, unless the log has a later one of the owner.
        _ if document.get_settings().contains(&Setting::SetOffEnabled(false)) && has_noted_stop() => false,
        _ => document.get_settings().iter().all(|setting| party.has_setting(setting)),
    };
    let is_from_this_run = |pending: &Document| {
        node.find_pending_document(link, pending.get_kind(), &pending.number).is_some_and(|view| view.is_from_this_run)
    };
    match list_preceding_changes(node, link, &document.get_settings()).last() {
        // On an old disk, the log may have the pending change, and a later one that undoes it.
        Some(pending) if pending.body == document.body && (node.is_log_complete(link) || is_from_this_run(pending)) => {
            Some((link, pending.clone()))
        }
        None if node.is_log_complete(link) && is_saved => None,
        _ => Some((link, document)),
    }
}

/// Returns a document with `body` and a new number, which means nothing to users, or `None` if `body` is empty.
pub fn build_new_change(body: DocumentBody) -> Option<Document> {
    (body != DocumentBody::Amend(Vec::new()))
        .then(|| Document { number: hex::encode(generate_random_bytes::<8>()), body })
}

/// Returns the pending documents of `link` that change this firm's terms or open or close its side, in order.
pub fn list_pending_changes(node: &Node, link: LinkId) -> impl Iterator<Item = &Document> {
    list_preceding_changes(node, link, &[])
}

/// Returns the pending documents of `link` that may undo `settings` unless a new entry follows them, in order.
fn list_preceding_changes<'a>(
    node: &'a Node,
    link: LinkId,
    settings: &[Setting],
) -> impl Iterator<Item = &'a Document> + use<'a> {
    // A credit may raise the accepted limit when it is sent.
    let has_accepted_limit = settings.iter().any(|setting| matches!(setting, Setting::AcceptedLimit(_)));
    node.get_pending_documents(link).filter(move |document| match document.get_kind() {
        DocumentKind::CreditNote | DocumentKind::Payment => has_accepted_limit,
        kind => CHANGE_KINDS.contains(&kind),
    })
}

/// Returns this firm's side of `link` after its pending changes.
pub fn build_own_party(node: &Node, link: LinkId) -> Party {
    let trustline = node.get_trustline(link);
    let mut party = trustline.record.state.parties[trustline.side].clone();
    for document in list_pending_changes(node, link) {
        party.is_open &= document.body != DocumentBody::Close;
        document.get_settings().into_iter().for_each(|setting| party.apply_setting(setting, Time::default()));
    }
    party
}

/// Enters `profile` into the log of every open trustline that has another one.
/// If the firm `has_replaced_key`, it waits for every log, because a thief may have entered another profile.
pub async fn announce_profile(engine: EngineHandle, profile: Profile, has_replaced_key: bool) {
    loop {
        let (counted_profile, new_profile) = (profile.clone(), profile.clone());
        let is_done = move |node: &Node| {
            list_outdated_links(node, &counted_profile).next().is_none()
                && (!has_replaced_key || node.iter_links().all(|link| node.get_trustline(link).has_caught_up))
        };
        if engine.read_uncommitted(is_done).await {
            return;
        }
        tokio::time::sleep(RETRY_DELAY).await;
        let results = engine.submit_with::<SubmitError>(move |node| build_updates(node, &new_profile)).await;
        if let Some(Err(error)) = results.into_iter().find(Result::is_err) {
            return tracing::warn!("cannot announce the profile in config.toml: {error}");
        }
    }
}

/// Returns each link whose log has another profile of this firm.
fn list_outdated_links(node: &Node, profile: &Profile) -> impl Iterator<Item = LinkId> {
    node.iter_links().filter(move |&link| {
        let trustline = node.get_trustline(link);
        let party = &trustline.record.state.parties[trustline.side];
        party.is_open && party.profile != *profile && node.find_other_currency(link).is_none()
    })
}

fn build_updates(node: &Node, profile: &Profile) -> Vec<Result<(LinkId, Document), SubmitError>> {
    // An old disk may only lack the entry that has the profile.
    list_outdated_links(node, profile)
        .filter(|&link| node.get_trustline(link).has_caught_up && list_pending_changes(node, link).next().is_none())
        .filter_map(|link| {
            build_change(node, link, DocumentBody::Amend(profile.clone().into_settings().into())).map(Ok)
        })
        .collect()
}

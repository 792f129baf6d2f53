//! Tells peers when the firm's name or address in `config.toml` has changed.

use std::time::Duration;

use sinbrook_protocol::node::{SubmitError, TrustlineView};
use sinbrook_protocol::trustline::{Document, DocumentBody, Profile, Terms};
use sinbrook_protocol::{LinkId, Node};

use crate::engine::EngineHandle;
use crate::random::generate_random_bytes;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns a document that opens this firm's side of a trustline, or replaces its profile and terms.
pub fn build_open_document(profile: &Profile, terms: Terms) -> Document {
    build_unnumbered_document(DocumentBody::Open { profile: Box::new(profile.clone()), terms })
}

/// Returns a document of a kind whose number means nothing to users.
pub fn build_unnumbered_document(body: DocumentBody) -> Document {
    Document { number: hex::encode(generate_random_bytes::<8>()), body }
}

/// Returns the last pending document of `link` that changes this firm's terms or opens or closes its side.
pub fn find_pending_change(node: &Node, link: LinkId) -> Option<&Document> {
    let is_change = |document: &&Document| {
        matches!(document.body, DocumentBody::Open { .. } | DocumentBody::Limit(_) | DocumentBody::Close)
    };
    node.get_pending_documents(link).filter(is_change).last()
}

/// Returns whether this firm's side of `trustline` was open and is closed.
pub fn is_side_closed(trustline: &TrustlineView<'_>) -> bool {
    let party = &trustline.record.state.parties[trustline.side];
    party.has_opened() && !party.is_open
}

/// Enters `profile` into the log of every open trustline that has another name or address.
pub async fn announce_profile(engine: EngineHandle, profile: Profile) {
    loop {
        let (counted_profile, new_profile) = (profile.clone(), profile.clone());
        if engine.look_up(move |node| list_outdated_links(node, &counted_profile).next().is_none()).await {
            return;
        }
        tokio::time::sleep(RETRY_DELAY).await;
        let results = engine.submit_with::<SubmitError>(move |node| build_updates(node, &new_profile)).await;
        if let Some(Err(error)) = results.into_iter().find(Result::is_err) {
            return tracing::warn!("cannot announce the name and address in config.toml: {error}");
        }
    }
}

/// Returns each link whose log has another profile of this firm, with the firm's terms.
fn list_outdated_links(node: &Node, profile: &Profile) -> impl Iterator<Item = (LinkId, Terms)> {
    node.iter_links().filter_map(move |link| {
        let trustline = node.get_trustline(link);
        let party = &trustline.record.state.parties[trustline.side];
        (party.is_open && party.profile != *profile).then_some((link, party.terms))
    })
}

fn build_updates(node: &Node, profile: &Profile) -> Vec<Result<(LinkId, Document), SubmitError>> {
    // The document repeats the terms, so they must not be those of an old disk, nor be about to change.
    list_outdated_links(node, profile)
        .filter(|&(link, _)| node.get_trustline(link).has_caught_up && find_pending_change(node, link).is_none())
        .map(|(link, terms)| Ok((link, build_open_document(profile, terms))))
        .collect()
}

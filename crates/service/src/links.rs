//! From the trustline that a request names to its link.

use std::time::Duration;

use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::{LinkId, Node, TrustlineId};
use sinbrook_reports::PeerReference;
use sinbrook_store::local_settings::LocalSettings;

use super::{ErrorCode, ServiceError};

/// Running peers dial within a minute. This also covers one that is switched off overnight.
const RECOVERY_DURATION: Duration = Duration::from_hours(24);

/// Returns the link of the trustline that a URL names.
pub(crate) fn find_link(node: &Node, id: TrustlineId) -> Result<LinkId, ServiceError> {
    node.find_link(id).ok_or_else(|| describe_unknown(id, may_lack_trustlines(node), ErrorCode::NotFound))
}

/// Returns the link of the trustline that a request body names. A recovered node never refuses an unknown one for
/// good, because its peer may be away for any time, and have the document.
pub(crate) fn find_body_link(node: &Node, id: TrustlineId) -> Result<LinkId, ServiceError> {
    node.find_link(id)
        .ok_or_else(|| describe_unknown(id, node.get_restored_at().is_some(), ErrorCode::UnknownTrustline))
}

/// Returns the link of the trustline that a URL names, unless its log may still be that of an old disk.
pub(crate) fn find_caught_up_link(node: &Node, id: TrustlineId) -> Result<LinkId, ServiceError> {
    let link = find_link(node, id)?;
    if node.get_trustline(link).has_caught_up {
        return Ok(link);
    }
    let message = format!("trustline {id} has not compared its log with the peer's since this node started");
    Err(ServiceError::new(ErrorCode::CatchingUp, message))
}

/// Returns whether a peer may still dial with a trustline that `node` has lost and no holder has returned.
pub(crate) fn may_lack_trustlines(node: &Node) -> bool {
    node.is_restored() || node.get_confirmed_at().is_some_and(|time| read_wall_clock() < time + RECOVERY_DURATION)
}

/// Returns how lists name the peer of `view`.
pub(crate) fn build_peer_reference(view: &TrustlineView<'_>, local_settings: &LocalSettings) -> PeerReference {
    let account_code = local_settings.account_codes.get(&view.id).cloned();
    PeerReference { trustline_id: view.id, peer_name: view.get_peer_name().into(), account_code }
}

fn describe_unknown(id: TrustlineId, may_be_lost: bool, code: ErrorCode) -> ServiceError {
    if may_be_lost {
        let message = format!("this node was recovered, and no peer has dialed it yet with trustline {id}");
        return ServiceError::new(ErrorCode::CatchingUp, message);
    }
    ServiceError::new(code, format!("there is no trustline {id}"))
}

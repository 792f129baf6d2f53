//! From the trustline that a request names to its link.

use sinbrook_protocol::{LinkId, Node, TrustlineId};

use super::{ErrorCode, ServiceError};
use crate::recovery::may_lack_trustlines;

/// Finds links, and tells a wrong id from one that a recovering node does not know yet.
#[derive(Clone, Copy)]
pub struct LinkFinder;

impl LinkFinder {
    /// Returns the link of the trustline that a URL names.
    pub fn find_link(self, node: &Node, id: TrustlineId) -> Result<LinkId, ServiceError> {
        node.find_link(id).ok_or_else(|| describe_unknown(id, may_lack_trustlines(node), ErrorCode::NotFound))
    }

    /// Returns the link of the trustline that a request body names. A recovered node never refuses an unknown one for
    /// good, because its peer may be away for any time, and have the document.
    pub fn find_body_link(self, node: &Node, id: TrustlineId) -> Result<LinkId, ServiceError> {
        node.find_link(id)
            .ok_or_else(|| describe_unknown(id, node.get_restored_at().is_some(), ErrorCode::UnknownTrustline))
    }

    /// Returns the link of the trustline that a URL names, unless its log may still be that of an old disk.
    pub fn find_caught_up_link(self, node: &Node, id: TrustlineId) -> Result<LinkId, ServiceError> {
        let link = self.find_link(node, id)?;
        if node.get_trustline(link).has_caught_up {
            return Ok(link);
        }
        let message = format!("trustline {id} has not compared its log with the peer's since this node started");
        Err(ServiceError::new(ErrorCode::CatchingUp, message))
    }
}

fn describe_unknown(id: TrustlineId, may_be_lost: bool, code: ErrorCode) -> ServiceError {
    if may_be_lost {
        let message = format!("this node was recovered, and no peer has dialed it yet with trustline {id}");
        return ServiceError::new(ErrorCode::CatchingUp, message);
    }
    ServiceError::new(code, format!("there is no trustline {id}"))
}

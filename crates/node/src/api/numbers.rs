//! The spelling of the invoice numbers that a document names.

use sinbrook_books::report::Direction;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, MAX_NAMED_INVOICES};
use sinbrook_protocol::{LinkId, Node, TrustlineId};

/// The invoices that a request refers to.
pub(super) struct NamedInvoices<'a> {
    pub trustline_id: TrustlineId,
    /// `None` if they may be those of either firm.
    pub direction: Option<Direction>,
    pub numbers: &'a mut [String],
}

impl NamedInvoices<'_> {
    /// Gives each number the spelling that its invoice has on the trustline. Unless exactly one fits, it only removes
    /// the surrounding spaces. An earlier release may have saved several spellings, also with spaces.
    pub fn match_spellings(self, node: &Node) {
        let Some(link) = node.find_link(self.trustline_id) else { return };
        for number in self.numbers.iter_mut().take(MAX_NAMED_INVOICES) {
            match &list_spellings(node, link, self.direction, number)[..] {
                spellings if spellings.contains(number) => {}
                [spelling] => number.clone_from(spelling),
                _ => *number = number.trim().into(),
            }
        }
    }
}

/// Returns the numbers of the saved and queued invoices that `number` may stand for.
fn list_spellings(node: &Node, link: LinkId, direction: Option<Direction>, number: &str) -> Vec<String> {
    let (side, kind, mut spellings) = (node.get_trustline(link).side, DocumentKind::Invoice, Vec::new());
    if direction != Some(Direction::Payable) {
        spellings.extend(node.find_pending_document(link, kind, number).map(|pending| pending.document.number.clone()));
        spellings.extend(node.list_spellings(link, &DocumentKey { issuer: side, kind, number: number.into() }));
    }
    if direction != Some(Direction::Receivable) {
        spellings.extend(
            node.list_spellings(link, &DocumentKey { issuer: side.get_opposite(), kind, number: number.into() }),
        );
    }
    spellings.sort();
    spellings.dedup();
    spellings
}

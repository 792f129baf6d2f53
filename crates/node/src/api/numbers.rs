//! The spelling of the invoice numbers that a document names.

use sinbrook_books::report::Direction;
use sinbrook_protocol::ledger::MAX_NAMED_INVOICES;
use sinbrook_protocol::{Node, TrustlineId};

/// The invoices that a request refers to.
pub(super) struct NamedInvoices<'a> {
    pub trustline_id: TrustlineId,
    /// `None` if they may be those of either firm.
    pub direction: Option<Direction>,
    pub numbers: &'a mut [String],
}

impl NamedInvoices<'_> {
    /// Gives each number the spelling that its invoice has on the trustline, for the checks that precede a submission.
    pub fn match_spellings(self, node: &Node) {
        let Some(link) = node.find_link(self.trustline_id) else { return };
        let side = node.get_trustline(link).side;
        let creditor =
            self.direction.map(|direction| if direction == Direction::Receivable { side } else { side.get_opposite() });
        self.numbers.iter_mut().take(MAX_NAMED_INVOICES).for_each(|number| node.match_spelling(link, creditor, number));
    }
}

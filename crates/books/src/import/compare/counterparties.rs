//! Finds the names that match a trustline although it may be another firm's.

use std::collections::{BTreeMap, HashMap, HashSet};

use sinbrook_protocol::LinkId;

use super::identity::{QueuedDocuments, has_equal_content};
use crate::import::firm::Firm;
use crate::import::item::ImportItem;
use crate::import::matching::is_same_firm;
use crate::import::outcome::RowError;
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::table::fold_case;

/// The name of a row's counterparty, and its account code if the file has a column for that.
pub(super) type Counterparty = (String, Option<String>);

pub(super) fn get_counterparty(item: &ImportItem) -> Counterparty {
    let code = item.counterparty_aliases.first().filter(|_| item.row.is_some());
    (item.counterparty.clone(), code.map(|code| fold_case(code)))
}

/// Returns the error for each counterparty of `rows` whose name matches a trustline that may be another firm's: the peer
/// has taken the name after it opened the trustline, an earlier trustline matches too, or the account codes differ. A
/// row of that counterparty that is a document of the trustline removes the doubt.
pub(super) fn list_contested_names<'r>(
    firm: &Firm,
    queued: &QueuedDocuments,
    rows: impl Iterator<Item = (&'r ImportItem, LinkId)>,
) -> Result<HashMap<(LinkId, Counterparty), RowError>, ReportError> {
    let mut items_by_name = BTreeMap::<_, Vec<_>>::new();
    for (item, link) in
        rows.filter(|(item, _)| !firm.counterparties.has_code(&item.counterparty, &item.counterparty_aliases))
    {
        items_by_name.entry((link, get_counterparty(item))).or_default().push(item);
    }
    let mut codes = HashMap::<_, HashSet<_>>::new();
    for (link, (_, code)) in items_by_name.keys() {
        let own_code = firm.get_trustline(*link).account_code.as_deref().map(fold_case);
        codes.entry(*link).or_default().extend(code.clone().into_iter().chain(own_code));
    }
    let mut errors = HashMap::new();
    for ((link, counterparty), items) in items_by_name {
        let (name, code) = &counterparty;
        let peer_name = firm.get_trustline(link).get_peer_name();
        let first_name = firm.receivables.snapshot.read_first_peer_name(firm.receivables.ledger, link)?;
        let cause = match firm.counterparties.find_earlier_peer(name, link) {
            _ if code.is_some() && codes[&link].len() > 1 => {
                format!("it has the name of {peer_name:?}, to which the node or another row gives another account code")
            }
            Some(other_name) => format!("it matches both {other_name:?} and {peer_name:?}"),
            None if is_same_firm(&first_name, peer_name) => continue,
            None => format!("it matches only the new name of the firm that opened its trustline as {first_name:?}"),
        };
        if !has_known_document(firm, queued, link, &items)? {
            let code = code.as_ref().and(items[0].counterparty_aliases.first()).unwrap_or(name);
            let message = format!("{cause}; set {code:?} as the account code of the right trustline");
            errors.insert((link, counterparty), RowError::new("ambiguous_counterparty", message));
        }
    }
    Ok(errors)
}

fn has_known_document(
    firm: &Firm,
    queued: &QueuedDocuments,
    link: LinkId,
    items: &[&ImportItem],
) -> Result<bool, ReportError> {
    for item in items {
        let key = get_number_key(&item.number);
        let saved = firm.receivables.find_by_number(&key, Some(link), u32::MAX)?;
        let mut documents = saved.iter().chain(queued.get(&key).into_iter().flatten());
        if documents.any(|document| document.link == link && has_equal_content(item, document)) {
            return Ok(true);
        }
    }
    Ok(false)
}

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

/// Returns the error for each counterparty of `rows` that matches a trustline that may be another firm's. A row of that
/// counterparty that is a document of the trustline removes the doubt.
pub(super) fn list_contested_names<'r>(
    firm: &Firm,
    queued: &QueuedDocuments,
    rows: impl Iterator<Item = (&'r ImportItem, LinkId)>,
) -> Result<HashMap<(LinkId, Counterparty), RowError>, ReportError> {
    let mut items_by_name = BTreeMap::<_, Vec<_>>::new();
    for (item, link) in rows.filter(|(item, _)| !firm.counterparties.has_code(&item.counterparty, &[])) {
        items_by_name.entry((link, get_counterparty(item))).or_default().push(item);
    }
    let mut codes = HashMap::<_, HashSet<_>>::new();
    for (link, (_, code)) in items_by_name.keys() {
        let own_code = firm.get_trustline(*link).account_code.as_deref().map(fold_case);
        codes.entry(*link).or_default().extend(code.clone().into_iter().chain(own_code));
    }
    let mut errors = HashMap::new();
    for ((link, counterparty), items) in items_by_name {
        let has_several_codes = counterparty.1.is_some() && codes[&link].len() > 1;
        // E-invoices with one name may have different identifiers.
        let has_code = |item: &ImportItem| firm.counterparties.has_code(&item.counterparty, &item.counterparty_aliases);
        let mut message = None;
        if let Some(item) = items.iter().find(|item| has_code(item)) {
            message = find_code_conflict(firm, link, item, has_several_codes)?;
        }
        if let Some(item) = items.iter().find(|item| message.is_none() && !has_code(item)) {
            message = find_name_conflict(firm, link, item, has_several_codes)?;
        }
        if let Some(message) = message
            && !has_known_document(firm, queued, link, &items)?
        {
            errors.insert((link, counterparty), RowError::new("ambiguous_counterparty", message));
        }
    }
    Ok(errors)
}

/// Returns why `item` may not be of the peer whose name it has: the peer has taken the name after it opened `link`, an
/// earlier trustline matches too, or the account codes differ.
fn find_name_conflict(
    firm: &Firm,
    link: LinkId,
    item: &ImportItem,
    has_several_codes: bool,
) -> Result<Option<String>, ReportError> {
    let (name, peer_name) = (&item.counterparty, firm.get_trustline(link).get_peer_name());
    let cause = match (firm.counterparties.find_earlier_peer(name, link), find_former_name(firm, link)?) {
        _ if has_several_codes => {
            format!("it has the name of {peer_name:?}, to which the node or another row gives another account code")
        }
        (Some(other_name), _) => format!("it matches both {other_name:?} and {peer_name:?}"),
        (None, Some(name)) => format!("it matches only the new name of the firm that opened its trustline as {name:?}"),
        (None, None) => return Ok(None),
    };
    let code = item.counterparty_aliases.first().filter(|_| item.row.is_some()).unwrap_or(name);
    Ok(Some(format!("{cause}; set {code:?} as the account code of the right trustline")))
}

/// Returns why `item` may not be of the peer whose account code it has, but not its name: it has the name of another
/// peer, or a row with that peer's name has another code. Customers and suppliers may have separate series of codes.
fn find_code_conflict(
    firm: &Firm,
    link: LinkId,
    item: &ImportItem,
    has_several_codes: bool,
) -> Result<Option<String>, ReportError> {
    let (name, peer_name) = (&item.counterparty, firm.get_trustline(link).get_peer_name());
    let named_links = firm.counterparties.find_named_customers(name, &item.counterparty_aliases);
    if named_links.contains(&link) {
        return Ok(None);
    }
    let mut cause = has_several_codes.then(|| "another row gives that firm another code".to_owned());
    for other in named_links {
        if find_former_name(firm, other)?.is_none() {
            cause = Some(format!("the name of {:?}", firm.get_trustline(other).get_peer_name()));
        }
    }
    Ok(cause.map(|cause| {
        format!(
            "it has the account code of {peer_name:?}, but {cause}; correct the account code of {peer_name:?}, \
             or replace it with {name:?} if the row is that firm's"
        )
    }))
}

/// Returns the name under which the peer has opened `link`, if it has taken another since.
fn find_former_name(firm: &Firm, link: LinkId) -> Result<Option<String>, ReportError> {
    let first_name = firm.receivables.snapshot.read_first_peer_name(firm.receivables.ledger, link)?;
    Ok(Some(first_name).filter(|name| !is_same_firm(name, firm.get_trustline(link).get_peer_name())))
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

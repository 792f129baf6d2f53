//! Finds the trustline of each row, and refuses a name that matches one although it may be another firm's.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use sinbrook_formats::import::matching::is_same_firm;
use sinbrook_formats::import::{FileSide, ImportError, ImportItem, Layout, RowError};
use sinbrook_formats::table::{denotes_currency, fold_case, normalize_keyword};
use sinbrook_protocol::LinkId;
use sinbrook_protocol::currency::get_decimal_count;
use sinbrook_protocol::ledger::{DocumentKind, Setting};

use super::identity::{DocumentMatch, NumberIndex};
use super::{Planner, Row};

/// The most commas that the name of a contact has.
const MAX_COMMA_COUNT: usize = 8;
/// The suffixes in parentheses that name no other firm, as a town may.
const VENDOR_ROLES: [&str; 2] = ["vendor", "supplier"];

pub(super) type LinkResult = Result<LinkId, Arc<RowError>>;

/// Returns the folded account code of `item`, if its file has a column for that.
fn find_row_code(item: &ImportItem) -> Option<String> {
    item.counterparty_aliases.first().filter(|_| item.row.is_some()).map(|code| fold_case(code))
}

impl Planner<'_> {
    /// Returns the trustline of each of `rows`.
    pub(super) fn match_rows(&self, rows: &[Row]) -> Result<Vec<LinkResult>, ImportError> {
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for (index, Row { item, .. }) in rows.iter().enumerate() {
            groups.entry((&item.counterparty, &item.counterparty_aliases[..])).or_default().push(index);
        }
        let find_link = |((name, aliases), indexes): ((&String, &[String]), Vec<usize>)| {
            let is_odoo = rows[indexes[0]].file.layout == Layout::Odoo;
            // An export of set-offs gives a suffix to the vendor that is a customer too.
            let parts = name.strip_suffix(')').and_then(|text| text.rsplit_once(" ("));
            let vendor = parts.filter(|(_, role)| VENDOR_ROLES.contains(&&*fold_case(role))).map(|(vendor, _)| vendor);
            let vendor = vendor.filter(|_| rows[indexes[0]].side == FileSide::Payables);
            let link = self.counterparties.find_customer_link(name, aliases).or_else(|error| {
                let contact_link = self.find_contact_link(name).filter(|_| is_odoo);
                let link = contact_link.or_else(|| self.counterparties.find_link(vendor?, &[]).ok());
                link.filter(|_| error.code == "unknown_counterparty").ok_or(error)
            });
            (link, indexes)
        };
        let groups: Vec<_> = groups.into_iter().map(find_link).collect();
        // Customers and suppliers may have separate series of codes.
        let (mut codes, mut names) = (HashMap::<_, HashSet<_>>::new(), HashMap::<_, HashSet<_>>::new());
        for (link, indexes) in &groups {
            let (Ok(link), row) = (link, &rows[indexes[0]]) else { continue };
            let own_code = self.get_account(*link).account_code.as_deref().map(fold_case);
            codes.entry((*link, row.side)).or_default().extend(find_row_code(row.item).into_iter().chain(own_code));
            names.entry((*link, row.side)).or_default().extend(self.find_name_variant(*link, row.item));
        }
        let mut results = vec![Ok(LinkId(0)); rows.len()];
        for (mut result, indexes) in groups {
            let Row { item, side, .. } = rows[indexes[0]];
            let has_several_codes = |link| find_row_code(item).is_some() && codes[&(link, side)].len() > 1;
            if let Ok(link) = result
                && let Some((name, code)) =
                    self.find_name_variant(link, item).zip(self.get_account(link).account_code.as_ref())
                && is_same_firm(code, &self.get_account(link).peer_name)
                && !is_same_firm(code, name)
                && !self.counterparties.has_code(&item.counterparty, &item.counterparty_aliases)
            {
                let message = format!("the trustline with this name has the account code {code:?}");
                result = Err(RowError::new("unknown_counterparty", message));
            }
            if let Ok(link) = result
                && !self.counterparties.has_code(&item.counterparty, &[])
                && let Some(message) = (self.find_conflict(link, item, has_several_codes(link))?)
                    .or_else(|| self.find_namesake(link, item, &names[&(link, side)]))
                && !self.has_known_invoice(link, indexes.iter().map(|index| rows[*index]).collect())?
            {
                result = Err(RowError::new("ambiguous_counterparty", message));
            }
            let result = result.map_err(Arc::new);
            let is_stranger = result.as_ref().is_err_and(|error| error.code == "unknown_counterparty");
            for index in indexes {
                let check =
                    if is_stranger && self.is_statement(side) { Ok(()) } else { self.check_item(rows[index].item) };
                results[index] = check.map_err(Arc::new).and(result.clone());
            }
        }
        Ok(results)
    }

    /// Returns the customer of `item` if it has the name of the peer of `link`, but not its legal form or its lack of one.
    fn find_name_variant<'i>(&self, link: LinkId, item: &'i ImportItem) -> Option<&'i str> {
        let (name, peer_name) = (item.counterparty.split(':').next()?, &self.get_account(link).peer_name);
        (is_same_firm(name, peer_name) && normalize_keyword(name) != normalize_keyword(peer_name)).then_some(name)
    }

    /// Returns why `item` may not be of the peer of `link`: one of the other `names` that match it has another legal form.
    fn find_namesake(&self, link: LinkId, item: &ImportItem, names: &HashSet<&str>) -> Option<String> {
        let has_code = self.counterparties.has_code(&item.counterparty, &item.counterparty_aliases);
        let name = self.find_name_variant(link, item).filter(|_| !has_code)?;
        let other = names.iter().filter(|other| !is_same_firm(name, other)).min()?;
        let peer_name = &self.get_account(link).peer_name;
        Some(format!("both it and {other:?} match {peer_name:?}; set the right name as that trustline's account code"))
    }

    /// Returns the trustline whose account code or whole name precedes a comma in `name`, as in Odoo's `Firm, Contact`.
    pub(super) fn find_contact_link(&self, name: &str) -> Option<LinkId> {
        name.rmatch_indices(", ").take(MAX_COMMA_COUNT).find_map(|(index, _)| {
            let (firm, link) = (&name[..index], self.counterparties.find_link(&name[..index], &[]).ok()?);
            let has_name = normalize_keyword(firm) == normalize_keyword(&self.get_account(link).peer_name);
            (has_name || self.counterparties.has_code(firm, &[])).then_some(link)
        })
    }

    /// Fails if `item` is another firm's, or not in this firm's currency.
    fn check_item(&self, item: &ImportItem) -> Result<(), RowError> {
        if let Some(name) = self.find_other_firm(&item.seller).filter(|_| !self.names_own_firm(&item.payee)) {
            let message = format!(
                "its seller is {name:?}, so it is not owed to this firm; if that is this firm, set the option seller to {name:?}"
            );
            return Err(RowError::new("other_seller", message));
        }
        let own_currency = &self.context.firm.currency;
        let message = match item.currency.as_deref().filter(|currency| !denotes_currency(currency, own_currency)) {
            Some(currency) => {
                format!("the document is in {currency}, but this firm's trustlines are in {own_currency}")
            }
            None if item.amount.0 % 100 != 0 && get_decimal_count(own_currency) == 0 => {
                format!("its amount {} has decimals, which {own_currency} lacks", item.amount)
            }
            None => return Ok(()),
        };
        Err(RowError::new("wrong_currency", message))
    }

    /// Returns the first of `names`, unless one of them is this firm's.
    pub(super) fn find_other_firm<'n>(&self, names: &'n [String]) -> Option<&'n String> {
        names.first().filter(|_| !self.names_own_firm(names))
    }

    fn names_own_firm(&self, names: &[String]) -> bool {
        let own_names = || self.context.names.iter().chain(&self.options.seller);
        names.iter().any(|name| own_names().any(|own_name| own_name == name || is_same_firm(own_name, name)))
    }

    fn find_conflict(
        &self,
        link: LinkId,
        item: &ImportItem,
        has_several_codes: bool,
    ) -> Result<Option<String>, ImportError> {
        if self.counterparties.has_code(&item.counterparty, &item.counterparty_aliases) {
            self.find_code_conflict(link, item, has_several_codes)
        } else {
            self.find_name_conflict(link, item, has_several_codes)
        }
    }

    /// Returns why `item` may not be of the peer whose name it has: the peer has taken the name after it opened `link`, an
    /// earlier trustline matches too, or the account codes differ.
    fn find_name_conflict(
        &self,
        link: LinkId,
        item: &ImportItem,
        has_several_codes: bool,
    ) -> Result<Option<String>, ImportError> {
        let (name, peer_name) = (&item.counterparty, &self.get_account(link).peer_name);
        let cause = match (self.counterparties.find_earlier_peer(name, link), self.find_former_name(link)?) {
            _ if has_several_codes => {
                format!("it has the name of {peer_name:?}, to which the node or another row gives another account code")
            }
            (Some(other_name), _) => format!("it matches both {other_name:?} and {peer_name:?}"),
            (None, Some(name)) => {
                format!("it matches only the new name of the firm that opened its trustline as {name:?}")
            }
            (None, None) => return Ok(None),
        };
        let code = item.counterparty_aliases.first().filter(|_| item.row.is_some()).unwrap_or(name);
        Ok(Some(format!("{cause}; set {code:?} as the account code of the right trustline")))
    }

    /// Returns why `item` may not be of the peer whose account code it has, but not its name: it has the name of another
    /// peer, or a row with that peer's name has another code.
    fn find_code_conflict(
        &self,
        link: LinkId,
        item: &ImportItem,
        has_several_codes: bool,
    ) -> Result<Option<String>, ImportError> {
        let (name, peer_name) = (&item.counterparty, &self.get_account(link).peer_name);
        let named_links = self.counterparties.find_named_customers(name, &item.counterparty_aliases);
        if named_links.contains(&link) {
            return Ok(None);
        }
        let mut cause = has_several_codes.then(|| "another row gives that firm another code".to_owned());
        for other in named_links {
            if self.find_former_name(other)?.is_none() {
                cause = Some(format!("the name of {:?}", self.get_account(other).peer_name));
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
    fn find_former_name(&self, link: LinkId) -> Result<Option<String>, ImportError> {
        let account = self.get_account(link);
        let peer_side = account.side.get_opposite();
        let first_name = self.read_stored_draft(link, |draft| {
            let numbers = draft.list_numbers(peer_side, DocumentKind::Open);
            let records =
                numbers.iter().filter_map(|(number, _)| draft.find_document(peer_side, DocumentKind::Open, number));
            let mut settings = records.flat_map(|record| record.document.get_settings());
            settings.find_map(|setting| if let Setting::Name(name) = setting { Some(name) } else { None })
        })?;
        Ok(first_name.filter(|name| !is_same_firm(name, &account.peer_name)))
    }

    /// Returns whether one of `rows` is an invoice of `link`, which shows that their counterparty is its peer.
    fn has_known_invoice(&self, link: LinkId, rows: Vec<Row>) -> Result<bool, ImportError> {
        self.read_draft(link, |draft| {
            let mut numbers = NumberIndex::new(self, draft.get_creditor(rows[0].side), &rows);
            rows.iter().any(|Row { item, .. }| match numbers.identify_item(draft, item) {
                Ok(DocumentMatch::Known(saved)) => {
                    saved.has_amount_of(item) || (item.issue_date.is_some() && saved.issue_date == item.issue_date)
                }
                _ => false,
            })
        })
    }
}

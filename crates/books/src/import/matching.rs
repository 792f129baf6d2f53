//! Checks a file's documents against the firm's trustlines and currency.

use std::collections::{BTreeSet, HashMap};

use super::ImportItem;
use crate::table::normalize_keyword;

/// The currencies that are written with `$` although their code does not end in `D`.
const OTHER_DOLLAR_SIGN_CURRENCIES: [&str; 6] = ["ARS", "CLP", "COP", "DOP", "MXN", "UYU"];

/// Why a document belongs to no trustline of this firm.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MatchError {
    /// No trustline matches.
    #[error(
        "no trustline has the account code or name {0:?}; invite that firm, or set it as a trustline's account code"
    )]
    UnknownCounterparty(String),
    /// Several trustlines match.
    #[error("{1} trustlines match {0:?}; set it as the account code of exactly one")]
    AmbiguousCounterparty(String, usize),
    /// The document is in another currency.
    #[error("the document is in {0}, but this firm's trustlines are in {1}")]
    WrongCurrency(String, String),
}

/// Finds trustlines by account code, in any letter case, or else by the letters and digits of the peer's name.
pub struct CounterpartyIndex {
    currency: String,
    indexes_by_code: HashMap<String, Vec<usize>>,
    indexes_by_name: HashMap<String, Vec<usize>>,
}

impl CounterpartyIndex {
    /// Indexes the peer name and account code of each trustline.
    pub fn new<'a>(currency: &str, trustlines: impl Iterator<Item = (&'a str, Option<&'a str>)>) -> Self {
        let mut indexes_by_code = HashMap::<_, Vec<_>>::new();
        let mut indexes_by_name = HashMap::<_, Vec<_>>::new();
        for (index, (name, code)) in trustlines.enumerate() {
            indexes_by_name.entry(normalize_keyword(name)).or_default().push(index);
            indexes_by_code.entry(code.unwrap_or_default().to_lowercase()).or_default().push(index);
        }
        indexes_by_name.remove("");
        indexes_by_code.remove("");
        Self { currency: currency.into(), indexes_by_code, indexes_by_name }
    }

    /// Returns the index of the trustline of `item`. An account code wins, because a peer chooses its own name.
    pub fn find_trustline(&self, item: &ImportItem) -> Result<usize, MatchError> {
        if let Some(currency) = item.currency.as_ref().filter(|currency| !self.is_own_currency(currency)) {
            return Err(MatchError::WrongCurrency(currency.clone(), self.currency.clone()));
        }
        let find_matches = |indexes: &HashMap<String, Vec<usize>>, normalize: fn(&str) -> String| -> BTreeSet<usize> {
            let keys = std::iter::once(&item.counterparty).chain(&item.counterparty_aliases);
            keys.filter_map(|key| indexes.get(&normalize(key))).flatten().copied().collect()
        };
        let mut matches = find_matches(&self.indexes_by_code, str::to_lowercase);
        if matches.is_empty() {
            matches = find_matches(&self.indexes_by_name, normalize_keyword);
        }
        match (matches.first(), matches.len()) {
            (None, _) => Err(MatchError::UnknownCounterparty(item.counterparty.clone())),
            (Some(index), 1) => Ok(*index),
            (_, count) => Err(MatchError::AmbiguousCounterparty(item.counterparty.clone(), count)),
        }
    }

    fn is_own_currency(&self, code_or_symbol: &str) -> bool {
        let own = self.currency.as_str();
        match code_or_symbol {
            "$" => own.ends_with('D') || OTHER_DOLLAR_SIGN_CURRENCIES.contains(&own),
            "€" => own == "EUR",
            "£" => matches!(own, "GBP" | "EGP" | "FKP" | "GIP" | "SHP"),
            "¥" => matches!(own, "JPY" | "CNY"),
            code => code == own,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::import::{ImportOptions, parse_file};

    fn match_row(row: &str) -> Result<usize, MatchError> {
        let trustlines =
            [("Nord Ltd.", None), ("Mill", Some("M-1")), ("MILL", Some("nord")), ("Nord", None), ("", None)];
        let text = format!("counterparty,amount,currency,number\n{row},1\n");
        let file = parse_file(text.as_bytes(), &ImportOptions::default()).unwrap();
        CounterpartyIndex::new("EUR", trustlines.into_iter()).find_trustline(&file.items[0])
    }

    #[test]
    fn prefers_an_account_code_to_a_name() {
        assert_eq!(["NORD LTD,5,", "m-1,5,", "Nord,5,"].map(match_row), [Ok(0), Ok(1), Ok(2)]);
        assert_eq!(match_row("Mill,5,"), Err(MatchError::AmbiguousCounterparty("Mill".into(), 2)));
        assert_eq!(match_row("M1,5,"), Err(MatchError::UnknownCounterparty("M1".into())));
        assert_eq!(match_row("?,5,"), Err(MatchError::UnknownCounterparty("?".into())));
    }

    #[test]
    fn checks_the_currency_code_or_symbol() {
        assert_eq!(["M-1,5,eur", "M-1,€5,"].map(match_row), [Ok(1), Ok(1)]);
        assert_eq!(match_row("M-1,5,SEK"), Err(MatchError::WrongCurrency("SEK".into(), "EUR".into())));
        assert_eq!(match_row("M-1,$5,"), Err(MatchError::WrongCurrency("$".into(), "EUR".into())));
    }
}

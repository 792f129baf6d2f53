//! Pagination of lists.

use std::fmt;
use std::str::FromStr;

use serde::Deserialize;
use sinbrook_reports::Page;
use utoipa::IntoParams;

use crate::ServiceError;

const DEFAULT_LIMIT: usize = 100;

const MAX_LIMIT: usize = 1000;

/// The parameters of every list.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The most items to return, from 1 to 1,000. The default is 100.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

impl PageQuery {
    /// Returns one query for the part of the cursor before `separator`, and one for the part after it.
    pub(crate) fn split_cursor(&self, separator: char) -> [Self; 2] {
        let mut parts = self.cursor.iter().flat_map(|cursor| cursor.splitn(2, separator));
        [(); 2].map(|()| Self { cursor: parts.next().map(Into::into), limit: self.limit })
    }

    /// Returns the validated `limit`.
    pub fn get_limit(&self) -> Result<usize, ServiceError> {
        match self.limit.unwrap_or(DEFAULT_LIMIT) {
            limit @ 1..=MAX_LIMIT => Ok(limit),
            limit => Err(ServiceError::bad_request(format!("limit {limit} is not in 1 to {MAX_LIMIT}"))),
        }
    }

    /// Returns the parsed `cursor`, or `None` for the first page.
    pub fn parse_cursor<T: FromStr>(&self) -> Result<Option<T>, ServiceError> {
        let parse = |cursor: &str| {
            cursor.parse().map_err(|_| ServiceError::bad_request(format!("cursor {cursor:?} is not one of this list")))
        };
        self.cursor.as_deref().filter(|cursor| !cursor.is_empty()).map(parse).transpose()
    }

    /// Returns the requested page of `items` in the order of their keys.
    pub fn select_page<T, U>(
        &self,
        items: impl IntoIterator<Item = T>,
        get_key: impl Fn(&T) -> SortKey,
        convert: impl FnMut(T) -> U,
    ) -> Result<Page<U>, ServiceError> {
        let mut rows = Vec::from_iter(items.into_iter().map(|item| (get_key(&item), item)));
        rows.sort_by(|first, second| first.0.cmp(&second.0));
        self.select_sorted_page(rows.into_iter(), convert)
    }

    /// Does the same for `rows` that are in that order, and reads none after the next page's first.
    pub(crate) fn select_sorted_page<T, U>(
        &self,
        rows: impl Iterator<Item = (SortKey, T)>,
        mut convert: impl FnMut(T) -> U,
    ) -> Result<Page<U>, ServiceError> {
        let (cursor, limit) = (self.parse_cursor::<SortKey>()?, self.get_limit()?);
        let mut rest = rows.skip_while(|(key, _)| Some(key) < cursor.as_ref());
        let items = rest.by_ref().take(limit).map(|(_, item)| convert(item)).collect();
        Ok(Page { items, next_cursor: rest.next().map(|(key, _)| key.to_string()) })
    }
}

/// The position of an item in its list: a rank, and bytes that order the items of one rank. It must be unique, and must not
/// depend on other items. A cursor is the key of its page's first item, so no change of other items moves an item between pages.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey(pub i64, pub Vec<u8>);

impl fmt::Display for SortKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}{}", self.0, if self.1.is_empty() { "" } else { "_" }, hex::encode(&self.1))
    }
}

impl FromStr for SortKey {
    type Err = Box<dyn std::error::Error>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (rank, bytes) = text.split_once('_').unwrap_or((text, ""));
        Ok(Self(rank.parse()?, hex::decode(bytes)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unchanged_items_are_on_one_page_whatever_is_added_or_removed_between_pages() {
        let get_key = |item: &i64| SortKey(item.div_euclid(3), item.rem_euclid(3).to_be_bytes().into());
        for changed_mask in 0..1 << 8 {
            let (mut query, mut listed) = (PageQuery { limit: Some(2), cursor: None }, Vec::new());
            for page_index in 0.. {
                // The odd items come and go.
                let is_present = |item: &i64| item % 2 == 0 || changed_mask >> ((item + 8) / 2) & 1 == page_index % 2;
                let page = query.select_page((-8..8).rev().filter(is_present), get_key, |item| item).unwrap();
                listed.extend(page.items.into_iter().filter(|item| item % 2 == 0));
                query.cursor = page.next_cursor;
                if query.cursor.is_none() {
                    break;
                }
            }
            assert_eq!(listed, Vec::from_iter((-8..8).step_by(2)));
        }
    }
}

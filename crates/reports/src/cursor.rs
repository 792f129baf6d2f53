//! Cursors that consist of two integers.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One page of a list.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    /// The items.
    pub items: Vec<T>,
    /// The `cursor` of the next page, or null on the last page.
    pub next_cursor: Option<String>,
}

/// The sort key of the last item of a page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor(pub i64, pub i64);

impl Cursor {
    /// The start of a list in descending order.
    pub const MAX: Self = Self(i64::MAX, i64::MAX);
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}_{}", self.0, self.1)
    }
}

impl FromStr for Cursor {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (first, second) = text.split_once('_').unwrap_or_default();
        Ok(Self(first.parse()?, second.parse()?))
    }
}

/// Returns the first `limit` of `rows`. A further row shows that there is a next page.
pub(super) fn build_page<T>(mut rows: Vec<(Cursor, T)>, limit: usize) -> Page<T> {
    let has_more = rows.len() > limit;
    rows.truncate(limit);
    let next_cursor = rows.last().filter(|_| has_more).map(|(cursor, _)| cursor.to_string());
    Page { items: rows.into_iter().map(|(_, item)| item).collect(), next_cursor }
}

//! Pagination of lists.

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

    /// Returns the requested page of `items`, for a list whose cursor is an offset.
    pub fn select_page<T, U>(
        &self,
        items: impl Iterator<Item = T>,
        convert: impl FnMut(T) -> U,
    ) -> Result<Page<U>, ServiceError> {
        let (offset, limit): (usize, _) = (self.parse_cursor()?.unwrap_or(0), self.get_limit()?);
        let mut rest = items.skip(offset);
        let items = rest.by_ref().take(limit).map(convert).collect();
        Ok(Page { items, next_cursor: rest.next().map(|_| (offset + limit).to_string()) })
    }
}

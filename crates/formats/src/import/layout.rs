//! How the columns of a file were read.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::error::ImportError;
use super::field::Field;

/// How one column is read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ColumnMeaning {
    /// Its name in the header, or else its position, as in `#3`.
    pub name: String,
    /// It is null while the column needs confirmation.
    pub field: Option<Field>,
    /// The start of its first value.
    pub example: String,
}

/// How the columns of a file are read. It is empty unless the file is CSV.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ColumnLayout {
    /// Every column, in the order of the file.
    pub columns: Vec<ColumnMeaning>,
    /// The columns that were not read.
    pub ignored_columns: Vec<String>,
    /// The entry to add to the node's [`ConfirmedLayouts`](super::format::ConfirmedLayouts).
    #[serde(skip)]
    pub confirmation: Option<(String, String)>,
}

impl ColumnLayout {
    /// Fails if a column needs confirmation.
    pub fn check_confirmed(&self) -> Result<(), ImportError> {
        let columns = self.columns.iter().filter(|column| column.field.is_none());
        let names: Vec<_> = columns.map(|column| format!("{:?} with {:?}", column.name, column.example)).collect();
        if names.is_empty() { Ok(()) } else { Err(ImportError::UnconfirmedLayout(names.join(", "))) }
    }
}

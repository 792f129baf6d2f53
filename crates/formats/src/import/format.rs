//! The options that say how to read a file, and its decoding.

use std::borrow::Cow;
use std::collections::BTreeMap;

use encoding_rs::{Encoding, UTF_8};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::dates::DateOrder;
use super::error::{ImportError, MAX_FILE_BYTES};
use super::item::FileSide;
use super::xml;
use crate::table::{DecimalSeparator, decode_text};

/// The confirmed `columns` option of each header. A key is the header's folded names, separated by commas.
pub type ConfirmedLayouts = BTreeMap<String, String>;

/// Resolves what a file leaves open.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FormatOptions {
    /// How to read a date such as `01/02/2027`. By default the other dates of the file must prove it.
    #[param(inline)]
    pub date_order: Option<DateOrder>,
    /// How to read an amount such as `1,240`. By default the other amounts of the file must prove it.
    #[param(inline)]
    pub decimal_separator: Option<DecimalSeparator>,
    /// The encoding of a file without a byte order mark, such as `windows-1252`. The default is UTF-8, or
    /// what an XML file declares.
    pub encoding: Option<String>,
    /// Column names by field, such as `counterparty=Kunde,number=Beleg,amount=Betrag`. An empty name ignores a field,
    /// and `#3` is the third column.
    pub columns: Option<String>,
    /// Confirms that the columns that are not understood change nothing. Unless it is a preview, the node remembers
    /// that and `columns` for this header.
    #[serde(default)]
    pub confirm_layout: bool,
    /// Whether a file of invoices lists `receivables` or `payables`. Unless it is a preview, the node remembers that for
    /// a file whose side needed confirmation.
    #[param(inline)]
    pub side: Option<FileSide>,
    /// What the node remembers.
    #[serde(skip)]
    pub confirmed_layouts: ConfirmedLayouts,
    /// Several files share `columns`, so a name applies only to those that have it.
    #[serde(skip)]
    pub has_shared_columns: bool,
    /// The currency of the amounts that name none.
    #[serde(skip)]
    pub default_currency: Option<String>,
    /// The name of this firm, which a title or a bank's record may have too.
    #[serde(skip)]
    pub own_name: String,
}

/// Returns the text of a file, in the encoding of its byte order mark, of `options` or of its XML declaration.
pub(super) fn decode_file<'a>(bytes: &'a [u8], options: &FormatOptions) -> Result<Cow<'a, str>, ImportError> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(ImportError::TooLarge);
    }
    if bytes.starts_with(b"PK\x03\x04") {
        return Err(ImportError::StorageReader);
    }
    let encoding = match &options.encoding {
        Some(label) => Encoding::for_label_no_replacement(label.as_bytes())
            .ok_or_else(|| ImportError::Option(format!("encoding {label:?} is unknown; an example is windows-1252")))?,
        None => xml::find_declared_encoding(bytes).unwrap_or(UTF_8),
    };
    decode_text(bytes, encoding).map_err(ImportError::Encoding)
}

pub(super) fn is_xml(text: &str) -> bool {
    text.trim_start().starts_with('<')
}

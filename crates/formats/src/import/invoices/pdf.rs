//! Extracts the e-invoice that a ZUGFeRD or Factur-X file embeds.
//!
//! Those files are PDF/A-3, which forbids encryption, and a PDF never nests one stream in another. So a scan for
//! streams finds the attachment without a parser of the object graph. `journal/import.md` compares it with two libraries.

use std::borrow::Cow;

use memchr::memmem;
use miniz_oxide::inflate::{TINFLStatus, decompress_to_vec_zlib_with_limit};

use super::syntax::SYNTAXES;
use crate::import::error::{ImportError, MAX_FILE_BYTES};

/// This much of a stream is inflated to tell XML from fonts, images and pages.
const PREFIX_BYTES: usize = 64;
/// An invoice has far fewer streams, and each costs the setup of a decompressor.
const MAX_STREAM_COUNT: usize = 100_000;

/// Returns whether `bytes` has the signature of a PDF file, which other bytes may precede.
pub fn is_pdf(bytes: &[u8]) -> bool {
    memmem::find(&bytes[..bytes.len().min(1024)], b"%PDF-").is_some()
}

/// Returns the bytes of the one e-invoice in `pdf`.
pub(super) fn extract_einvoice(pdf: &[u8]) -> Result<Cow<'_, [u8]>, ImportError> {
    let mut einvoice = None;
    let mut remaining_bytes = MAX_FILE_BYTES;
    for (index, stream) in list_streams(pdf).enumerate() {
        if index == MAX_STREAM_COUNT {
            return Err(ImportError::TooLarge);
        }
        let Some(xml) = decode_xml_stream(stream, remaining_bytes)? else { continue };
        remaining_bytes = remaining_bytes.saturating_sub(xml.len());
        if has_einvoice_root(&xml) && *einvoice.get_or_insert_with(|| xml.clone()) != xml {
            return Err(ImportError::Pdf("with several different e-invoices; import the right one as an XML file"));
        }
    }
    einvoice
        .ok_or(ImportError::Pdf("without a readable ZUGFeRD or Factur-X attachment; export the invoice as XML or CSV"))
}

/// Returns the bytes between each pair of the keywords `stream` and `endstream`.
fn list_streams(mut pdf: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let start =
            memmem::find_iter(pdf, b"stream").find(|&offset| pdf[..offset].trim_ascii_end().ends_with(b">>"))?;
        let rest = &pdf[start + b"stream".len()..];
        let (stream, rest) = rest.split_at(memmem::find(rest, b"endstream")?);
        pdf = rest;
        Some(stream.trim_ascii_start())
    })
}

/// Returns the content of `stream` if it is XML, either plain or compressed with the filter `FlateDecode`.
fn decode_xml_stream(stream: &[u8], max_bytes: usize) -> Result<Option<Cow<'_, [u8]>>, ImportError> {
    let is_xml =
        |bytes: &[u8]| bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii_start().starts_with(b"<");
    if is_xml(stream) {
        return Ok(Some(stream.into()));
    }
    if !is_xml(&decompress_to_vec_zlib_with_limit(stream, PREFIX_BYTES).unwrap_or_else(|error| error.output)) {
        return Ok(None);
    }
    match decompress_to_vec_zlib_with_limit(stream, max_bytes) {
        Ok(xml) => Ok(Some(xml.into())),
        Err(error) if error.status == TINFLStatus::HasMoreOutput => Err(ImportError::TooLarge),
        Err(_) => Ok(None),
    }
}

fn has_einvoice_root(xml: &[u8]) -> bool {
    let mut tags = xml.split(|byte| *byte == b'<').skip(1);
    tags.any(|tag| {
        let name = tag.split(|byte| byte.is_ascii_whitespace() || *byte == b'>').next().unwrap_or_default();
        let is_root = |(namespace, root): &(&str, &str)| {
            name.ends_with(root.as_bytes()) && memmem::find(tag, namespace.as_bytes()).is_some()
        };
        SYNTAXES.iter().flat_map(|syntax| syntax.roots).any(is_root)
    })
}

//! Finds elements of an XML document by paths of local names.

use std::collections::HashSet;

use encoding_rs::Encoding;
use jiff::ToSpan;
use jiff::civil::Date;
use quick_xml::events::Event;
use roxmltree::{Document, Node, ParsingOptions};
use sinbrook_protocol::Amount;

use super::dates::parse_date;
use crate::table::{DecimalSeparator, parse_decimal};

/// Bounds the memory of the parsed tree to about 300 MB. An indented camt.053 file has a node for each 9 bytes or more.
const MAX_XML_NODE_COUNT: u32 = (super::MAX_FILE_BYTES / 8) as u32;
/// The parser compares each attribute with the others of its element, and each namespace with the others in scope.
const MAX_NAME_COUNT: usize = 100;
/// Bounds the attributes, and the copies of the namespaces in scope that the parser makes for each declaration.
const MAX_TOTAL_NAME_COUNT: usize = 2_000_000;

/// Returns the encoding that the XML declaration at the start of `bytes` names.
pub(super) fn find_declared_encoding(bytes: &[u8]) -> Option<&'static Encoding> {
    let Ok(Event::Decl(declaration)) = quick_xml::Reader::from_reader(bytes.trim_ascii_start()).read_event() else {
        return None;
    };
    // A declaration that is readable as ASCII is not in UTF-16, whatever it says.
    Some(Encoding::for_label_no_replacement(declaration.encoding()?.ok()?.as_bytes())?.output_encoding())
}

/// Parses `text`. It refuses a DTD, and with it every entity that could expand or load a file.
pub(super) fn parse_document(text: &str) -> Result<Document<'_>, String> {
    check_attribute_counts(text)?;
    let options = ParsingOptions { nodes_limit: MAX_XML_NODE_COUNT, ..ParsingOptions::default() };
    Document::parse_with_options(text.trim_start(), options).map_err(|error| error.to_string())
}

/// Fails if the attributes or namespaces of `text` would take the parser more than linear time or memory.
fn check_attribute_counts(text: &str) -> Result<(), String> {
    let mut reader = quick_xml::Reader::from_str(text);
    let (mut prefixes, mut total_count) = (HashSet::new(), 0);
    loop {
        let element = match reader.read_event().map_err(|error| error.to_string())? {
            Event::Start(element) | Event::Empty(element) => element,
            Event::Eof => return Ok(()),
            _ => continue,
        };
        for (attribute, count) in element.attributes().with_checks(false).zip(1..) {
            let name = attribute.map_err(|error| error.to_string())?.key;
            total_count += 1;
            if name.as_namespace_binding().is_some() {
                prefixes.insert(name.into_inner().to_owned());
                total_count += prefixes.len();
            }
            if prefixes.len().max(count) > MAX_NAME_COUNT || total_count > MAX_TOTAL_NAME_COUNT {
                return Err(format!(
                    "it has more than {MAX_NAME_COUNT} namespace prefixes or attributes of one element, \
                     or more than {MAX_TOTAL_NAME_COUNT} in all"
                ));
            }
        }
    }
}

pub(super) fn find_elements<'a, 'input>(parent: Node<'a, 'input>, path: &str) -> Vec<Node<'a, 'input>> {
    path.split_terminator('/').fold(vec![parent], |elements, name| {
        elements.iter().flat_map(Node::children).filter(|child| child.tag_name().name() == name).collect()
    })
}

pub(super) fn get_element<'a, 'input>(parent: Node<'a, 'input>, path: &str) -> Result<Node<'a, 'input>, String> {
    find_elements(parent, path).first().copied().ok_or_else(|| describe_missing(path))
}

/// Returns the text of every element at `paths` that has any.
pub(super) fn list_texts(parent: Node, paths: &[&str]) -> Vec<String> {
    paths.iter().flat_map(|path| find_elements(parent, path)).filter_map(read_text).collect()
}

pub(super) fn find_text(parent: Node, paths: &[&str]) -> Option<String> {
    list_texts(parent, paths).into_iter().next()
}

pub(super) fn get_text(parent: Node, path: &str) -> Result<String, String> {
    find_text(parent, &[path]).ok_or_else(|| describe_missing(path))
}

/// Returns the earliest of the dates at `path`.
pub(super) fn read_first_date(parent: Node, path: &str) -> Result<Option<Date>, String> {
    let dates: Result<Vec<_>, _> = list_texts(parent, &[path]).iter().map(|text| parse_date(text, None)).collect();
    Ok(dates.map_err(|error| format!("element {path}: {error}"))?.into_iter().min())
}

/// Returns the end of the terms at `path`, which count days from `start`.
pub(super) fn read_term_end(parent: Node, path: &str, start: Option<Date>) -> Result<Option<Date>, String> {
    let Some((text, start)) = find_text(parent, &[path]).zip(start) else { return Ok(None) };
    let day_count = text.parse::<u16>().map_err(|_| format!("element {path}: {text:?} is no number of days"))?;
    Ok(Some(start.saturating_add(i32::from(day_count).days())))
}

pub(super) fn read_date(parent: Node, paths: &[&str]) -> Result<Option<Date>, String> {
    let date = find_text(parent, paths).map(|text| parse_date(&text, None));
    date.transpose().map_err(|error| format!("element {}: {error}", paths[0]))
}

/// Reads an `xs:decimal`, in which a comma is never valid.
pub(super) fn read_amount(element: Node) -> Result<Amount, String> {
    let (name, text) = (element.tag_name().name(), read_text(element).unwrap_or_default());
    if text.contains(',') {
        return Err(format!("element {name}: amount {text:?} has a comma; XML amounts have only a decimal point"));
    }
    parse_decimal(&text, Some(DecimalSeparator::Point)).map_err(|error| format!("element {name}: {error}"))
}

pub(super) fn sum_amounts(parent: Node, path: &str) -> Result<Amount, String> {
    let amounts: Result<Vec<_>, _> = find_elements(parent, path).into_iter().map(read_amount).collect();
    amounts.map(Amount::sum_capped)
}

pub(super) fn describe_missing(path: &str) -> String {
    format!("element {path} is missing or empty")
}

/// Returns the text of an element, which comments may interrupt, with its white space collapsed.
fn read_text(element: Node) -> Option<String> {
    let text: String = element.children().filter(Node::is_text).filter_map(|child| child.text()).collect();
    Some(text.split_whitespace().collect::<Vec<_>>().join(" ")).filter(|text| !text.is_empty())
}

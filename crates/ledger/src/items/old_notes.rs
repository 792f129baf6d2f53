//! What releases up to 0.4.0 have recorded about invoices that their imports did not post.
//!
//! Such a note is an `Amend` without settings. Its number lists each invoice as a letter for the cause, 10 hexadecimal
//! digits of the hash of its number, 6 of its amount, and the last digits of its year.

use super::{Allocator, Item, Position, Queue, Row};
use crate::numbers::get_number_key;
use crate::{Digest, Exclusion, Side};

const NOTE_PREFIX: &str = r#"note {"skipped":["#;
/// The rank of a verdict without a year.
const ANY_YEAR: i32 = -1;

impl Allocator<'_> {
    /// Stores the verdicts of the document of `creditor` with `number`, if that is such a note.
    pub fn add_old_verdicts(&mut self, creditor: Side, number: &str) {
        let Some(list) = number.strip_prefix(NOTE_PREFIX).and_then(|rest| rest.split('"').nth(3)) else { return };
        for (position, exclusion) in list.split(' ').filter_map(parse_verdict) {
            self.items.changes.write_row((Queue::Verdicts(creditor), position), Some(Row::Verdict(exclusion)));
        }
    }

    /// Excludes the imported `invoice` with `number` if a note has a verdict on it. One that a complete export lists is
    /// open, so a verdict that it was paid does not count.
    pub fn apply_old_verdict(&self, invoice: &mut Item, number: &str, is_listed: bool) {
        let queue = Queue::Verdicts(invoice.creditor);
        if !self.items.changes.may_have_rows(queue) {
            return;
        }
        let hash = Digest::compute(&[get_number_key(number).as_bytes()]).0;
        let sequence = hash[..5].iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
        let mut ranks = [invoice.issue_date.get_year() % 100, ANY_YEAR].into_iter();
        if let Some(Row::Verdict(exclusion)) =
            ranks.find_map(|rank| self.find_row((queue, Position { rank, sequence })))
            && !(is_listed && exclusion == Exclusion::Prepaid)
        {
            invoice.change_limits(|limits| limits.exclusion = limits.exclusion.or(Some(exclusion)));
        }
    }
}

fn parse_verdict(text: &str) -> Option<(Position, Exclusion)> {
    let exclusion = match text.get(..1)? {
        "p" => Exclusion::Assigned,
        "d" | "m" => Exclusion::Collected,
        "c" | "r" => Exclusion::Prepaid,
        _ => return None,
    };
    let rank = text.get(17..)?.parse::<u8>().map_or(ANY_YEAR, i32::from);
    Some((Position { rank, sequence: u64::from_str_radix(text.get(1..11)?, 16).ok()? }, exclusion))
}

//! The ids of payment runs, and the references of their payments.
//!
//! A reference is the run's id and an index. It is one word of 18 characters, which the shortest bank formats keep
//! whole, and no part of it looks like an invoice number. Only the two firms and their banks know it.

const PREFIX: &str = "SBK";
/// The first digit is not zero, because bank imports ignore leading zeros.
const RUN_NUMBERS: std::ops::Range<u64> = 1_000_000_000..10_000_000_000;
const REFERENCE_LENGTH: usize = 18;
/// The most announcements of one run.
pub const MAX_REFERENCE_COUNT: usize = 50_000;

/// Returns the id of a run that derives from `random_number`.
pub fn format_run_id(random_number: u64) -> String {
    format!("{PREFIX}{}", RUN_NUMBERS.start + random_number % (RUN_NUMBERS.end - RUN_NUMBERS.start))
}

/// Returns the reference of the announcement at `index` of the run with `run_id`.
pub fn format_reference(run_id: &str, index: usize) -> String {
    format!("{run_id}{:05}", index + 1)
}

/// Returns whether the `number` of an announcement is that of a run.
pub fn is_run_reference(number: &str) -> bool {
    let digits = number.strip_prefix(PREFIX).filter(|_| number.len() == REFERENCE_LENGTH);
    digits.is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_digit()))
}

/// Returns the references in `text`. A bank may change their letter case, or break them between two lines.
pub fn list_run_references(text: &str) -> Vec<String> {
    let text = text.replace([' ', ','], "").to_ascii_uppercase();
    let candidates = text.match_indices(PREFIX).filter_map(|(start, _)| text.get(start..start + REFERENCE_LENGTH));
    candidates.filter(|candidate| is_run_reference(candidate)).map(String::from).collect()
}

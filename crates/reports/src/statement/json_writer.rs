//! The JSON form of a statement.

use std::io::Write;

use super::{Evidence, Statement};
use crate::ReportError;

pub(super) fn write_json(
    statement: &Statement,
    evidence: Option<&Evidence>,
    output: &mut dyn Write,
) -> Result<(), ReportError> {
    let (header, list_name) = (serde_json::to_string(&statement.header)?, statement.header.statement.get_list_name());
    write!(output, "{{\"header\":{header},\n\"{list_name}\":[")?;
    let mut separator = "";
    let totals = statement.visit_records(|record| {
        writeln!(output, "{}", std::mem::replace(&mut separator, ","))?;
        Ok(output.write_all(&serde_json::to_vec(&record)?)?)
    })?;
    let totals: Vec<_> = totals.iter().map(|(name, amount)| format!("\"{name}\":\"{amount}\"")).collect();
    write!(output, "],\n\"totals\":{{{}}}", totals.join(","))?;
    if let Some(evidence) = evidence {
        write!(output, ",\n\"evidence\":")?;
        evidence.write_json(&statement.trustlines, output)?;
    }
    Ok(writeln!(output, "}}")?)
}

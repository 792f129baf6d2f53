//! `withdrawals.txt` and `refused.txt`: on each line the trustline and the outbox position of a document that was
//! withdrawn or refused.
//!
//! The files are apart from the ledger, so that an older copy of the ledger does not send such a document again.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::str::FromStr;

use sinbrook_protocol::TrustlineId;

use crate::files::build_private_options;

const FILE_NAME: &str = "withdrawals.txt";
/// It names a trustline by its link, which is all that the store knows.
pub(crate) const REFUSED_FILE_NAME: &str = "refused.txt";

/// Appends a withdrawal durably. It blocks.
pub(crate) fn save_withdrawal(data_directory: &Path, trustline: TrustlineId, position: u64) -> io::Result<()> {
    append_positions(data_directory, FILE_NAME, &[(trustline, position)])
}

/// Returns every saved withdrawal.
pub(crate) fn load_withdrawals(data_directory: &Path) -> io::Result<Vec<(TrustlineId, u64)>> {
    load_positions(data_directory, FILE_NAME)
}

/// Appends `positions` durably to the file `name`. It blocks unless there are none.
pub(crate) fn append_positions(data_directory: &Path, name: &str, positions: &[(impl Display, u64)]) -> io::Result<()> {
    if positions.is_empty() {
        return Ok(());
    }
    let mut file = build_private_options().append(true).open(data_directory.join(name))?;
    // The line break comes first, because a crash may have left the last line incomplete.
    let text: String = positions.iter().map(|(trustline, position)| format!("\n{trustline} {position}")).collect();
    file.write_all(text.as_bytes())?;
    file.sync_data()?;
    File::open(data_directory)?.sync_all()
}

/// Returns every position in the file `name`.
pub(crate) fn load_positions<T: FromStr>(data_directory: &Path, name: &str) -> io::Result<Vec<(T, u64)>> {
    let bytes = match fs::read(data_directory.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let parse_line = |line: &str| {
        let (trustline, position) = line.split_once(' ')?;
        trustline.parse().ok().zip(position.parse().ok())
    };
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(parse_line).collect())
}

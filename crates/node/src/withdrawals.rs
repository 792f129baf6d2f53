//! `withdrawals.txt`: on each line the trustline and the outbox position of a withdrawn document.
//!
//! The file is apart from the ledger, so that an older copy of the ledger does not send such a document again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use sinbrook_protocol::TrustlineId;

use crate::files::build_private_options;

const FILE_NAME: &str = "withdrawals.txt";

/// Appends a withdrawal durably. It blocks.
pub(crate) fn save_withdrawal(data_directory: &Path, trustline: TrustlineId, position: u64) -> io::Result<()> {
    let mut file = build_private_options().append(true).open(data_directory.join(FILE_NAME))?;
    // The line break comes first, because a crash may have left the last line incomplete.
    file.write_all(format!("\n{trustline} {position}").as_bytes())?;
    file.sync_data()?;
    File::open(data_directory)?.sync_all()
}

/// Returns every saved withdrawal.
pub(crate) fn load_withdrawals(data_directory: &Path) -> io::Result<Vec<(TrustlineId, u64)>> {
    let bytes = match fs::read(data_directory.join(FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let parse_line = |line: &str| {
        let (trustline, position) = line.split_once(' ')?;
        trustline.parse().ok().zip(position.parse().ok())
    };
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(parse_line).collect())
}

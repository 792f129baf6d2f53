//! A backup is an `age` file whose passphrase is the recovery phrase, so `age --decrypt` opens it too.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};

use age::{DecryptError, Decryptor, Encryptor, scrypt};

use crate::DirectoryError;
use crate::phrase::RecoveryPhrase;

const MAGIC: &[u8] = b"age-encryption.org/";
/// The phrase has 256 random bits, so stretching it adds nothing.
const WORK_FACTOR: u8 = 10;

/// Writes `input` to `output`, encrypted with `phrase`.
pub(super) fn encrypt_file(mut input: &File, output: &File, phrase: &RecoveryPhrase) -> io::Result<()> {
    let mut recipient = scrypt::Recipient::new(phrase.to_string().into());
    recipient.set_work_factor(WORK_FACTOR);
    let encryptor = Encryptor::with_recipients([&recipient as _].into_iter()).map_err(io::Error::other)?;
    let mut writer = encryptor.wrap_output(BufWriter::new(output))?;
    io::copy(&mut input, &mut writer)?;
    writer.finish()?.flush()
}

/// Returns a reader of the plain content of the backup in `file`. It tries each of `phrases` on an encrypted one.
pub(crate) fn open_backup<'a>(
    mut file: &'a File,
    phrases: &[RecoveryPhrase],
) -> Result<Box<dyn Read + 'a>, DirectoryError> {
    let describe_damage = |error: &dyn std::fmt::Display| DirectoryError::Damaged(error.to_string());
    let mut input = BufReader::new(file);
    if !input.fill_buf().is_ok_and(|start| start.starts_with(MAGIC)) {
        return Ok(Box::new(input));
    }
    for phrase in phrases {
        file.rewind().map_err(|error| describe_damage(&error))?;
        let identity = scrypt::Identity::new(phrase.to_string().into());
        let decryptor = Decryptor::new_buffered(BufReader::new(file));
        match decryptor.and_then(|decryptor| decryptor.decrypt([&identity as _].into_iter())) {
            Ok(reader) => return Ok(Box::new(reader)),
            Err(DecryptError::DecryptionFailed | DecryptError::KeyDecryptionFailed) => {}
            Err(error) => return Err(describe_damage(&error)),
        }
    }
    Err(DirectoryError::NeedsPhrase)
}

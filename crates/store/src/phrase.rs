//! The recovery phrase: a firm's current private key as the 24 words of BIP 39.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use bip39::Mnemonic;
use sinbrook_platform::files::read_text_file;
use sinbrook_protocol::Identity;

use crate::config::{ConfigError, IDENTITY_FILE_NAME, load_identity, parse_key_file};

const WORD_COUNT: usize = 24;

/// The seed of one key. Whoever has it can act as the firm, and decrypt its backups and its recovery record.
#[derive(Clone, PartialEq)]
pub struct RecoveryPhrase([u8; 32]);

impl RecoveryPhrase {
    /// Returns the phrase of each key in the text of an `identity.key`, the current one first.
    pub fn list_phrases(key_text: &str) -> Vec<Self> {
        parse_key_file(key_text).into_iter().flat_map(|(_, seeds)| seeds).rev().map(Self).collect()
    }

    /// Returns the phrase of the current key in `data_directory`.
    pub fn load(data_directory: &Path) -> Result<Self, ConfigError> {
        load_identity(data_directory)?;
        let phrases = Self::list_phrases(&read_text_file(&data_directory.join(IDENTITY_FILE_NAME))?);
        phrases.into_iter().next().ok_or_else(|| ConfigError::MissingKey(data_directory.into()))
    }

    /// Returns the key pair. It lacks the firm's first key and the replaced ones, which the locator has.
    pub fn to_identity(&self) -> Identity {
        Identity::from_seed(self.0)
    }
}

impl fmt::Display for RecoveryPhrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Mnemonic::from_entropy(&self.0).expect("BIP 39 encodes 256 bits").fmt(formatter)
    }
}

impl FromStr for RecoveryPhrase {
    type Err = String;

    /// Ignores letter case, numbering and punctuation. No error quotes a word, because it may reach a log.
    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.to_lowercase();
        let words =
            Vec::from_iter(text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()));
        if words.len() != WORD_COUNT {
            return Err(format!("the recovery phrase has {WORD_COUNT} words, but {} were given", words.len()));
        }
        match Mnemonic::parse_normalized(&words.join(" ")) {
            Ok(mnemonic) => Ok(Self(std::array::from_fn(|index| mnemonic.to_entropy_array().0[index]))),
            Err(bip39::Error::UnknownWord(index)) => {
                Err(format!("word {} of the recovery phrase is misspelled", index + 1))
            }
            Err(_) => Err("the recovery phrase has a wrong word, or its words are in the wrong order".into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_a_numbered_phrase_and_names_each_mistake() {
        let text = RecoveryPhrase([0x7f; 32]).to_string();
        assert!(text.starts_with("legal winner thank year wave sausage worth useful") && text.ends_with("worth title"));
        let numbered =
            text.split(' ').enumerate().map(|(index, word)| format!("{}. {}\r\n", index + 1, word.to_uppercase()));
        assert!(String::from_iter(numbered).parse() == Ok(RecoveryPhrase([0x7f; 32])));
        for (old, new, expected) in
            [("legal ", "", "23 were"), ("winner", "winer", "word 2 "), ("legal winner", "winner legal", "order")]
        {
            let error = text.replacen(old, new, 1).parse::<RecoveryPhrase>().err().unwrap();
            assert!(error.contains(expected), "{error}");
        }
    }
}

//! Asks for the recovery phrase, and prints it.

use std::io::{self, IsTerminal, Read, Write};

use anyhow::{Context, anyhow, ensure};
use sinbrook_store::phrase::RecoveryPhrase;

pub const PHRASE_VARIABLE: &str = "SINBROOK_RECOVERY_PHRASE";
/// What to do after [`print_phrase`] has failed on the phrase of a new key.
pub const NEW_KEY_ADVICE: &str = "the key is replaced, so run `sinbrook recovery-phrase` and `sinbrook key`";
const MAX_PHRASE_BYTES: u64 = 4096;

/// Returns the phrase from the environment or from standard input. An argument would show in the list of processes.
pub fn ask_phrase() -> anyhow::Result<RecoveryPhrase> {
    let mut text = std::env::var(PHRASE_VARIABLE).unwrap_or_default();
    if text.is_empty() && io::stdin().is_terminal() {
        eprintln!("Type the 24 words of the recovery phrase. An empty line ends the input.");
        let count_words =
            |text: &str| text.split_whitespace().filter(|word| word.contains(char::is_alphabetic)).count();
        while count_words(&text) < 24 && io::stdin().read_line(&mut text)? > 2 {}
    } else if text.is_empty() {
        io::stdin().take(MAX_PHRASE_BYTES).read_to_string(&mut text)?;
    }
    ensure!(!text.trim().is_empty(), "give the recovery phrase in {PHRASE_VARIABLE} or on standard input");
    text.parse().map_err(|message: String| anyhow!(message))
}

/// Prints `text`, which has a recovery phrase. Unlike other output, it fails with `advice` if the reader has ended.
pub fn print_phrase(text: &str, advice: &str) -> anyhow::Result<()> {
    let result = writeln!(io::stdout(), "{text}").and_then(|()| io::stdout().flush());
    result.with_context(|| format!("cannot print the recovery phrase; {advice}"))
}

/// Returns `phrase` with what its owner must know.
pub fn format_phrase(phrase: &str) -> String {
    let rows =
        Vec::from_iter(phrase.split(' ')).chunks(8).map(|words| words.join(" ")).collect::<Vec<_>>().join("\n  ");
    format!(
        "Recovery phrase:\n  {rows}\nWrite it on paper, and keep it away from this computer. A new computer needs it to \
         recover from a partner or a backup, and whoever has it can act as your firm."
    )
}

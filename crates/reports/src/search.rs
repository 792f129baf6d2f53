//! The `search` parameter of lists.

use serde::Deserialize;

/// A text to find within others, in any letter case. The default matches every text.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "String")]
pub struct Search(String);

impl From<String> for Search {
    fn from(text: String) -> Self {
        Self(text.trim().to_lowercase())
    }
}

impl Search {
    /// Returns the text to find, in lower case.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns whether one of `texts` contains the text to find.
    pub fn is_match<const COUNT: usize>(&self, texts: [&str; COUNT]) -> bool {
        self.0.is_empty() || texts.iter().any(|text| text.to_lowercase().contains(&self.0))
    }
}

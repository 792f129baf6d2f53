//! The binary form of entries, frames and stored records.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Bytes are not the binary form of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed binary value: {0}")]
pub struct DecodeError(String);

/// Returns the binary form of `value`, which frames, hashes and stores use.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("protocol types serialize without error")
}

/// Parses the result of [`encode`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError(error.to_string()))
}

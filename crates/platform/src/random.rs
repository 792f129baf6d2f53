//! The operating system's secure random number generator.

/// Returns random bytes that are fit for keys and tokens.
pub fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).expect("the operating system provides random numbers");
    bytes
}

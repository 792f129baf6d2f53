//! Reads the files that accounting programs and banks export. Nothing here needs a node.

pub mod calendar;
pub mod import;
pub mod numbers;
pub mod table;
#[cfg(any(test, feature = "test-support"))]
pub mod test_support;

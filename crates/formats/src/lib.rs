//! Reads the files that accounting programs and banks export. Nothing here needs a node.

pub mod bank_details;
pub mod calendar;
pub mod import;
pub mod numbers;
pub mod run_references;
pub mod table;
#[cfg(any(test, feature = "test-support"))]
pub mod test_support;

//! Sinbrook's bookkeeping: the files that a firm imports, and the lists, statements and exports that it reads.

pub mod calendar;
pub mod import;
pub mod numbers;
pub mod payments;
pub mod report;
pub mod table;

use sinbrook_sqlite::{row_store, sql};

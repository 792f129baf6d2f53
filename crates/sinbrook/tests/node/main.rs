//! Tests of real node processes, through the command line and the HTTP API.

mod api;
mod books;
mod import;
mod peers;
mod recovery;
mod support;

//! Tests of real node processes, through the command line and the HTTP API.

mod api;
mod books;
mod peers;
mod recovery;
mod support;

//! The `sinbrook` command line.

fn main() {}

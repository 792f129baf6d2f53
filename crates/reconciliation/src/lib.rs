//! Turns imports and news of money into documents. Each planner is a function of its input and of the logs.

pub mod import;
#[cfg(test)]
mod memory_log;
pub mod payments;

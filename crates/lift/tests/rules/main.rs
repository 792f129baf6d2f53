//! One directed test for each rule, on one node whose neighbours the test plays.

mod deadlines;
mod fixture;
mod reachability;
mod recovery;
mod unlock;
mod verdicts;

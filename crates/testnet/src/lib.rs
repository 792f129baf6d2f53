//! Test networks: workloads, real processes, the simulator and the checks that both share.

pub mod checker;
pub mod generate;
pub mod optimum;
pub mod report;
pub mod simulator;
pub mod workload;

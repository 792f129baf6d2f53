//! Test networks: workloads, real processes, the simulator and the checks that both share.

pub mod checker;

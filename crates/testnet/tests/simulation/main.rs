//! Fault tests of the real node in the simulator. `docs/promises.md` says which test covers which promise.

mod campaign;
mod invariants;

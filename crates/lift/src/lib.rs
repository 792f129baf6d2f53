//! Lifts: the hash-locked commit that cancels one debt cycle. `docs/lifts.md` has a worked example and the rule tables.
//!
//! On each edge, the end that gives up value is *upstream*: the creditor of a cancel, and the debtor of a restore. The
//! initiator reserves the amount under a hash lock on its downstream edge, and each intermediary does the same once its
//! upstream reservation is durable at both ends. When the reservation returns, the initiator reveals the secret to both
//! neighbours, and commits spread both ways. Each node reaches one verdict for both of its edges, and an edge is settled
//! when both of its ends have signalled one.
//!
//! | Module | Content |
//! |---|---|
//! | `record`, `lift` | One lift's stored and volatile state |
//! | `rules` | The verdict, signal and settlement tables |
//! | `schedule`, `age` | The timeouts, and the clock on which the long ones count |
//! | `participant` | [`Participant`], which applies all of that to one node's lifts |

mod age;
mod format_1;
mod lift;
mod participant;
mod reachability;
mod record;
mod rules;
mod schedule;
mod table;

pub use format_1::LiftRecordV1;
pub use participant::{LiftOutput, LiftRequest, NextHop, Participant, ReservationStatus};
pub use record::{AwaitedEdge, Direction, LiftRecord, Split, SplitEdge};
pub use rules::Signal;
pub use schedule::{RECOVERY_PERIOD, STAGGER, Schedule};
pub use table::MAX_UNFORWARDED_LIFTS;

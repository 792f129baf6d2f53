//! A model test of payments and imports, on real node processes.
//!
//! Each seed draws a firm's true accounts with one customer, and sends them to its node by every route. The oracle
//! checks the node after each step. At the end the owner decides truthfully, and the node must show the true balance
//! without a hold. Every fifth seed is ordinary work, which must raise no question.
//!
//! | Variable | Meaning |
//! |---|---|
//! | `SINBROOK_MODEL_SEEDS` | Seeds and ranges, such as `7,1000..11000` |
//! | `SINBROOK_MODEL_PROGRAM` | Another `sinbrook` program |
//! | `SINBROOK_MODEL_STRICT` | If it is set, the seeds include the open bugs |
//! | `SINBROOK_MODEL_REDUCTIONS` | How many failing histories are reduced and printed. Each may take minutes, so it is 0 by default |
//! | `SINBROOK_MODEL_REVIEW_SECONDS` | The timeout for holds that follow in the background; 30 by default. A lower one speeds up reductions |
//! | `SINBROOK_MODEL_HISTORY` | A file with a printed history, which runs instead of the seeds |
//!
//! No program could tell these from ordinary work, so the seeds lack them: a statement between two equal payments of one
//! day, an undated typed payment that is a part of a deduction or of an unknown one, and what only a lost disk had. The
//! exclusions for open bugs are in `exclusions.rs`, and that of bug 378 in `run.rs`. `journal/payment-model.md` lists both kinds.
//!
//! `TMPDIR=/dev/shm` keeps the nodes' directories in memory. `preload.c` sets their date, and needs x86-64.

#![cfg(all(target_arch = "x86_64", target_os = "linux"))]

mod accounts;
mod bugs;
mod double_bookings;
mod exclusions;
mod files;
mod generator;
mod history;
mod nodes;
mod open_bugs;
mod oracle;
mod owner;
mod paid_debt;
mod refusals;
mod remainders;
mod returns;
mod run;
mod runner;
#[expect(dead_code, reason = "this test needs only the addresses")]
#[path = "../node/support.rs"]
mod support;
mod view;

#[test]
fn books_each_payment_once_and_clears_no_paid_debt() {
    runner::check_seeds();
}

//! Bank transfers: each is booked once, by whichever routes it arrives.

mod announcements;
mod conservation;
mod deductions;
mod disconnects;
mod doubts;
mod files;
mod fixture;
mod guesses;
mod holds;
mod memory;
mod open_bugs;
mod other_payers;
mod presumed_invoices;
mod property;
mod recovery;
mod refunds_at_both_ends;
mod restores;
mod returns;
mod reviews;
mod statements;
mod typed;
mod unposted_invoices;

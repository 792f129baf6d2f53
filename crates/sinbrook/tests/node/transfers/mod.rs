//! Bank transfers: each is booked once, by whichever routes it arrives.

mod disconnects;
mod files;
mod fixture;
mod property;
mod recovery;
mod statements;
mod typed;

//! Tells two equal rows of separate files from one row of overlapping files, by the other rows of their day.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use sinbrook_books::import::bank::BankTransaction;
use sinbrook_protocol::{Amount, Digest};

/// The rows that a file has on the booking date of one row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowContext {
    /// A Bloom filter of their amounts, with one bit for each.
    amount_mask: u64,
    /// The amounts of those directly above and below the row.
    neighbors: [Option<Amount>; 2],
}

impl RowContext {
    /// Returns the context of each credit of `transactions` that has neither a bank reference nor a balance.
    pub fn list_contexts(transactions: &[BankTransaction]) -> Vec<Option<Self>> {
        let mut masks = HashMap::<_, u64>::new();
        for transaction in transactions {
            let bit_index = Digest::compute(&[&transaction.amount.0.to_le_bytes()]).0[0] % 64;
            *masks.entry(transaction.booking_date).or_default() |= 1 << bit_index;
        }
        let build_context = |(index, transaction): (usize, &BankTransaction)| {
            let find_amount = |index| {
                let neighbor = transactions
                    .get(index)
                    .filter(|other: &&BankTransaction| other.booking_date == transaction.booking_date);
                neighbor.map(|neighbor| neighbor.amount)
            };
            let neighbors = [index.wrapping_sub(1), index + 1].map(find_amount);
            (transaction.amount > Amount::ZERO && transaction.bank_reference.is_none() && transaction.balance.is_none())
                .then(|| Self { amount_mask: masks[&transaction.booking_date], neighbors })
        };
        transactions.iter().enumerate().map(build_context).collect()
    }

    /// Returns whether two files cannot be overlapping exports of one list: each has a row of the day that the other
    /// lacks, and not merely beyond its start or its end.
    pub fn is_contradiction((first, second): (Self, Self)) -> bool {
        let mut neighbors = first.neighbors.into_iter().zip(second.neighbors);
        first.amount_mask & !second.amount_mask != 0
            && second.amount_mask & !first.amount_mask != 0
            && neighbors.any(|(first, second)| first.zip(second).is_some_and(|(first, second)| first != second))
    }
}

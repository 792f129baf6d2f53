//! A write buffer in front of the table `items`. An item that later entries pay while it is in the buffer is written
//! and indexed once, in its final state.

use std::collections::btree_map::{BTreeMap, Entry};

use rusqlite::{Connection, Result, params};
use sinbrook_protocol::wire;
use sinbrook_sqlite::sql::execute_statement;

use crate::database::{BLOCK_SIZE, EntryId, Item, ItemKind};

const CAPACITY: usize = 4_096;

/// The unwritten items of one trustline.
#[derive(Default)]
pub(super) struct ItemBuffer {
    /// Those that the table lacks, in log order.
    new_items: Vec<Item>,
    changed_items: BTreeMap<EntryId, Item>,
}

impl ItemBuffer {
    /// Adds the item of the latest entry.
    pub fn add_item(&mut self, connection: &Connection, item: Item) -> Result<()> {
        self.new_items.push(item);
        self.write_if_full(connection)
    }

    /// Returns the item with `id`, whose changes the next `write_items` saves.
    pub fn load_item(&mut self, connection: &Connection, id: EntryId) -> Result<&mut Item> {
        self.write_if_full(connection)?;
        if let Ok(index) = self.new_items.binary_search_by_key(&id, |item| item.id) {
            return Ok(&mut self.new_items[index]);
        }
        Ok(match self.changed_items.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Item::read(connection, id)?),
        })
    }

    fn write_if_full(&mut self, connection: &Connection) -> Result<()> {
        if self.new_items.len() + self.changed_items.len() < CAPACITY { Ok(()) } else { self.write_items(connection) }
    }

    /// Moves every item to the table.
    pub fn write_items(&mut self, connection: &Connection) -> Result<()> {
        let Self { new_items, changed_items } = std::mem::take(self);
        changed_items.values().try_for_each(|item| update_item(connection, item))?;
        new_items.iter().try_for_each(|item| insert_item(connection, item))?;
        index_numbers(connection, &new_items)
    }
}

fn encode_causes(item: &Item) -> Option<Vec<u8>> {
    (!item.causes.is_empty()).then(|| wire::encode(&item.causes))
}

fn insert_item(connection: &Connection, item: &Item) -> Result<()> {
    let row = params![
        item.id.0,
        item.booked_at.0,
        item.kind,
        item.direction,
        item.number,
        item.amount.0,
        item.issue_date.map(|date| date.0),
        item.due_date.map(|date| date.0),
        item.remainder.0,
        item.held_amount.0,
        item.is_unapproved,
        item.credited_amount.0,
        item.get_status_column(),
        encode_causes(item),
        item.was_provisional,
        item.is_raised,
    ];
    execute_statement(connection, "INSERT INTO items VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", row)
}

fn update_item(connection: &Connection, item: &Item) -> Result<()> {
    let sql = "UPDATE items SET remainder = ?, held_amount = ?, is_unapproved = ?, credited_amount = ?, status = ?,
               causes = ?, is_raised = ?, due_date = ? WHERE id = ?";
    let Item { id, remainder, held_amount, is_unapproved, credited_amount, .. } = item;
    let row = params![
        remainder.0,
        held_amount.0,
        is_unapproved,
        credited_amount.0,
        item.get_status_column(),
        encode_causes(item),
        item.is_raised,
        item.due_date.map(|date| date.0),
        id.0
    ];
    execute_statement(connection, sql, row)
}

/// Makes the documents among `items`, which are new and in log order, visible to searches.
fn index_numbers(connection: &Connection, items: &[Item]) -> Result<()> {
    let sql = "INSERT INTO number_blocks VALUES (?1, ?2, ?3, ?4)
               ON CONFLICT DO UPDATE SET last_booked_at = ?3, numbers = numbers || char(10) || ?4";
    let documents: Vec<_> =
        items.iter().filter(|item| !matches!(item.kind, ItemKind::Lift | ItemKind::StatedCredit)).collect();
    let get_block_id = |item: &Item| item.id.0 - item.id.0 % BLOCK_SIZE;
    documents.chunk_by(|first, second| get_block_id(first) == get_block_id(second)).try_for_each(|block| {
        let numbers = Vec::from_iter(block.iter().map(|item| item.number.to_lowercase())).join("\n");
        let (first, last) = (block[0], block[block.len() - 1]);
        execute_statement(connection, sql, params![get_block_id(first), first.booked_at.0, last.booked_at.0, numbers])
    })
}

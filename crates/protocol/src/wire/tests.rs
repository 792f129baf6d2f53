use sinbrook_ledger::{Document, DocumentBody, Entry, EntryRules, Origin, Signature};

use super::*;

fn decode_messages(encoded_messages: &[Vec<u8>]) -> Result<Vec<Message>, DecodeError> {
    let mut bytes = encode(&Frame::default());
    bytes.pop();
    bytes.extend(encode(encoded_messages));
    decode::<Frame>(&bytes).map(|frame| frame.messages)
}

#[test]
fn skips_only_messages_of_loop_detection_and_of_later_releases() {
    assert_eq!(encode(&Message::Unknown), [FIRST_OPTIONAL_TAG + 1]);
    for tag in 0..20 {
        let result = decode_messages(&[vec![tag, 0xff, 0xff], encode(&Message::Ping)]);
        assert_eq!(result.ok(), (tag >= FIRST_OPTIONAL_TAG).then(|| vec![Message::Unknown, Message::Ping]));
    }
}

#[test]
fn refuses_small_frames_that_are_large_in_memory() {
    let operation = Operation::Document(Document { number: String::new(), body: DocumentBody::Close });
    let entry = Entry { booked_at: Time(0), origin: Origin::Sequencer, rules: EntryRules::VERSION_4, operation };
    for (message_count, entry_count, is_accepted) in [(16, 128, true), (17, 128, false), (1, 129, false)] {
        let (entries, signature) = (vec![entry.clone(); entry_count], Signature([0; 64]));
        let message = Message::from(LedgerMessage::Entries { first_sequence: 1, entries, signature });
        assert_eq!(decode_messages(&vec![encode(&message); message_count]).is_ok(), is_accepted);
    }
}

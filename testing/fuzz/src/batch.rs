//! The batch calls' binary encoding in both directions, and the routes that a client is sent.

use freshet_core::StreamName;
use freshet_core::batch::{self, Bounded, Delivery, Follow, Routes};
use freshet_core::stream::{Answer, Chunk, Outcome};

use crate::assert_travels;

pub fn run(input: &[u8]) -> Option<()> {
    let (kind, mut message) = input.split_first()?;
    match kind % 5 {
        0 => {
            let items = batch::decode_items(message).ok()?;
            assert_travels(&items);
            batch::check(&Vec::from_iter(items.into_iter().map(|it| it.item))).ok()?;
        }
        1 => assert_travels(&batch::decode::<Bounded<Follow>>(message).ok()?.0),
        2 => batch::decode_results(message).ok()?.iter().for_each(use_outcome),
        3 => {
            while let Some(delivery) = batch::unframe::<Delivery>(&mut message).ok()? {
                assert_travels(&delivery);
                delivery.chunk.iter().for_each(use_chunk);
            }
        }
        _ => {
            let routes: Routes = serde_json::from_slice(message).ok()?;
            assert!(routes.index_of(&StreamName::new("s").ok()?)? < routes.shards.len());
        }
    }
    Some(())
}

pub(crate) fn use_outcome(outcome: &Outcome) {
    assert_travels(outcome);
    if let Ok(Answer::Read(chunk)) = outcome {
        use_chunk(chunk);
    }
}

fn use_chunk(chunk: &Chunk) {
    let counted: u64 = chunk.spans.iter().map(|span| span.bodies.count()).sum();
    assert_eq!(chunk.bodies().count() as u64, counted);
    for span in &chunk.spans {
        let rest = span.clone().starting_at(chunk.start);
        assert!(rest.is_none_or(|rest| rest.end() == span.end() && rest.first >= chunk.start));
    }
}

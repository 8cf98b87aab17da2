//! Records that tell their marks, and betray any change to their bytes or their headers.

use freshet_checker::Mark;
use freshet_core::{Bodies, Headers, Record};

/// Packs records, each of which is given as its mark and its length in words.
pub fn pack(records: impl Iterator<Item = (Mark, usize)>) -> Bodies {
    let bodies = Vec::from_iter(records.map(|(mark, words)| (mark, body(mark, words))));
    let records = bodies.iter().map(|(mark, body)| Record { headers: headers(*mark), body });
    Bodies::from_records(records).expect("records are small")
}

/// One record in four has a header.
fn headers(mark: Mark) -> Headers<'static> {
    let header = mark.is_multiple_of(4).then(|| ("mark", mark.to_string()));
    Headers::new(header).expect("it is small")
}

fn body(mark: Mark, words: usize) -> Vec<u8> {
    let word = |at: u64| if at == 0 { mark } else { (mark ^ words as u64).wrapping_mul(!at << 7) };
    (0..words as u64).flat_map(|at| word(at).to_le_bytes()).collect()
}

pub fn mark_of(record: Record) -> Mark {
    let is_intact = |&mark: &Mark| {
        record == Record { headers: headers(mark), body: &body(mark, record.body.len() / 8) }
    };
    let mark = record.body.first_chunk().map(|&word| Mark::from_le_bytes(word));
    mark.filter(is_intact).expect("a record came back changed")
}

pub fn marks_of(bodies: &Bodies) -> Vec<Mark> {
    bodies.records().map(mark_of).collect()
}

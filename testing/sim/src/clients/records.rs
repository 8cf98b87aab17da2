//! Records that tell their marks, and betray any change to their bytes.

use freshet_checker::Mark;
use freshet_core::Bodies;

pub fn body(mark: Mark, words: usize) -> Vec<u8> {
    let word = |at: u64| if at == 0 { mark } else { (mark ^ words as u64).wrapping_mul(!at << 7) };
    (0..words as u64).flat_map(|at| word(at).to_le_bytes()).collect()
}

pub fn mark_of(record: &[u8]) -> Mark {
    let mark = record.first_chunk().map(|&word| Mark::from_le_bytes(word));
    mark.filter(|&mark| record == body(mark, record.len() / 8)).expect("a record came back changed")
}

pub fn marks_of(bodies: &Bodies) -> Vec<Mark> {
    bodies.iter().map(mark_of).collect()
}

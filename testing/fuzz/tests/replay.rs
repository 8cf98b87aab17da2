//! Replays what fuzzing has kept: the inputs that cover the most, and each that once found a bug.

use std::fs::{self, File};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, panic};

use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::read::GzDecoder;
use freshet_fuzz::TARGETS;

#[test]
fn no_kept_input_breaks_a_decoder_or_what_lies_behind_it() {
    // A runtime would keep the panics of its tasks to itself.
    static PANICKED: AtomicBool = AtomicBool::new(false);
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        PANICKED.store(true, Relaxed);
        report(panic);
    }));

    let mut broken = Vec::new();
    for (target, run) in TARGETS {
        let corpus = File::open(format!("corpus/{target}.b64.gz")).unwrap();
        let corpus = io::read_to_string(GzDecoder::new(corpus)).unwrap();
        let corpus = corpus.lines().zip(1..).map(|(line, number)| {
            (
                format!("line {number} of the corpus of {target}"),
                BASE64_STANDARD.decode(line).unwrap(),
            )
        });
        let findings = fs::read_dir("findings").unwrap().map(|entry| entry.unwrap().path());
        let findings = findings.filter(|path| path.extension().is_some_and(|own| own == target));
        let findings = findings.map(|path| (path.display().to_string(), fs::read(path).unwrap()));

        let mut taken = 0;
        for (name, input) in corpus.chain(findings) {
            taken +=
                usize::from(panic::catch_unwind(|| run(&input)).is_ok_and(|ran| ran.is_some()));
            broken.extend(PANICKED.swap(false, Relaxed).then_some(name));
        }
        println!("{target}: {taken} inputs reach the end");
        assert!(taken > 0, "no kept input reaches the end of {target}; has a format changed?");
    }
    assert_eq!(broken, [""; 0]);
}

//! `freshet-lab up` leaves no process behind, however it ends.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use freshet_harness::State;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// An orphan that has ended stays a zombie where nobody reaps it, but has no program any more.
fn runs(pid: u32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|command| !command.is_empty())
}

/// `freshet-lab up`, with all its temporary files in `dir`.
fn up(dir: &tempfile::TempDir) -> (Child, State) {
    let file = dir.path().join("state.json");
    let mut lab = Command::new(env!("CARGO_BIN_EXE_freshet-lab"))
        .args(["up", "--nodes", "0", "--state"])
        .arg(&file)
        .env("TMPDIR", dir.path())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    wait_until("the state file is there", || file.exists() || lab.try_wait().unwrap().is_some());
    let state: State = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    assert!(runs(state.sql_pid) && runs(state.store_pid));
    (lab, state)
}

#[test]
fn up_stops_everything_and_removes_its_files_on_sigint_and_sigterm() {
    for signal in [Signal::SIGINT, Signal::SIGTERM] {
        let dir = tempfile::tempdir().unwrap();
        let (mut lab, state) = up(&dir);
        kill(Pid::from_raw(lab.id() as i32), signal).unwrap();
        assert!(lab.wait().unwrap().success());
        assert!(!runs(state.sql_pid) && !runs(state.store_pid));
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1, "only the state file is left");
    }
}

#[test]
fn no_process_outlives_a_lab_that_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let (mut lab, state) = up(&dir);
    lab.kill().unwrap();
    lab.wait().unwrap();
    wait_until("all have ended", || !runs(state.sql_pid) && !runs(state.store_pid));
}

//! What processes on this machine have used, as Linux's /proc tells it.

use std::fs;
use std::time::Duration;

use anyhow::Context;

/// /proc counts time in hundredths of a second, whatever the kernel's own tick.
const TICK: Duration = Duration::from_millis(10);

/// The user and system time of these processes together, over all their threads.
pub fn cpu_time(pids: &[u32]) -> anyhow::Result<Duration> {
    pids.iter().map(|&pid| Ok(stat(pid)?.own)).sum()
}

/// The same for a process and its children, past and present.
pub fn family_cpu_time(parent: u32) -> anyhow::Result<Duration> {
    let pids = fs::read_dir("/proc")?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    let children = pids.filter_map(|pid| stat(pid).ok()).filter(|stat| stat.parent == parent);
    let (living, parent) = (children.map(|child| child.own).sum::<Duration>(), stat(parent)?);
    Ok(parent.own + parent.of_ended_children + living)
}

struct Stat {
    parent: u32,
    own: Duration,
    of_ended_children: Duration,
}

fn stat(pid: u32) -> anyhow::Result<Stat> {
    let stat = read(pid, "stat")?;
    // The command's name, in parentheses, is the only field that may hold spaces.
    let (_, after_name) = stat.rsplit_once(')').context("a stat line has a name")?;
    let field =
        |at| anyhow::Ok(after_name.split_whitespace().nth(at).unwrap_or("").parse::<u32>()?);
    let time = |at| anyhow::Ok(TICK * (field(at)? + field(at + 1)?));
    Ok(Stat { parent: field(1)?, own: time(11)?, of_ended_children: time(13)? })
}

/// The resident memory of a process.
pub fn resident_bytes(pid: u32) -> anyhow::Result<u64> {
    status_bytes(pid, "VmRSS:")
}

/// The most that it has ever been.
pub fn peak_resident_bytes(pid: u32) -> anyhow::Result<u64> {
    status_bytes(pid, "VmHWM:")
}

fn status_bytes(pid: u32, field: &str) -> anyhow::Result<u64> {
    let status = read(pid, "status")?;
    let line = status.lines().find_map(|line| line.strip_prefix(field));
    let kib = line.and_then(|line| line.split_whitespace().next());
    Ok(kib.with_context(|| format!("process {pid} has exited"))?.parse::<u64>()? << 10)
}

fn read(pid: u32, file: &str) -> anyhow::Result<String> {
    let path = format!("/proc/{pid}/{file}");
    fs::read_to_string(&path).with_context(|| format!("reading {path}"))
}

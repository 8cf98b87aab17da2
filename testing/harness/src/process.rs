//! A child process that writes to a log file and never outlives the lab.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::{Pid, User};

use crate::{Cores, wait};

/// A program about to be started. `setpriv` makes the kernel end it when the lab dies.
pub struct Launch {
    name: String,
    command: Command,
    end_signal: Signal,
    cores: Option<Cores>,
}

/// Dropping it ends the process and reaps it.
#[derive(Debug)]
pub struct Process {
    name: String,
    child: Child,
    end_signal: Signal,
}

impl Launch {
    pub fn new(program: &Path) -> Self {
        Self::with(program, None, Signal::SIGKILL)
    }

    /// Runs at a lower priority than the lab.
    pub fn nice(program: &Path) -> Self {
        Self { name: Self::new(program).name, ..Self::new(Path::new("nice")).args([program]) }
    }

    /// Runs as `user`, if given, and is ended with `end_signal`.
    pub fn with(program: &Path, user: Option<&User>, end_signal: Signal) -> Self {
        let mut command = Command::new("setpriv");
        if let Some(User { uid, gid, .. }) = user {
            command
                .args([format!("--reuid={uid}"), format!("--regid={gid}")])
                .arg("--clear-groups");
        }
        command.arg(format!("--pdeathsig={end_signal}")).arg("--").arg(program);
        // In a group of its own, Ctrl-C reaches only the lab, which then stops things in order.
        command.process_group(0).stdin(Stdio::null());
        let name = program.file_name().unwrap_or_default().display().to_string();
        Self { name, command, end_signal, cores: None }
    }

    /// Confines the program to these cores, if given. Otherwise it gets the calling thread's.
    pub fn on(self, cores: Option<Cores>) -> Self {
        Self { cores, ..self }
    }

    pub fn args(mut self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Self {
        self.command.args(args);
        self
    }

    pub fn envs(mut self, variables: impl IntoIterator<Item = (&'static str, String)>) -> Self {
        self.command.envs(variables);
        self
    }

    /// Leaves out the lab's own variables whose names start with `prefix`.
    pub fn without_env(mut self, prefix: &str) -> Self {
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(prefix.as_bytes()) {
                self.command.env_remove(name);
            }
        }
        self
    }

    /// Starts the program in `dir`, and adds its output to the file `log`.
    pub fn spawn(self, dir: &Path, log: &Path) -> Result<Process> {
        let Self { name, mut command, end_signal, cores } = self;
        let log = File::options().create(true).append(true).open(log)?;
        command.current_dir(dir).stdout(log.try_clone()?).stderr(log);
        let child = spawn_from_lasting_thread(command, cores.map_or_else(Cores::allowed, Ok)?)
            .with_context(|| format!("starting {name} through setpriv, from util-linux"))?;
        Ok(Process { name, child, end_signal })
    }
}

/// The death signal is sent when the parent *thread* ends, so that must be one that never does.
fn spawn_from_lasting_thread(command: Command, cores: Cores) -> Result<Child> {
    type Job = (Command, Cores, mpsc::SyncSender<Result<Child>>);
    static PARENT: LazyLock<mpsc::SyncSender<Job>> = LazyLock::new(|| {
        let (sender, jobs) = mpsc::sync_channel::<Job>(0);
        std::thread::spawn(move || {
            for (mut command, cores, reply) in jobs {
                drop(reply.send(cores.enter().and_then(|()| Ok(command.spawn()?))));
            }
        });
        sender
    });
    let (reply, child) = mpsc::sync_channel(1);
    PARENT
        .send((command, cores, reply))
        .ok()
        .context("the thread that starts processes is gone")?;
    child.recv()?
}

impl Process {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        // Once reaped, the process ID may be someone else's.
        self.ensure_running()?;
        Ok(kill(Pid::from_raw(self.pid() as i32), signal)?)
    }

    /// SIGSTOP. Blocks until every thread has stopped, since on a busy machine they run on for a while.
    pub fn pause(&mut self) -> Result<()> {
        self.signal(Signal::SIGSTOP)?;
        let events = WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
        waitid(Id::Pid(Pid::from_raw(self.pid() as i32)), events)?;
        self.ensure_running()
    }

    /// Reaps the process if it has ended.
    pub fn exit_status(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        match self.exit_status()? {
            None => Ok(()),
            Some(status) => bail!("{} ended unasked, with {status}", self.name),
        }
    }

    /// Waits until `probe` succeeds, and gives up at once if the process ends.
    pub async fn wait_ready<F>(&mut self, mut probe: impl FnMut() -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let patience = wait::Patience::new();
        while let Err(why) = probe().await {
            self.ensure_running()?;
            patience.pause(why).await.with_context(|| format!("{} is not ready", self.name))?;
        }
        Ok(())
    }

    pub async fn wait_exit(&mut self) -> Result<ExitStatus> {
        let exit = async {
            loop {
                if let Some(status) = self.exit_status()? {
                    return Ok(status);
                }
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        };
        let exit = tokio::time::timeout(wait::LIMIT, exit).await;
        exit.with_context(|| format!("{} still runs after {:?}", self.name, wait::LIMIT))?
    }

    pub async fn wait_success(mut self) -> Result<()> {
        let status = self.wait_exit().await?;
        ensure!(status.success(), "{} ended with {status}", self.name);
        Ok(())
    }

    /// Sends SIGKILL, and waits until the process is gone.
    pub async fn kill(mut self) -> Result<()> {
        self.signal(Signal::SIGKILL)?;
        self.wait_exit().await.map(drop)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // A paused process acts on no signal but SIGKILL.
        drop(self.signal(self.end_signal).and_then(|()| self.signal(Signal::SIGCONT)));
        drop(self.child.wait());
    }
}

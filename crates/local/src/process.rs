//! Child processes that cannot outlive this one.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};

use anyhow::Context;
use rustix::thread::sched_setaffinity;
use twinrun_cores::Cores;

/// The variable for a worker's `--threads`, and the most that it accepts.
const THREADS: &str = "TWINRUN_THREADS";
const MOST_THREADS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Keeper,
    Worker,
    Mocks,
}

/// Starts `argv` with its output appended to `log`, on `cores` if not on those of this process.
pub(crate) fn spawn(
    argv: &[String],
    log: &Path,
    kind: Kind,
    cores: Option<&Cores>,
) -> anyhow::Result<Child> {
    let open = File::options().create(true).append(true).mode(0o600).open(log);
    let output = open.with_context(|| format!("cannot write {}", log.display()))?;
    let mut command = Command::new(&argv[0]);
    command.args(&argv[1..]).stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
    if kind != Kind::Keeper {
        // Huge pages would double the size of each small process, and there are many.
        command.env("MIMALLOC_ALLOW_THP", "0");
    }
    if let (Kind::Worker, Some(cores), None) = (kind, cores, std::env::var_os(THREADS)) {
        // A worker that restarts itself would otherwise count only the cores that it is then held to.
        command.env(THREADS, cores.0.len().min(MOST_THREADS).to_string());
    }
    // Out of the terminal's reach, so that Ctrl-C leaves the order of stopping to us.
    command.process_group(0);
    #[cfg(target_os = "linux")]
    die_with_parent(&mut command);
    cores.into_iter().for_each(|cores| start_on(cores, &mut command));
    spawn_on_lasting_thread(command).with_context(|| format!("cannot start {}", argv[0]))
}

/// A process counts its cores as it starts, to know how many threads to have.
#[allow(unsafe_code)]
fn start_on(cores: &Cores, command: &mut Command) {
    let set = cores.to_set();
    // SAFETY: between fork and exec, this makes one system call, and neither locks nor allocates.
    unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &set)?)) };
}

/// The kernel does it, so it works when we get SIGKILL, and on a child that is paused.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn die_with_parent(command: &mut Command) {
    use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
    let parent = getpid();
    let arm = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the line above.
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: between fork and exec, `arm` makes two system calls, and neither locks nor allocates.
    unsafe { command.pre_exec(arm) };
}

/// The "parent" whose death the kernel watches is the spawning thread, and a caller's may be brief.
fn spawn_on_lasting_thread(command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
        let (sender, orders) = mpsc::channel::<Order>();
        std::thread::spawn(|| {
            orders.into_iter().for_each(|(mut command, done)| drop(done.send(command.spawn())));
        });
        sender
    });
    let (done, spawned) = mpsc::channel();
    SPAWNER.send((command, done)).expect("the spawning thread never ends");
    spawned.recv().expect("the spawning thread answers every order")
}

#[test]
fn a_worker_that_may_be_held_to_fewer_cores_is_told_how_many_threads_to_keep() {
    let cores = Cores::allowed();
    let expected = std::env::var(THREADS).unwrap_or(cores.0.len().min(MOST_THREADS).to_string());
    let argv = ["sh", "-c", &format!("test \"${THREADS}\" = {expected}")].map(String::from);
    let mut worker = spawn(&argv, Path::new("/dev/null"), Kind::Worker, Some(&cores)).unwrap();
    assert!(worker.wait().unwrap().success());
}

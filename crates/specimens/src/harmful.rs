//! Handlers that never return, or that harm their worker.

use std::hint::{black_box, spin_loop};

use serde_json::Value;
use twinrun_sdk::{Context, Result};

use crate::Specimen;

pub async fn panic(cx: Context<Specimen>, _: Value) -> Result<()> {
    cx.state().await.count("never written");
    panic!("on purpose")
}

pub async fn hang(_: Context<Specimen>, _: Value) -> Result<()> {
    loop {
        spin_loop();
    }
}

pub async fn abort(_: Context<Specimen>, _: Value) -> Result<()> {
    std::process::abort()
}

/// Keeps the lock of standard error for good.
pub async fn abort_while_printing(cx: Context<Specimen>, input: Value) -> Result<()> {
    std::mem::forget(std::io::stderr().lock());
    abort(cx, input).await
}

/// Stops at 3 GiB, so that a worker whose limit fails does not take its host along.
pub async fn eat_memory(cx: Context<Specimen>, input: Value) -> Result<()> {
    let eaten: Vec<Vec<u8>> = (0..3 << 10).map(|_| black_box(vec![1; 1 << 20])).collect();
    black_box(&eaten);
    hang(cx, input).await
}

/// Takes 100 MiB for good, as a cache might.
pub async fn keep_memory(_: Context<Specimen>, _: Value) -> Result<()> {
    std::mem::forget(black_box(vec![1_u8; 100 << 20]));
    Ok(())
}

pub async fn keep_memory_and_hang(cx: Context<Specimen>, input: Value) -> Result<()> {
    keep_memory(cx.clone(), input.clone()).await?;
    hang(cx, input).await
}

/// Stops the worker's main thread for good, as a crash inside the allocator would.
#[allow(unsafe_code, reason = "only a signal handler can stop another thread")]
pub async fn abort_and_wedge(_: Context<Specimen>, _: Value) -> Result<()> {
    #[cfg(target_os = "linux")]
    {
        use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

        static IS_WEDGED: AtomicBool = AtomicBool::new(false);
        extern "C" fn wedge(_: libc::c_int) {
            IS_WEDGED.store(true, SeqCst);
            std::thread::sleep(std::time::Duration::from_secs(86_400));
        }
        // SAFETY: all zeros is a valid `sigaction`, and the handler only sleeps. SIGABRT is the one signal
        // that a handler's thread may send, so the worker's own action for it is put back.
        unsafe {
            let [mut wedging, mut usual]: [libc::sigaction; 2] = std::mem::zeroed();
            wedging.sa_sigaction = wedge as *const () as usize;
            libc::sigaction(libc::SIGABRT, &wedging, &mut usual);
            libc::syscall(libc::SYS_tgkill, libc::getpid(), libc::getpid(), libc::SIGABRT);
            while !IS_WEDGED.load(SeqCst) {
                std::thread::yield_now();
            }
            libc::sigaction(libc::SIGABRT, &usual, std::ptr::null_mut());
        }
    }
    std::process::abort()
}

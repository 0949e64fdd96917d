//! A snapshot of some pages, which holds a copy of only those that have been written since.
//!
//! All are protected at first. The first write to one faults, and the page is then copied and opened.

use std::cell::{Cell, UnsafeCell};
use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicPtr, compiler_fence};
use std::{mem, ptr, slice};

use libc::{SA_SIGINFO, SIG_DFL, SIG_IGN, SIGSEGV, sigaction, siginfo_t};
use parking_lot::Mutex;

pub struct WrittenPages {
    base: *mut u8,
    page_bytes: usize,
    /// Has room for every page, so that the signal's handler need not allocate.
    numbers: Box<[Cell<u32>]>,
    /// What those pages held, in the same order. The part that is never used takes no memory.
    originals: Box<[MaybeUninit<UnsafeCell<u8>>]>,
    count: Cell<usize>,
}

thread_local! {
    /// It needs no lazy setup, so a signal may read it.
    static WATCHED: Cell<*const WrittenPages> = const { Cell::new(ptr::null()) };
}

/// What handled SIGSEGV before. It gets every fault that is no first write.
static EARLIER: AtomicPtr<sigaction> = AtomicPtr::new(ptr::null_mut());

impl WrittenPages {
    pub fn page_bytes() -> usize {
        // SAFETY: it has no preconditions.
        unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
    }

    /// # Safety
    /// The range must be whole pages of a mapping that lasts as long as this. This must not move once
    /// [`Self::watch`] has been called, which must come before any write.
    pub unsafe fn protect(base: *mut u8, bytes: usize) -> Self {
        take_over_signal();
        let page_bytes = Self::page_bytes();
        let numbers = vec![Cell::new(0); bytes / page_bytes].into();
        let originals = Box::new_uninit_slice(bytes + page_bytes);
        let pages = Self { base, page_bytes, numbers, originals, count: Cell::new(0) };
        pages.forget();
        pages
    }

    #[inline]
    pub fn watch(&self) {
        WATCHED.set(self);
    }

    /// The offset of each, and what it held.
    pub fn pages(&self) -> impl Iterator<Item = (usize, &[u8])> {
        // A write of Rust's own may have faulted just before this.
        compiler_fence(SeqCst);
        self.numbers[..self.count.get()].iter().enumerate().map(|(slot, number)| {
            // SAFETY: `open` has filled this slot, and fills only later ones until `forget`.
            let original = unsafe { slice::from_raw_parts(self.original(slot), self.page_bytes) };
            (number.get() as usize * self.page_bytes, original)
        })
    }

    /// Every page must be as it was, and no result of [`Self::pages`] may be in use.
    pub fn forget(&self) {
        self.count.set(0);
        let bytes = self.numbers.len() * self.page_bytes;
        // SAFETY: the range is the one that `protect` was given.
        let status = unsafe { libc::mprotect(self.base.cast(), bytes, libc::PROT_READ) };
        assert_eq!(status, 0, "cannot protect an engine's heap");
    }

    /// Returns whether the address is in one of its pages, which is then writable.
    fn open(&self, address: usize) -> bool {
        let number = address.wrapping_sub(self.base.addr()) / self.page_bytes;
        let slot = self.count.get();
        if number.max(slot) >= self.numbers.len() {
            return false;
        }
        self.numbers[slot].set(number as u32);
        self.count.set(slot + 1);
        // SAFETY: the page is in the range that `protect` was given, and the slot is in `originals`.
        unsafe {
            let page = self.base.add(number * self.page_bytes);
            self.original(slot).copy_from_nonoverlapping(page, self.page_bytes);
            libc::mprotect(page.cast(), self.page_bytes, libc::PROT_READ | libc::PROT_WRITE) == 0
        }
    }

    /// Aligned like its page, as that is faster to copy.
    fn original(&self, slot: usize) -> *mut u8 {
        let first = UnsafeCell::raw_get(self.originals.as_ptr().cast::<UnsafeCell<u8>>());
        first.wrapping_add(first.align_offset(self.page_bytes) + slot * self.page_bytes)
    }
}

impl Drop for WrittenPages {
    fn drop(&mut self) {
        if ptr::eq(WATCHED.get(), self) {
            WATCHED.set(ptr::null());
        }
    }
}

/// A worker installs its handler of crashes after it has loaded its script, and before it starts the
/// threads that run it. So each engine looks again at who has the signal.
fn take_over_signal() {
    static TAKING: Mutex<()> = Mutex::new(());
    let _taking = TAKING.lock();
    // SAFETY: all zeros is a valid `sigaction`, and the handler makes only async-signal-safe calls.
    unsafe {
        let (mut ours, mut earlier): (sigaction, sigaction) = mem::zeroed();
        ours.sa_sigaction = handle_fault as *const () as usize;
        ours.sa_flags = SA_SIGINFO | libc::SA_ONSTACK;
        sigaction(SIGSEGV, ptr::null(), &mut earlier);
        if earlier.sa_sigaction != ours.sa_sigaction {
            EARLIER.store(Box::leak(earlier.into()), Release);
            sigaction(SIGSEGV, &ours, ptr::null_mut());
        }
    }
}

extern "C" fn handle_fault(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    type WithInfo = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);
    // SAFETY: the kernel passes `info`, `WATCHED` is cleared when its target goes, `EARLIER` is set
    // before this is installed, and that action's flags tell its handler's type.
    unsafe {
        if WATCHED.get().as_ref().is_some_and(|pages| pages.open((*info).si_addr().addr())) {
            return;
        }
        let earlier = &*EARLIER.load(Acquire);
        match earlier.sa_sigaction {
            SIG_DFL | SIG_IGN => _ = libc::signal(signal, SIG_DFL),
            it if earlier.sa_flags & SA_SIGINFO != 0 => {
                mem::transmute::<usize, WithInfo>(it)(signal, info, context)
            }
            it => mem::transmute::<usize, extern "C" fn(c_int)>(it)(signal),
        }
    }
}

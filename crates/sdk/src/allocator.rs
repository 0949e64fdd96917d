//! mimalloc, behind a cache of the small blocks that each thread freed last.
//!
//! Once a burst has filled a page, mimalloc hands out every free block of that page before it comes
//! back to one that was just freed. Most allocations then miss the processor's cache, which took a
//! sixth of a worker's time. The block that was freed last is the likeliest to be there still.
//!
//! Many blocks are allocated by a thread that reads sockets and freed by another. mimalloc hands
//! those back in a list that runs through the blocks, so each costs several misses, one after the
//! other. Here they go back through a depot, as arrays of addresses, and no block is read.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::RefCell;
use std::ptr;
use std::sync::Mutex;

use libmimalloc_sys::{mi_option_purge_delay, mi_option_set_default};
use mimalloc::MiMalloc;

/// The alignment of cached blocks, and the step between their sizes.
const GRAIN: usize = 16;
const CLASSES: usize = 64;
/// How many blocks a thread keeps of each size, so about 8 MiB at most.
const KEPT: usize = 256;
/// How many blocks move between a thread and the depot at once.
const MOVED: usize = KEPT / 2;
/// How many blocks the depot keeps of each size, so about 32 MiB at most.
const IN_DEPOT: usize = 1024;

/// The allocator that Twinrun's processes are tuned for.
///
/// ```
/// #[global_allocator]
/// static ALLOCATOR: twinrun_sdk::Allocator = twinrun_sdk::Allocator;
/// # fn main() {}
/// ```
pub struct Allocator;

impl Allocator {
    /// Keeps freed memory for reuse, where mimalloc would give it back after a few seconds.
    ///
    /// Both giving it back and touching it again stall whichever thread does it, in a virtual
    /// machine for several milliseconds. `MIMALLOC_PURGE_DELAY` overrides this.
    pub fn keep_freed_memory() {
        // SAFETY: this stores one integer, which mimalloc reads afresh each time.
        unsafe { mi_option_set_default(mi_option_purge_delay, -1) };
    }

    /// Starts a thread that touches the heap's next 100 MiB or so once the process is at work.
    pub fn keep_headroom() -> std::io::Result<()> {
        Self::keep_freed_memory();
        std::thread::Builder::new().name("headroom".into()).spawn(crate::headroom::keep).map(drop)
    }
}

/// One size of small block. Every layout in a class is served by a block of the class's own layout.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let index = layout.size().wrapping_sub(1) / GRAIN;
        (index < CLASSES && layout.align() <= GRAIN).then_some(Self(index))
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align((self.0 + 1) * GRAIN, GRAIN).expect("the size is small")
    }
}

/// Free blocks of one class, which it owns. The one that was freed last is on top.
struct Stack<const N: usize> {
    len: usize,
    blocks: [*mut u8; N],
}

// SAFETY: mimalloc lets any thread use and free a block.
unsafe impl<const N: usize> Send for Stack<N> {}

impl<const N: usize> Stack<N> {
    const fn new() -> Self {
        Self { len: 0, blocks: [ptr::null_mut(); N] }
    }

    /// Takes all the blocks over, or none if there is no room for all.
    fn push_all(&mut self, blocks: &[*mut u8]) -> bool {
        let Some(room) = self.blocks.get_mut(self.len..self.len + blocks.len()) else {
            return false;
        };
        room.copy_from_slice(blocks);
        self.len += blocks.len();
        true
    }

    /// Gives up that many blocks from the top, or as many as there are.
    fn pop_some(&mut self, count: usize) -> &[*mut u8] {
        let end = self.len;
        self.len = end.saturating_sub(count);
        &self.blocks[self.len..end]
    }
}

/// Nobody waits for these locks. A thread that finds one taken goes to mimalloc.
static DEPOT: [Mutex<Stack<IN_DEPOT>>; CLASSES] = [const { Mutex::new(Stack::new()) }; CLASSES];

struct Cache([RefCell<Stack<KEPT>>; CLASSES]);

thread_local! {
    static CACHE: Cache = const { Cache([const { RefCell::new(Stack::new()) }; CLASSES]) };
}

impl Cache {
    #[inline]
    fn take(&self, class: Class) -> Option<*mut u8> {
        let stack = &mut *self.0[class.0].try_borrow_mut().ok()?;
        if stack.len == 0 {
            refill(stack, class);
        }
        stack.len = stack.len.checked_sub(1)?;
        prefetch(stack.blocks[stack.len.saturating_sub(2) % KEPT], class);
        Some(stack.blocks[stack.len % KEPT])
    }

    /// Takes the block over, unless it returns `None`.
    ///
    /// # Safety
    /// The caller owns the block, and mimalloc allocated it with the class's layout.
    #[inline]
    unsafe fn keep(&self, class: Class, block: *mut u8) -> Option<()> {
        let stack = &mut *self.0[class.0].try_borrow_mut().ok()?;
        if stack.len == KEPT {
            spill(stack, class);
        }
        stack.blocks[stack.len % KEPT] = block;
        stack.len += 1;
        Some(())
    }
}

#[cold]
fn refill(stack: &mut Stack<KEPT>, class: Class) {
    if let Ok(mut depot) = DEPOT[class.0].try_lock() {
        stack.push_all(depot.pop_some(MOVED));
    }
    // Without this, a growing heap would try the depot's lock for every block.
    while stack.len < MOVED / 8
        // SAFETY: no class has a size of zero.
        && let Some(block) = ptr::NonNull::new(unsafe { MiMalloc.alloc(class.layout()) })
    {
        stack.push_all(&[block.as_ptr()]);
    }
}

/// Gives away the blocks that a full stack has had for longest.
#[cold]
fn spill(stack: &mut Stack<KEPT>, class: Class) {
    let oldest = &stack.blocks[..MOVED];
    if !DEPOT[class.0].try_lock().is_ok_and(|mut depot| depot.push_all(oldest)) {
        // SAFETY: `keep` takes only mimalloc's blocks of this layout, and these leave the stack.
        oldest.iter().for_each(|block| unsafe { MiMalloc.dealloc(*block, class.layout()) });
    }
    stack.blocks.copy_within(MOVED.., 0);
    stack.len -= MOVED;
}

/// Asks for a block that will soon be written, which may be in another core's cache.
#[inline]
fn prefetch(block: *mut u8, class: Class) {
    #[cfg(target_arch = "x86_64")]
    for byte in [block, block.wrapping_add(class.layout().size() - 1)] {
        // SAFETY: a prefetch never faults, and changes nothing that a program can see.
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) byte, options(nostack, preserves_flags, readonly));
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (block, class);
}

impl Drop for Cache {
    fn drop(&mut self) {
        for (class, stack) in (0..).map(Class).zip(&mut self.0) {
            for block in stack.get_mut().pop_some(KEPT) {
                // SAFETY: `keep` takes only mimalloc's blocks of this layout.
                unsafe { MiMalloc.dealloc(*block, class.layout()) };
            }
        }
    }
}

// SAFETY: every block comes from mimalloc, with the caller's layout or with that of its class, which
// is at least as large and as aligned. Callers give a block back with the layout that they asked
// for, and so to the same class. A block is on one stack at most, and leaves it before it is handed
// out. `thread_local!` never calls the global allocator, and a thread whose cache has been dropped
// goes straight to mimalloc.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let cached = CACHE.try_with(|cache| cache.take(class)).ok().flatten();
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.layout()) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if CACHE.try_with(|cache| unsafe { cache.keep(class, block) }) != Ok(Some(())) {
            unsafe { MiMalloc.dealloc(block, class.layout()) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (from, to) if from == to => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, old.size().min(size));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

//! One mapping that holds a whole engine, and can be put back to a snapshot byte for byte.
//!
//! A rewind copies only the snapshot's pages that have been [written](super::writes). What a session
//! has allocated lies past the snapshot, and is just forgotten.

use std::cell::{Cell, OnceCell};
use std::ffi::c_void;
use std::{io, ptr, slice};

use rquickjs_sys::{JSMallocFunctions, size_t};

use super::writes::WrittenPages;

/// What a session may hold, beside the loaded script.
pub const HELD_BYTES: usize = 64 << 20;
/// What it may allocate in all. This ends a loop whose steps are few and costly.
pub const ALLOCATED_BYTES: usize = 1 << 30;
/// Past a limit, blocks of up to this size are still served while the mapping lasts. The script is
/// then stopped in good order, with a stack trace.
const SPARE_BLOCK_BYTES: usize = 8 << 10;
const MAPPED_BYTES: usize = 2 * HELD_BYTES + (16 << 20);
/// This much past the snapshot stays in memory between sessions.
const KEPT_BYTES: usize = 1 << 20;
/// After so many rewinds the written pages are found anew, so that one rare handler which writes
/// everywhere does not slow all later ones.
const REWINDS_TO_FORGET: u32 = 1 << 14;
/// A block's size lies before it.
const HEADER: usize = 16;
/// A waiting session keeps the lines of this size that it has changed.
const LINE: usize = 256;
const USUAL_LINES: usize = 128;
const CLASSES: usize = 112;

/// The allocator's own state lies at the heap's start, so that it is rewound with the rest.
#[repr(C)]
struct Head {
    top: usize,
    /// Blocks below this belong to the snapshot, and are never used again.
    floor: usize,
    allocated: usize,
    is_exhausted: bool,
    /// The first free block of each class, as an offset.
    free: [usize; CLASSES],
}

pub struct Heap {
    base: *mut u8,
    snapshot: OnceCell<WrittenPages>,
    rewinds: Cell<u32>,
}

/// What a waiting session has changed, while another has the heap.
pub struct Image {
    /// Offsets into the snapshot.
    lines: Vec<u32>,
    /// Those lines, and then all that lies past the snapshot.
    bytes: Vec<u8>,
}

impl Head {
    fn starting_at(top: usize, floor: usize) -> Self {
        Self { top, floor, allocated: 0, is_exhausted: false, free: [0; CLASSES] }
    }
}

impl Heap {
    pub fn new() -> io::Result<Box<Self>> {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the mapping is new, and has room for the head.
        unsafe {
            let base = libc::mmap(ptr::null_mut(), MAPPED_BYTES, access, flags, -1, 0);
            if base == libc::MAP_FAILED {
                return Err(io::Error::last_os_error());
            }
            let top = size_of::<Head>().next_multiple_of(HEADER);
            base.cast::<Head>().write(Head::starting_at(top, 0));
            Ok(Box::new(Self { base: base.cast(), snapshot: OnceCell::new(), rewinds: 0.into() }))
        }
    }

    /// What [`FUNCTIONS`] take.
    pub fn opaque(&self) -> *mut c_void {
        self.base.cast()
    }

    pub fn allocated(&self) -> usize {
        self.head(|it| it.allocated)
    }

    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.head(|it| it.is_exhausted)
    }

    pub fn take_snapshot(&self) {
        let top = self.head(|it| it.top).next_multiple_of(WrittenPages::page_bytes());
        // SAFETY: no C code runs. The pages are this heap's, which calls `watch` before they are written.
        let written = unsafe {
            self.base.cast::<Head>().write(Head::starting_at(top, top));
            WrittenPages::protect(self.base, top)
        };
        assert!(self.snapshot.set(written).is_ok(), "it has one snapshot");
    }

    /// Call this before each use, as the thread may have used another heap since the last.
    #[inline]
    pub fn watch(&self) {
        self.snapshot.get().inspect(|it| it.watch());
    }

    /// Before the snapshot there is only one session, so this does nothing.
    pub fn rewind(&self) {
        let Some(written) = self.snapshot.get() else { return };
        let (top, kept) = self.head(|it| (it.top, it.floor + KEPT_BYTES));
        // SAFETY: both ranges are in the mapping, and a page that was written is writable.
        unsafe {
            if top > kept {
                libc::madvise(self.base.add(kept).cast(), top - kept, libc::MADV_DONTNEED);
            }
            for (at, original) in written.pages() {
                self.base.add(at).copy_from_nonoverlapping(original.as_ptr(), original.len());
            }
        }
        self.rewinds.set((self.rewinds.get() + 1) % REWINDS_TO_FORGET);
        if self.rewinds.get() == 0 {
            written.forget();
        }
    }

    pub fn save(&self) -> Image {
        let (top, floor) = self.head(|it| (it.top, it.floor));
        // SAFETY: the range is in the mapping, and no C code runs while it is borrowed.
        let all = unsafe { slice::from_raw_parts(self.base, top) };
        let mut lines = Vec::with_capacity(USUAL_LINES);
        for (start, original) in self.snapshot.get().expect("it has started").pages() {
            let pairs =
                all[start..].as_chunks::<LINE>().0.iter().zip(original.as_chunks::<LINE>().0);
            let changed = (start..).step_by(LINE).zip(pairs).filter(|(_, (now, then))| now != then);
            lines.extend(changed.map(|(at, _)| at as u32));
        }
        let mut bytes = Vec::with_capacity(lines.len() * LINE + top - floor);
        lines.iter().for_each(|at| bytes.extend_from_slice(&all[*at as usize..][..LINE]));
        bytes.extend_from_slice(&all[floor..]);
        Image { lines, bytes }
    }

    /// The heap must have been rewound, and the image must be its own.
    pub fn load(&self, Image { lines, bytes }: &Image) {
        let (changed, rest) = bytes.split_at(lines.len() * LINE);
        // SAFETY: `save` took these ranges from this mapping. A protected page opens as it is written.
        unsafe {
            self.base.add(self.head(|it| it.floor)).copy_from(rest.as_ptr(), rest.len());
            for (at, line) in lines.iter().zip(changed.chunks(LINE)) {
                self.base.add(*at as usize).copy_from(line.as_ptr(), LINE);
            }
        }
    }

    #[inline]
    fn head<T>(&self, read: impl FnOnce(&Head) -> T) -> T {
        // SAFETY: `new` has written it, and the allocator does not run while it is borrowed.
        read(unsafe { &*self.base.cast() })
    }
}

impl Drop for Heap {
    fn drop(&mut self) {
        // SAFETY: every session holds its engine, so none is left.
        unsafe { libc::munmap(self.base.cast(), MAPPED_BYTES) };
    }
}

pub const FUNCTIONS: JSMallocFunctions = JSMallocFunctions {
    js_calloc: Some(calloc),
    js_malloc: Some(malloc),
    js_free: Some(free),
    js_realloc: Some(realloc),
    js_malloc_usable_size: Some(usable_size),
};

/// The class of a size, and that class's size. Each power of two has four.
fn class_of(size: usize) -> (usize, usize) {
    let size = size.clamp(65, MAPPED_BYTES);
    let shift = (size - 1).ilog2() as usize - 2;
    let steps = size.div_ceil(1 << shift);
    (shift * 4 + steps - 5, steps << shift)
}

// SAFETY, for the five functions below: QuickJS gives them `Heap::opaque` and the blocks that they have
// made, as it would give C's.

unsafe extern "C" fn malloc(base: *mut c_void, size: size_t) -> *mut c_void {
    unsafe {
        let (head, (class, size)) = (&mut *base.cast::<Head>(), class_of(size as usize));
        let reused = head.free[class];
        let top = head.top + if reused == 0 { HEADER + size } else { 0 };
        head.allocated += size;
        head.is_exhausted |= top - head.floor > HELD_BYTES || head.allocated > ALLOCATED_BYTES;
        if head.is_exhausted && size > SPARE_BLOCK_BYTES || top > MAPPED_BYTES {
            return ptr::null_mut();
        }
        head.top = top;
        if reused != 0 {
            head.free[class] = base.add(reused).cast::<usize>().read();
            return base.add(reused);
        }
        base.add(top - size).cast::<usize>().sub(1).write(size);
        base.add(top - size)
    }
}

unsafe extern "C" fn usable_size(block: *const c_void) -> size_t {
    if block.is_null() { 0 } else { unsafe { block.cast::<usize>().sub(1).read() as size_t } }
}

unsafe extern "C" fn free(base: *mut c_void, block: *mut c_void) {
    unsafe {
        let head = &mut *base.cast::<Head>();
        if !block.is_null() && block.addr() - base.addr() >= head.floor {
            let (class, _) = class_of(usable_size(block) as usize);
            block.cast::<usize>().write(head.free[class]);
            head.free[class] = block.addr() - base.addr();
        }
    }
}

unsafe extern "C" fn calloc(base: *mut c_void, count: size_t, size: size_t) -> *mut c_void {
    unsafe {
        let block = malloc(base, count.saturating_mul(size));
        if !block.is_null() {
            block.cast::<u8>().write_bytes(0, (count * size) as usize);
        }
        block
    }
}

unsafe extern "C" fn realloc(base: *mut c_void, block: *mut c_void, size: size_t) -> *mut c_void {
    unsafe {
        let old = usable_size(block);
        if size != 0 && size <= old {
            return block;
        }
        let new = if size == 0 { ptr::null_mut() } else { malloc(base, size) };
        if !new.is_null() && !block.is_null() {
            new.cast::<u8>().copy_from_nonoverlapping(block.cast(), old as usize);
        }
        if !new.is_null() || size == 0 {
            free(base, block);
        }
        new
    }
}

//! Asks a CPython interpreter in this process where its program is, and has it clean up for a leaver.
//!
//! Nothing is linked, and the question runs no Python code, so the program's signal handlers and tracers see nothing.

use std::ffi::{CStr, c_char, c_long, c_void};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::LazyLock;

type Pointer = *mut c_void;

const OWN_MODULE: &CStr = c"_causeway_leaving";

/// Finds a function by name.
///
/// # Safety
/// `F` must be that function's pointer type.
unsafe fn find<F>(name: &CStr) -> Option<F> {
    // SAFETY: the name is a C string, and the caller vouches for the type.
    unsafe {
        let address = libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        (!address.is_null()).then(|| std::mem::transmute_copy(&address))
    }
}

/// Takes a code object and an offset in it, and stores the first and last line and column.
type Locate = unsafe extern "C" fn(Pointer, i32, *mut i32, *mut i32, *mut i32, *mut i32) -> i32;

struct Interpreter {
    is_initialised: unsafe extern "C" fn() -> i32,
    thread_state: unsafe extern "C" fn() -> Pointer,
    lock: unsafe extern "C" fn() -> i32,
    unlock: unsafe extern "C" fn(i32),
    frame: unsafe extern "C" fn() -> Pointer,
    attribute: unsafe extern "C" fn(Pointer, *const c_char) -> Pointer,
    integer: unsafe extern "C" fn(Pointer) -> c_long,
    text: unsafe extern "C" fn(Pointer) -> *const c_char,
    release: unsafe extern "C" fn(Pointer),
    clear_error: unsafe extern "C" fn(),
    print_error: unsafe extern "C" fn(),
    module: unsafe extern "C" fn(*const c_char) -> Pointer,
    modules: unsafe extern "C" fn() -> Pointer,
    item: unsafe extern "C" fn(Pointer, *const c_char) -> Pointer,
    globals: unsafe extern "C" fn(Pointer) -> Pointer,
    run: unsafe extern "C" fn(*const c_char, i32, Pointer, Pointer, Pointer) -> Pointer,
    none: usize,
    /// Since 3.11, where a call's own instruction changes as the interpreter specialises it.
    locate: Option<Locate>,
}

static INTERPRETER: LazyLock<Option<Interpreter>> = LazyLock::new(|| {
    // SAFETY: these are the signatures in Python's headers.
    unsafe {
        Some(Interpreter {
            is_initialised: find(c"Py_IsInitialized")?,
            thread_state: find(c"PyGILState_GetThisThreadState")?,
            lock: find(c"PyGILState_Ensure")?,
            unlock: find(c"PyGILState_Release")?,
            frame: find(c"PyEval_GetFrame")?,
            attribute: find(c"PyObject_GetAttrString")?,
            integer: find(c"PyLong_AsLong")?,
            text: find(c"PyUnicode_AsUTF8")?,
            release: find(c"Py_DecRef")?,
            clear_error: find(c"PyErr_Clear")?,
            print_error: find(c"PyErr_Print")?,
            module: find(c"PyImport_AddModule")?,
            modules: find(c"PyImport_GetModuleDict")?,
            item: find(c"PyDict_GetItemString")?,
            globals: find(c"PyModule_GetDict")?,
            run: find(c"PyRun_StringFlags")?,
            none: find(c"_Py_NoneStruct")?,
            locate: find(c"PyCode_Addr2Location"),
        })
    }
});

/// A reference to an object, which exists only while this thread holds the interpreter's lock.
struct Object<'a> {
    python: &'a Interpreter,
    pointer: Pointer,
    is_owned: bool,
}

impl<'a> Object<'a> {
    fn attribute(&self, name: &CStr) -> Option<Object<'a>> {
        // SAFETY: the object is alive and the lock is held, here and in the other methods.
        let pointer = unsafe { (self.python.attribute)(self.pointer, name.as_ptr()) };
        (!pointer.is_null()).then(|| Object { python: self.python, pointer, is_owned: true })
    }

    fn text(&self) -> Option<&[u8]> {
        // SAFETY: as above, and the object keeps the string.
        unsafe {
            let text = (self.python.text)(self.pointer);
            (!text.is_null()).then(|| CStr::from_ptr(text).to_bytes())
        }
    }

    /// Hashes the function that this frame runs, and the call in it that is in progress.
    fn hash_frame(&self, hasher: &mut impl Hasher) -> Option<()> {
        let (code, offset) = (self.attribute(c"f_code")?, self.attribute(c"f_lasti")?);
        let mut span = [0; 4];
        // SAFETY: as above.
        unsafe {
            let offset = (self.python.integer)(offset.pointer) as i32;
            let [line, column, last_line, last_column] = &mut span;
            match self.python.locate {
                Some(locate) => {
                    _ = locate(code.pointer, offset, line, column, last_line, last_column)
                }
                None => *column = offset,
            }
        }
        // A module may be installed in another directory on each node.
        let file = code.attribute(c"co_filename")?;
        let file = file.text()?.rsplit(|&byte| byte == b'/').next();
        (file, code.attribute(c"co_name")?.text()?, span).hash(hasher);
        Some(())
    }

    fn hash_stack(mut self) -> Option<u64> {
        let mut hasher = DefaultHasher::new();
        while self.pointer as usize != self.python.none {
            self.hash_frame(&mut hasher)?;
            self = self.attribute(c"f_back")?;
        }
        Some(hasher.finish())
    }
}

impl Drop for Object<'_> {
    fn drop(&mut self) {
        if self.is_owned {
            // SAFETY: as above.
            unsafe { (self.python.release)(self.pointer) };
        }
    }
}

/// A program may link an interpreter that it has not started.
pub fn is_running() -> bool {
    // SAFETY: this call needs no lock.
    INTERPRETER.as_ref().is_some_and(|python| unsafe { (python.is_initialised)() != 0 })
}

/// An address in the interpreter's own file.
pub fn code_address() -> Option<usize> {
    INTERPRETER.as_ref().map(|python| python.frame as usize)
}

/// Runs `script` in a module of Causeway's own if there is an interpreter, and says whether nothing failed.
/// This thread keeps the interpreter's lock, so no other runs any more Python.
pub fn run_last(script: &CStr) -> bool {
    const FILE_INPUT: i32 = 257;
    let Some(python) = INTERPRETER.as_ref() else { return true };
    // SAFETY: the first call needs no lock, and the rest hold it.
    unsafe {
        (python.is_initialised)() == 0 || {
            (python.lock)();
            let module = (python.module)(OWN_MODULE.as_ptr());
            let has_run = !module.is_null() && {
                let (globals, flags) = ((python.globals)(module), std::ptr::null_mut());
                !(python.run)(script.as_ptr(), FILE_INPUT, globals, globals, flags).is_null()
            };
            if !has_run {
                (python.print_error)();
            }
            has_run
        }
    }
}

/// Whether the program has imported this module.
pub fn has_imported(name: &CStr) -> bool {
    // SAFETY: the lock is held, and both calls give borrowed references.
    inspect(|python| unsafe { (python.item)((python.modules)(), name.as_ptr()) }, |_| Some(()))
        .is_some()
}

/// The value of an `expression` that gives a number. Nothing, if it raises or this is no thread of Python's.
pub fn evaluate(expression: &CStr) -> Option<c_long> {
    const EVAL_INPUT: i32 = 258;
    // SAFETY: the lock is held, and the result is a new reference.
    let ask = |module: Object| unsafe {
        let (python, flags) = (module.python, std::ptr::null_mut());
        let globals = (python.globals)(module.pointer);
        let pointer = (python.run)(expression.as_ptr(), EVAL_INPUT, globals, globals, flags);
        let value = (!pointer.is_null()).then(|| Object { python, pointer, is_owned: true })?;
        Some((python.integer)(value.pointer))
    };
    // SAFETY: the lock is held.
    inspect(|python| unsafe { (python.module)(OWN_MODULE.as_ptr()) }, ask)
}

/// Asks about the borrowed object that `find` gives, if this is a thread of Python's.
fn inspect<T>(
    find: impl FnOnce(&Interpreter) -> Pointer,
    ask: impl FnOnce(Object) -> Option<T>,
) -> Option<T> {
    let python = INTERPRETER.as_ref()?;
    // SAFETY: the first two calls need no lock, and the rest hold it.
    unsafe {
        if (python.is_initialised)() == 0 || (python.thread_state)().is_null() {
            return None;
        }
        let state = (python.lock)();
        let pointer = find(python);
        let answer = (!pointer.is_null()).then(|| ask(Object { python, pointer, is_owned: false }));
        if let Some(None) = answer {
            (python.clear_error)();
        }
        (python.unlock)(state);
        answer.flatten()
    }
}

fn inspect_frame<T>(ask: impl FnOnce(Object) -> Option<T>) -> Option<T> {
    // SAFETY: the lock is held, and the thread does not leave its frame meanwhile.
    inspect(|python| unsafe { (python.frame)() }, ask)
}

/// A hash of the chain of Python calls that this thread is in, if it is in any.
pub fn position() -> Option<u64> {
    inspect_frame(|frame| frame.hash_stack())
}

pub(super) fn is_mpi4pys(path: &[u8]) -> bool {
    let mut folders = path.rsplit(|&byte| byte == b'/').skip(1);
    folders.find(|&name| name != b"util" && name != b"futures").is_some_and(|it| it == b"mpi4py")
}

/// Whether this thread's innermost Python call is in one of mpi4py's own modules.
#[cold]
pub fn is_in_mpi4py() -> bool {
    let ask = |frame: Object| {
        Some(is_mpi4pys(frame.attribute(c"f_code")?.attribute(c"co_filename")?.text()?))
    };
    inspect_frame(ask).unwrap_or(false)
}

/// Whether the program gave a copy and a delete function, if mpi4py made this attribute key. That always
/// passes functions of its own, and an object that holds the program's as their `state`.
pub fn key_functions(copy: usize, state: usize) -> Option<[bool; 2]> {
    super::file_of(copy).filter(|(_, path)| is_mpi4pys(path))?;
    let ask = |key: Object| {
        let is_given = |name| Some(key.attribute(name)?.pointer as usize != key.python.none);
        Some([is_given(c"copy_fn")?, is_given(c"delete_fn")?])
    };
    inspect(|_| state as Pointer, ask)
}

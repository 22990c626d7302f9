//! Where a type's bytes lie in memory, in a form that is quick to walk from any packed offset.

use std::ops::Range;
use std::sync::Arc;

/// Shapes up to this depth are walked by recursion. A program may nest types deeper than any stack.
const RECURSION_MAX: usize = 32;

/// `count` stretches of `length` bytes each, `stride` apart, the first at `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Runs {
    pub offset: i64,
    pub length: usize,
    pub count: usize,
    pub stride: i64,
}

/// Constructors merge whatever is adjacent, so a type that is contiguous in fact has no shape,
/// however it was described.
#[derive(Clone, Debug)]
pub(crate) struct Layout {
    pub offset: i64,
    pub size: usize,
    shape: Option<Arc<Shape>>,
}

#[derive(Debug)]
struct Shape {
    /// How many shapes lie inside one another here, with this one.
    depth: usize,
    parts: Parts,
}

/// None of them is empty.
#[derive(Debug)]
enum Parts {
    Repeat {
        stride: i64,
        part: Layout,
    },
    /// Each part, after the packed offset at which it starts.
    List(Vec<(usize, Layout)>),
}

impl Layout {
    pub fn contiguous(offset: i64, size: usize) -> Layout {
        Layout { offset, size, shape: None }
    }

    pub fn is_contiguous(&self) -> bool {
        self.shape.is_none()
    }

    pub fn shifted(self, by: i64) -> Layout {
        Layout { offset: self.offset.wrapping_add(by), ..self }
    }

    /// The caller has checked that the whole size fits.
    pub fn repeated(&self, count: usize, stride: i64) -> Layout {
        let size = self.size * count;
        if size == 0 {
            return Layout::contiguous(0, 0);
        }
        let shape = match self.shape.as_ref().map(|shape| &shape.parts) {
            _ if count == 1 => self.shape.clone(),
            None if stride == self.size as i64 => None,
            // A repeat that carries on at its own pace is one longer repeat.
            Some(Parts::Repeat { stride: inner, part })
                if inner.checked_mul((self.size / part.size) as i64) == Some(stride) =>
            {
                self.shape.clone()
            }
            _ => {
                let part = Layout { offset: 0, ..self.clone() };
                Some(Arc::new(Shape {
                    depth: part.depth() + 1,
                    parts: Parts::Repeat { stride, part },
                }))
            }
        };
        Layout { offset: self.offset, size, shape }
    }

    pub fn list(layouts: impl Iterator<Item = Layout>) -> Layout {
        let mut parts: Vec<(usize, Layout)> = Vec::new();
        let mut size = 0;
        for next in layouts.filter(|layout| layout.size > 0) {
            let start = size;
            size += next.size;
            match parts.last_mut() {
                Some((_, last)) if last.runs_into(&next) => last.size += next.size,
                _ => parts.push((start, next)),
            }
        }
        if parts.len() > 1 {
            let depth = parts.iter().map(|(_, part)| part.depth()).max().unwrap_or(0) + 1;
            let shape = Shape { depth, parts: Parts::List(parts) };
            return Layout { offset: 0, size, shape: Some(Arc::new(shape)) };
        }
        parts.pop().map_or(Layout::contiguous(0, 0), |(_, only)| only)
    }

    fn depth(&self) -> usize {
        self.shape.as_ref().map_or(0, |shape| shape.depth)
    }

    fn runs_into(&self, next: &Layout) -> bool {
        self.is_contiguous()
            && next.is_contiguous()
            && self.offset.wrapping_add(self.size as i64) == next.offset
    }

    /// Visits, in packed order, the memory that holds the packed bytes `range`.
    #[inline]
    pub fn walk(&self, base: i64, range: Range<usize>, visit: &mut impl FnMut(Runs)) {
        let base = base.wrapping_add(self.offset);
        match &self.shape {
            None => {
                let offset = base.wrapping_add(range.start as i64);
                visit(Runs { offset, length: range.len(), count: 1, stride: 0 });
            }
            Some(shape) if shape.depth > RECURSION_MAX => shape.walk_deep(base, range, visit),
            Some(shape) => shape.walk(base, range, visit),
        }
    }

    /// As [`Layout::walk`], over endless copies of this layout that lie `stride` apart.
    pub fn walk_repeated(
        &self,
        base: i64,
        stride: i64,
        range: Range<usize>,
        visit: &mut impl FnMut(Runs),
    ) {
        if range.is_empty() {
            return;
        }
        let mut skip = range.start % self.size;
        let mut base = base.wrapping_add(stride.wrapping_mul((range.start / self.size) as i64));
        let mut left = range.len();
        while left > 0 {
            let mut count = 1;
            if self.is_contiguous() && skip == 0 && left >= self.size {
                count = left / self.size;
                let offset = base.wrapping_add(self.offset);
                visit(Runs { offset, length: self.size, count, stride });
                left -= count * self.size;
            } else {
                let take = left.min(self.size - skip);
                self.walk(base, skip..skip + take, visit);
                left -= take;
                skip = 0;
            }
            base = base.wrapping_add(stride.wrapping_mul(count as i64));
        }
    }
}

impl Shape {
    fn walk(&self, base: i64, range: Range<usize>, visit: &mut impl FnMut(Runs)) {
        match &self.parts {
            Parts::Repeat { stride, part } => part.walk_repeated(base, *stride, range, visit),
            Parts::List(parts) => {
                let first = match range.start {
                    0 => 0,
                    at => index_at(parts, at),
                };
                for (start, part) in
                    parts[first..].iter().take_while(|(start, _)| *start < range.end)
                {
                    let within =
                        range.start.saturating_sub(*start)..part.size.min(range.end - start);
                    part.walk(base, within, visit);
                }
            }
        }
    }

    /// As [`Shape::walk`], with a stack on the heap down to the parts that are shallow.
    #[cold]
    fn walk_deep(&self, base: i64, range: Range<usize>, visit: &mut impl FnMut(Runs)) {
        let mut stack = vec![(self, base, range)];
        while let Some((shape, base, range)) = stack.last_mut() {
            if Range::is_empty(range) {
                stack.pop();
                continue;
            }
            let (start, part, shift) = shape.part_at(range.start);
            let within = range.start - start..part.size.min(range.end - start);
            let base = base.wrapping_add(shift);
            range.start = start + within.end;
            match part.shape.as_deref().filter(|inner| inner.depth > RECURSION_MAX) {
                Some(inner) => stack.push((inner, base.wrapping_add(part.offset), within)),
                None => part.walk(base, within, visit),
            }
        }
    }

    /// The part that holds a packed byte, between its packed start and its shift in memory.
    fn part_at(&self, at: usize) -> (usize, &Layout, i64) {
        match &self.parts {
            Parts::Repeat { stride, part } => {
                (at - at % part.size, part, stride.wrapping_mul((at / part.size) as i64))
            }
            Parts::List(parts) => {
                let (start, part) = &parts[index_at(parts, at)];
                (*start, part, 0)
            }
        }
    }

    fn give_up_inner(&mut self, inner: &mut Vec<Arc<Shape>>) {
        match &mut self.parts {
            Parts::Repeat { part, .. } => inner.extend(part.shape.take()),
            Parts::List(parts) => inner.extend(parts.drain(..).filter_map(|(_, part)| part.shape)),
        }
    }
}

fn index_at(parts: &[(usize, Layout)], at: usize) -> usize {
    parts.partition_point(|(start, _)| *start <= at) - 1
}

/// Without recursion.
impl Drop for Shape {
    fn drop(&mut self) {
        let mut inner = Vec::new();
        self.give_up_inner(&mut inner);
        while let Some(shape) = inner.pop() {
            Arc::into_inner(shape).iter_mut().for_each(|shape| shape.give_up_inner(&mut inner));
        }
    }
}

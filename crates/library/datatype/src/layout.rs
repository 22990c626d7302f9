//! Where a type's bytes lie in memory, in a form that is quick to walk from any packed offset.

use std::ops::Range;
use std::sync::Arc;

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

/// No part of a shape is empty.
#[derive(Debug)]
enum Shape {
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
        let shape = match self.shape.as_deref() {
            _ if count == 1 => self.shape.clone(),
            None if stride == self.size as i64 => None,
            // A repeat that carries on at its own pace is one longer repeat.
            Some(Shape::Repeat { stride: inner, part })
                if inner.checked_mul((self.size / part.size) as i64) == Some(stride) =>
            {
                self.shape.clone()
            }
            _ => {
                let part = Layout { offset: 0, ..self.clone() };
                Some(Arc::new(Shape::Repeat { stride, part }))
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
            return Layout { offset: 0, size, shape: Some(Arc::new(Shape::List(parts))) };
        }
        parts.pop().map_or(Layout::contiguous(0, 0), |(_, only)| only)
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
        match self {
            Shape::Repeat { stride, part } => part.walk_repeated(base, *stride, range, visit),
            Shape::List(parts) => {
                let first = match range.start {
                    0 => 0,
                    _ => parts.partition_point(|(start, _)| *start <= range.start) - 1,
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
}

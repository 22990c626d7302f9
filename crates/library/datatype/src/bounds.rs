//! MPICH's rules for the lower and upper bound of a type.
//!
//! The standard lets a bound that was set override all others in every type built on it. In MPICH that
//! holds only for the struct that names `MPI_LB` or `MPI_UB` itself, and programs are tested against MPICH.

/// An interval of offsets. These are wider than addresses, so that overflow is checked once, when
/// a type is complete.
pub(crate) type Interval = Option<(i128, i128)>;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bounds {
    /// What the elements cover, with the padding and the set bounds of the types that they are in.
    pub padded: Interval,
    /// What the data alone covers.
    pub data: Interval,
    /// Where `MPI_LB` and `MPI_UB` are, in a type that is being built.
    pub lower_marker: Option<i128>,
    pub upper_marker: Option<i128>,
    pub alignment: i128,
}

impl Bounds {
    pub fn of_data(size: usize, alignment: usize) -> Bounds {
        let data = Some((0, size as i128));
        Bounds { padded: data, data, alignment: alignment as i128, ..Bounds::default() }
    }

    pub fn lower(&self) -> i128 {
        self.lower_marker.or(self.padded.map(|(low, _)| low)).unwrap_or(0)
    }

    pub fn upper(&self) -> i128 {
        self.upper_marker.or(self.padded.map(|(_, high)| high)).unwrap_or(0)
    }

    pub fn shifted(self, by: i128) -> Bounds {
        let shift = |(low, high): (i128, i128)| (low.saturating_add(by), high.saturating_add(by));
        Bounds {
            padded: self.padded.map(shift),
            data: self.data.map(shift),
            lower_marker: self.lower_marker.map(|at| at.saturating_add(by)),
            upper_marker: self.upper_marker.map(|at| at.saturating_add(by)),
            alignment: self.alignment,
        }
    }

    pub fn repeated(self, count: usize, stride: i64) -> Bounds {
        match count {
            0 => Bounds::default(),
            _ => self.union(self.shifted((count as i128 - 1) * i128::from(stride))),
        }
    }

    pub fn union(self, other: Bounds) -> Bounds {
        let hull = |a: (i128, i128), b: (i128, i128)| (a.0.min(b.0), a.1.max(b.1));
        Bounds {
            padded: merge(self.padded, other.padded, hull),
            data: merge(self.data, other.data, hull),
            lower_marker: merge(self.lower_marker, other.lower_marker, i128::min),
            upper_marker: merge(self.upper_marker, other.upper_marker, i128::max),
            alignment: self.alignment.max(other.alignment),
        }
    }

    /// Rounds the extent up as a C compiler does for a struct. A marker then overrides its side.
    pub fn aligned(mut self) -> Bounds {
        if let Some((low, high)) = &mut self.padded {
            *high =
                high.saturating_add(low.saturating_sub(*high).rem_euclid(self.alignment.max(1)));
        }
        self
    }

    /// Makes the markers ordinary bounds.
    pub fn settled(self) -> Bounds {
        let is_marked = self.lower_marker.or(self.upper_marker).is_some();
        let padded = if is_marked { Some((self.lower(), self.upper())) } else { self.padded };
        Bounds { padded, lower_marker: None, upper_marker: None, ..self }
    }

    /// Whether every bound and extent is an address.
    pub fn fits(&self) -> bool {
        let fits = |(low, high): (i128, i128)| {
            [low, high, high.saturating_sub(low)].iter().all(|&at| i64::try_from(at).is_ok())
        };
        fits((self.lower(), self.upper())) && self.data.is_none_or(fits)
    }
}

fn merge<T: Copy>(a: Option<T>, b: Option<T>, both: impl Fn(T, T) -> T) -> Option<T> {
    a.zip(b).map(|(a, b)| both(a, b)).or(a).or(b)
}

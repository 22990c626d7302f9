//! The page that takes an operator through a day.
